# Cancelling a redemption

Status: current.

A caller that gives up after `unavailable` must learn whether the job was charged. A lookup's 404 rules out the attempts that have reached a node. It cannot rule out one that a proxy or a queue still holds, since that one looks like a fresh retry.
Only a record in the log can. So a cancel stores a tombstone, or answers with the yes that stands.

## Where the tombstone lies

| Option | Outcome |
|---|---|
| Under a key that is derived from the ID's | Every redemption would look up two keys. Not built |
| **Under the ID's own key, as a charge of no units** | No lookup is added, and it expires as a charge does. `RequestIds.find` hides it, so lookups, polls and refunds see no charge |
| In the charge stream too, so that the steward voids other sites' charges | That would reverse a yes. Not built |

## An attempt that is parked

The first version withdrew the ID's open asks, unless they were bound, so that a cancel took one commit. The guess was that a withdrawal is cheap, since cuts cause them already.
It gave no wrong answer, but it made other callers late. A withdrawn ask's grant is often on its way. Those rights must then be reported and recalled before the next request can have them, and the site must doubt every refusal that was based on the grant.

| A cancel that meets a parked attempt | Seeds of 120 with a late answer and no fault near | Such attempts |
|---|--:|--:|
| Withdraws it ([the patch](cancel-withdraws.patch)) | 27 | 1,186 |
| **Is undecided until its verdict** | 2 | 2 |

These are seeds 1 to 120 of `escrow simulate --cancels`, in which between a tenth and all of the redemptions get a cancel within a second.

## Holds

A capture is a redemption under its hold's ID, so a tombstone refuses it, and the hold stays open. A cancel could have released the hold as well. But a hold that is made after the cancel would then have to look for a tombstone, which is one more lookup for every hold.

## The libraries

A library moves an own ID to the next site when the first gives no decision. If a cancel did the same, the second site could say `cancelled` while the first had charged the ID. So it goes to every listed site, and is `unavailable` until all have answered or one has a yes.

## The model

No rule between sites has changed, so the model has not. `CancelOracleTest` plays cancels against real ledgers with cuts, fences, holds, refunds and freezes.
