# A withdrawal is a redemption, and a freeze takes two rounds

Status: current.

A provider must be able to stop an account and take its units back, as after a chargeback.

## Withdrawals

A withdrawal needs all that a redemption does: gathering, refusals, retries and duplicates. So it is one, with another key for its ID. Only the balance's `withdrawn` needs to tell them apart, when a duplicate is voided.
A new kind of record in the charge stream would have changed the index's formats. The payer instead stores a note beside the charge, which a void reads anyway.

`--up-to` and `close` are commands and not calls: they read a complete balance and withdraw that much. A ledger that took "whatever is there" would need a gather with no target.

## Freezes

Any site takes the call, even in a cut, so two calls can cross. An old unfreeze must not undo a later freeze.

| Option | Outcome |
|---|---|
| Send every site the flag | A message that a cut has held up arrives after the heal, and undoes a later call |
| The latest Lamport time or wall clock wins | Sites in a cut do not share a Lamport time, and wall clocks may be an hour off |
| Read each site's version, and set the flag if that is unchanged | Built first. A call that its caller has given up can still be reading at a slow site, and then sets the flag after a later call is complete |
| **The same, but all reads come first, and a read ends any opposite call at that site** | Chosen |

Once a call is complete, every earlier opposite call has ended, and every version that it read has been replaced. Two opposite calls at one time may end each other, and are both told `unavailable`.
The price is two round trips to the farthest site, and a silent site holds the call up until it is back or is cut off.

The flags have a table of their own, so a redemption tests only its size until some account has been frozen.
