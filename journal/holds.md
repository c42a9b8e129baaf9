# Holds need no message of their own

Status: current.

A job's cost is known only at its end. A scheduler could only redeem an estimate and give the difference back as a purchase, which overstated `redeemed` and let every scheduler make units.
A hold reserves the estimate instead. That raises two problems: a steward must refuse by what is *available*, which now rises as well as falls, and the busiest site has 48 million open holds if jobs last ten minutes.

## How the steward counts holds

If the ceiling ignored holds, a request for reserved units could be neither paid nor refused. If it counted a hold that had been released, a refusal would be wrong.

| Option | A close waits for | New messages | Outcome |
|---|---|---|---|
| Count a hold as spent, and its release as a purchase | The steward and two witnesses, always | None | Every capture crosses the wide-area network, and `redeemed` is wrong as before |
| A site *declares* its reserved rights when an account runs short, and *announces* a close before it acts | The steward, on such accounts | Two totals, and parked closes with their own rules for cuts and fences | It is linearizable. It was designed before refusals had a barrier, and was not built |
| **Each report states what is reserved, and the barrier brings the reports** | Nothing | None | Chosen |

Every member passes a barrier after the call began, and reports first. So each hold that the ceiling leaves out was open at some moment of the call, and a close that was acknowledged before the call always counts.
The reserved figure is a level and not one of the cumulative totals, since only the steward needs it and reports are ordered. A fenced site's holds are therefore part of its write-off with no further rule.

**What this gives up.** A refusal is not always linearizable. Say that 100 units remain, and site A reports 50 in a hold. A then releases it, and its caller redeems 50 at site B, whose report reaches the steward first.
A request for 50 that was open all that time is refused, though 50 were available at every moment. The window is one trip from A to the steward.
Closing it needs either a second barrier, which would miss the 500 ms, or closes that wait for the steward. The contract already treats a purchase during a call as later than its refusal, and now says the same of a release.

Three details followed.

- **Past ceilings.** A refusal may rest on a ceiling from before its barrier ended, because sellers wait for the steward. A close does not wait, so a report now says whether any hold has closed, and that drops the account's past ceilings. It also covers a hold's grant that was counted as a claim.
- **Recalls.** A steward recalls only what it knows a site to hold. A site keeps the net of what requests have taken and holds have freed since its last report, and reports at the end of any entry that leaves this negative. A hold that was never reported costs no report when it closes.
- **Kept refusals.** In a partition a `cut_off` is repeated until a top-up is heard of. Announcing every close would cost a message to each site. So a site announces only the first close after a borrower has counted its rights, and states all that was reserved.

A new hold is a redemption with a timeout and another key. It shares parking, gathering, races, borrowing, stale attempts and leases, and tells the steward that it can count at one site only, as a minted ID does.

## Where 48 million holds lie

A hold's record is in the ID store, under a kind of its own. The leader looks it up with the entry's other IDs. The sizes below are computed for 80,000 holds a second and the default timeout of an hour.

| Option for the timeouts | Memory | Outcome |
|---|--:|---|
| Objects in a map and a priority queue | 4.8 GB | Too large, and in every checkpoint |
| Packed rows | 1.4 GB | The same |
| A queue on disk, and a lookup as each timer fires | None | 80,000 more random reads a second, nearly all for holds that have closed, and the leader would have to put the due timers in its entries |
| A timing wheel on disk, with a bit for each hold | 36 MB or more | Holds of a week pin their neighbours' bits, so the memory has no useful bound |
| **Queues of fixed delays on disk, with a bit for each timer** | 21 MB | Chosen |

There are twelve queues, with delays of 1 to 2,048 s. A timer takes the longest delay that its hold has left, and is set again for the rest. All timers in a queue wait equally long, so the queue is in order and is a plain spool.
A close clears a bit, and a cleared timer is dropped unread. A timer has all that its timeout needs, so it reads no record either.

The record is stored again with each timer. That lets it name its timer, and lets the store forget by age although an open hold can outlast any retention period.
The longest delay is a trade: twice as long would double the disk for dead timers, which is 6 GB, and halve the 23,000 records a second that 48 million long holds rewrite.

## Checks

`HoldOracleTest` plays the exact oracle's games with holds in place of two redemptions in three. It keeps its own record of each hold, and judges every answer, timeout and refusal against that.
Its false alarms were three mistakes of the oracle's, of which the last two were there before and had not been met.

- It judged a refusal after a yes that followed it in the same entry.
- It wanted a counted grant to be spent by its own attempt, though a retry may keep that promise from local rights.
- It called a write-off of nothing too large, when a lost site had paid for a charge from a sale that no survivor knew of.
