# A library that keeps sending, however many calls wait

Status: current, but [credits](credits.md) have replaced `TurnedAway`. The variant that sends the newest retry first is kept as [a patch](library-queue-newest-first.patch).

**The problem.** Give one Java client 2 million calls that are retried for ever, and its site decides next to nothing, with idle nodes. `Inbox.drain` starts all waiting attempts in one task, each unsent attempt sits in a map and in queues that every tick walks, and overdue timers run before any new task. Once a round takes a second, every attempt expires unsent and comes back.

## The design

- **A waiting call costs a few pointers.** It is in one linked line, and in one group of `Alarms`, which can be cancelled and share one real timer. Only sent attempts are indexed by tag.
- **No task is unbounded.** The inbox starts 4,096 calls in a task, and 1,024 alarms ring in one. A full thread thus tells callers late, which slows their retries, and goes on sending.
- **Fresh calls go first, then retries in turn, and then the newest of the stale.** A call is stale once it has waited 450 ms or half of its time. After a fresh call has gone stale, the newest fresh calls go first until none is left.
- **A call that finds no room waits until its deadline.** The clock of the library's own attempt starts again when it is sent. Only an attempt that is pinned to one node is turned away sooner. This replaces the retries of unsent attempts, `SharedTimers` and `WATCH_NANOS`.
- **Only `Window.room()` says how much is sent,** so credits from the node can take its place. `RetryBudget` stays until then, since `Behind` leaves out calls that wait for a steward.

## What it gains

These are single runs of three sites of three nodes on four cores, with the callers on two more. Both builds have the same nodes. The machine was crowded, with a load average of 40 to 75 on 32 cores.

| 2 million calls at one site in 8 s, beside 10,000 a second | Before | With the first patch |
|---|--:|--:|
| Decided meanwhile, a second | 12,200 | 49,500 |
| In time meanwhile, a second | 10,200 | 40,900 |
| The backlog is gone after | Not in 40 s | 36 s |
| New calls are in time again after | Not in 39 s | 16.6 s |

The next pair ran at a load average of about 20, and there today's library recovered too. An earlier run of the patch on the crowded machine never recovered, but its nodes were behind before the surge began.

| Five times 50,000 calls a second, for 10 s | Before | With the first patch |
|---|--:|--:|
| Decided meanwhile, a second | 86,200 | 133,000 |
| In time meanwhile, a second | 38,200 | 98,000 |
| The backlog is gone after | 31 s | 21 s |
| Redemptions are in time again after | 12.6 s | 5.6 s |
| So are calls that need a steward | 23.1 s | 13.1 s |

In virtual time, the patch's `WaitingCallsTest` gives a client 300,000 calls that cost its thread 10 µs at each step. Today's code decides none in 60 s, and the patch all. We did not measure the parts by themselves.

## Why it was not merged at first

`RecoveryTest` takes a site away for 8 s at 50,000 calls a second. It then allows no late answer, and a p99 of 49.2 ms for fresh calls. Each row is one simulated run.

| What happens to a retry that finds no room | Late answers | p99, ms |
|---|--:|--:|
| Today: in turn, and turned away after 450 ms, or after 120 ms in a standing queue | 0 | 45.9 |
| The newest first, and it waits until its deadline (the first patch) | 14,709 | 73.5 |
| In turn for 450 ms, and then the newest first (both patches) | 1,581 | 66.8 |
| In turn, and turned away after 450 ms | 5,237 | 42.5 |
| In turn for as long as today, and then the newest first | 429 | 58.0 |
| Today's rule, with the new lines and alarms | 690 | 45.1 |

We had guessed that the order matters only in an overload. But the retries of an outage form a queue that a site can just work off, and newest first starves some of them. We infer that a queue which keeps the overdue window full also keeps the node 50 ms behind, which fresh calls feel. Turning calls away spreads their retries out by the callers' back-off.

The last row differs from today mainly in the order of callbacks, so today's zero seems to have little margin. We stopped there, since further variants would have been a search for a lucky run.

## What let it pass

We had blamed the order of the queue, and the cause was the windows. A trace of the same outage, by the fifth of a second, showed two things.

- **The retries' windows had widened to 32,768 while nothing used them.** When the site returned, the leader's queue of retries swung between none and 30,000. At the top it turned some away, every window then collapsed, and it served 100,000 a second where it can serve 170,000.
- **One node got 90,000 pinned retries.** An attempt that was never sent names the node that was last tried, and the workload sends its retry to "the same node". That front reads 40,000 a second, so waiting for it only made them late.

Today's zero was luck: with two other seeds the old code fails the test. Each cell is one simulated run, and gives the late answers and the p99 in ms. The limits are 0 and 49.2.

| Each row adds to the last | The test's seed, 14 | 15 | 16 |
|---|--:|--:|--:|
| The old library and shares | 0; 45.9 | 16; 38.5† | 11,691; 58.9† |
| [The budget](one-budget.md) | 17; 41.6 | | |
| The new queue | 2,802; 40.4 | 17,774; 38.1 | 51,217; 82.8 |
| The retries' window follows the number open, and a follower lets retries wait 450 ms, not 120 | 234; 43.9 | 4,168; 38.6 | |
| (The same, but the newest retry first; not kept) | 2,166; 46.5 | 769; 40.2 | |
| **Pinned attempts are turned away as before** | **0; 48.2** | **0; 39.3** | **0; 55.7** |
| (The same, but a follower turns retries away after 120 ms; not kept) | 13; 46.4 | 292; 41.7 | |
| (The same, but the windows aim at 30 ms, not 50; not kept) | 0; 47.9 | | 969; 66.6 |

† These two ran side by side, and we did not record which seed gave which.

A later build had 39 late answers with the test's seed. They were `overloaded` within 200 ms, which points to the leader's limit of 150 ms on its queue. Retries may now queue there for 300 ms, and none was late.

The p99 still has little margin, and with seed 16 it is over the limit.

## Why there are no credits in the answers

The plan was for the leader to divide its allowance among the streams, and to send each its share. We did not build that, so this is an argument and no measurement.

An answer already says how long retries wait, and the sender knows how many it has open. By Little's law those give the number that would wait for the target, which is the credit. `Window.steerOverdue` computes that, and adds 64 so that senders converge on equal shares. It needs no new field or protocol version, works with released nodes, and is the same at all three hops, whereas a follower would have had to divide a leader's credit again among its clients.
Explicit credits would still do better with hundreds of clients, since each may keep 64 retries open however far behind the node is.

No window can hold back what a node refuses at once, as [a steward's limit](admission-for-stewards.md) does. The library's own retries had `RetryBudget` for that, but single attempts had nothing, and the nodes read a retried flood at up to 220,000 a second.
`TurnedAway` now puts the retries of refused writes through such a budget, and the nodes read about 6,000 a second once the flood has ended. We thought of holding back all calls of an account that has been refused, which would spare the nodes a flood's first attempts too. `RetryBudgetTest` requires that every first attempt be sent, so we did not.

## Over HTTP

A retry under an own ID used to pass for a first attempt. It may now say `Escrow-Retry: true`, as Python's and TypeScript's do. TypeScript orders the calls that wait for a connection as Java does. Python has a thread for each call, and so no queue. Both already had a budget for retries, and a 429 already had `Retry-After`.
