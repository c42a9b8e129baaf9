# An overload ends when its cause does

Status: current.

**The problem.** In the previous release's one run of `peak-cut.json`, the cluster fell behind as the cut began, and never recovered.

## The cut was not the cause

We shortened the file to 75 s, with the peak from 20 s and the cut from 35 s. In the simulator, at a tenth of the scale, that passes with no late answer.

One diagnostic run at the full rate, at `25a7267b` on 36 real processes, collapsed at 25 s, which is before the cut. Its 32-core machine got only about 25 cores from its host. Nothing was wrong with any node: the machine was full, and then the retries took it over.

| Seconds | Answers a second | Requests waiting | Cores of the nodes | Of the load driver | Of the driver's collector |
|---|--:|--:|--:|--:|--:|
| 18 to 26 | Up to 405,000 | Up to 264,000 | 15.1 | 5.5 | 0.1 |
| 26 to 34 | 150,000 to 290,000 | 1.2 million | 10.6 | 8.0 | 2.4 |
| 59 to 67 | 180,000 to 260,000 | 4.2 million | 9.6 | 8.4 | 5.6 |

So on one machine, callers who wait take processors from the nodes that they wait for. Real callers do not. But the run also pointed to a fault of the library.

## Retries passed for fresh calls

[Fresh calls go first](fresh-calls-first.md), and the library tells an own ID's retry by a hash that it has kept. It kept those in 262,144 slots, each overwritten by the next. With a million calls waiting, it would recognise about 2% of their retries.
The rest competed with fresh calls, and each fresh call that lost joined the backlog. `Unresolved` is now an exact set that grows with the backlog, in two generations of 10 s. It takes 16 to 32 bytes for each failed call, and 64 MB at most.

We measured this in the simulator, on one site of three `slow-one-core` nodes, which serves about 36,000 own IDs a second at best. It is offered 15,000 a second for 2 s, 70,000 for 10 s, and then 15,000 again, and every call is retried until it is decided. Each row is one run, and adds to the row before.

| Version | Yeses a second in the surge, after its first second | Fresh calls that are late in the 2nd second after it | In the 6th | Their mean wait then, ms |
|---|--:|--:|--:|--:|
| Before | 32,000 to 36,000 | 62% | 26% | 215 |
| **Every retry is recognised** | **30,000 to 37,000; 34,000 on average** | **0** | **0** | **84** |
| Retries aim for half the queue of fresh calls (not kept) | 30,000 to 37,000 | 0 | 0 | 71 |

An idle site answers in 20 ms, so fresh calls are in time but slower until the backlog has gone. The last row gained too little for a second constant.

**A wrong trail.** The first simulated runs served nothing for seconds on end. That was the simulator's fault: a real door adds the time that a batch waited to be read to what it tells its client, and the simulated one did not. It does now, in all three rows.

## One account could fill a shared client

A failing call stays open until its deadline, so an empty account under overload took all 100,000 of a client's places, and other accounts' calls were turned away.
An account's new calls are now `overloaded` while its failing calls take more places than are left. One account thus gets half, and two get a third each.
Ending the retries instead would have broken the promise that a call is retried until its deadline. `RetryBudgetTest` holds it.

## What remains

- The load driver still takes the nodes' processors once millions of requests wait.
- [The steward's relapses](bug-steward-collapse.md#the-relapses) have not been traced further.
