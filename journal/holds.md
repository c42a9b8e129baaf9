# Holds need no message of their own

Status: current.

A job's cost is known only at its end. A scheduler could only redeem an estimate and give the difference back as a purchase, which overstated `redeemed` and let every scheduler make units.
A hold reserves the estimate instead. That raises two problems: a steward must refuse by what is *available*, which now rises as well as falls, and the busiest site has 48 million open holds if jobs last ten minutes.

## How the steward counts holds

If the ceiling ignored holds, a request for reserved units could be neither paid nor refused. If it counted a hold that had been released, a refusal would be wrong.

| Option | A close waits for | Outcome |
|---|---|---|
| Count a hold as spent, and its release as a purchase | The steward and two witnesses, always | Every capture crosses the wide-area network, and `redeemed` is wrong as before |
| Each report states what is reserved, and the barrier brings the reports | Nothing | Built first. It refused wrongly |
| A second barrier, to show that no counted hold has closed | Nothing | It adds two hops, which misses the 500 ms, and on a busy account some hold has always closed |
| Declare at the barrier, and delay only the answer to a close | The steward, on accounts that have run short | The site can spend the freed rights meanwhile, which shows the close as surely as an answer does |
| **Declare at the barrier, and send a close's freed rights to the steward** | The same | Chosen |

### The wrong guess

The first version relied on the barrier alone. Every member reports after the call began, so each counted hold was open at some moment of the call. That seemed enough, since the contract's check treats a purchase during a call in the same way, and 8,000 of the oracle's games passed.

But the moments differ from site to site. Say that 100 units remain, and site A reports 50 in a hold. A then releases it, and its caller redeems 10 at site B, whose report reaches the steward first.
A request for 50 is refused, though at least 50 were available at every moment. A purchase cannot do this, because its yes waits for the steward.
The black-box check showed it on real processes in six tries of six. The oracle had missed it because it had been given the design's own definition of a right refusal.

### The rule now

A site that asks, passes a barrier or falls short of a recall *declares* what it has reserved, and only declared rights come off the ceiling.
A close that leaves at least that much reserved is answered at once. Any other lowers the declared figure, sends its freed rights to the steward behind that news, and [is hidden until `Heard`](announcing-freed-units.md).
So there is no pool of withheld rights and no timer: the declared figure is a running minimum, which a busy account's reserved rights soon stop touching.

Reserved and declared rights are levels and not cumulative totals, since only the steward needs them and reports are ordered. A fenced site's holds are therefore part of its write-off with no further rule.
A steward that sees undeclared holds while a claim waits sends another barrier. A close does not wait for a steward that is cut off, just as a minted purchase does not.

The cure also made refusals quicker, since past ceilings stay valid and no longer have to be dropped at each close.
In a simulation of 12 sites, 20 accounts of 40 units each got 200 holds a second for 20 s, and every hold was released after 0.5 to 4 s. Each row is one run of about 7,000 calls.

| Version | p50, ms | p99.9, ms | Over 500 ms |
|---|--:|--:|--:|
| The barrier alone | 91 | 571 | 45 |
| The same, and freed rights go unrecalled to a steward that is waiting | 82 | 484 | 2 |
| Declarations as well | 197 | 401 | 0 |

The median doubles there because nearly every release on such an account waits for the steward. Two more details remain from the first version.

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

## What a hold costs

One site of three nodes and the load generator shared four cores, over TLS. The loads ran in turns, and every run passed its check.

| Load | Calls a second | CPU seconds per million calls, by run |
|---|--:|---|
| Redemptions | 15,000 | 83.2, 78.6, 82.7 |
| Redemptions | 30,000 | 47.2, 49.5 |
| Holds, each with its capture | 30,000 | 54.9, 48.9, 48.9 |

At the same rate of calls, a hold with its capture costs 2.0 to 2.3 redemptions, and the target was 2.5. At the same rate of jobs it costs 1.2 to 1.4, but only because a busier node batches better.
With the feed and refunds built, three more pairs at 30,000 calls a second took 61.0, 59.7 and 56.0 for redemptions, and 66.9, 65.1 and 61.7 for holds. That is **2.2 redemptions in each pair.** No call of those loads took over 52 ms and none was wrong, but every run failed its check with 17,000 to 37,000 late answers outside the measured load. They are not traced, and may be the closing audit's.
These jobs lasted 0.5 to 2 s, so most records were still in memory. The capture of an older hold also reads the disk, and that has not been measured. Nor has a run with 48 million open holds.

## Checks

`HoldOracleTest` plays the exact oracle's games with holds in place of two redemptions in three. It keeps its own record of each hold, and judges every answer, timeout and refusal against that. While no site is cut off, a refusal must be true at some one moment of its call.
Its false alarms were three mistakes of the oracle's, of which the last two were there before and had not been met.

- It judged a refusal after a yes that followed it in the same entry.
- It wanted a counted grant to be spent by its own attempt, though a retry may keep that promise from local rights.
- It called a write-off of nothing too large, when a lost site had paid for a charge from a sale that no survivor knew of.

Against the first version, the tests caught 13 of 14 planted bugs, and a test was strengthened for the survivor. That hunt has not been repeated since declarations were added, with three new bugs.

The workload format has holds too, and `escrow simulate --holds --seeds N` runs whole nodes with them under random faults. Its check of refusals reads only what clients saw, and so is as lenient as the first oracle was.
