# An overload ends when its cause does

Status: current.

**The problem.** In the previous release's one run of `peak-cut.json`, the cluster fell behind as the cut began, and never recovered.

## The cut was not the cause

We shortened the file to 75 s, with the peak from 20 s and the cut from 35 s. In the simulator, at a tenth of the scale, that passes with no late answer.

One diagnostic run at the full rate, at `25a7267b` on 36 real processes, collapsed at 25 s, which is before the cut. Its 32-core machine got only about 25 cores from its host. No site changed its leader. The machine was full, and then the retries took it over.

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

## The whole file

    ./escrow bench workloads/peak-cut.json --nodes 3 --tls

This is one diagnostic run at `e31a3894`, on a quiet 32-core machine that got all of its cores. Both the host and the code differ from the run above, so it does not show what either contributed.

- **It did not collapse.** It carried about 400,000 calls a second through the five minutes of the cut. The longest backlog in the sampled seconds was 133,000 requests.
- **It had 6.4 million violations in 137 million requests,** where the target is 10 late answers in a million. We stopped it 56 s after the heal, before its report, so they were not sorted by kind, and the audit did not end.
- **They come in bursts.** Most seconds of the cut have under 200. Seconds with tens of thousands came as the cut was declared, and then every 10 to 70 s. Before the cut, the slowest local wait of a second was 90 to 210 ms.
- **The backlog of IDs outlasted those 56 s,** we infer, since fra's loops were still 84 to 91% busy. The contract allows that.
- **Two alarms were false:** that large UDP packets did not get through, and that closed TLS connections called for comparing the cluster files.

We infer the cause of the bursts from the code. In a partition every site tells a caller `unavailable` after 150 ms, even if the call needs no other site and is about to commit. So a stall that costs nothing while connected makes all open calls late, and their retries then queue as overdue calls.
The target therefore needs local waits that stay under 150 ms. Letting such calls wait until 186 ms is the cheapest thing to try.

`faults.json` at a tenth of its scale ran once, at `25a7267b` on the starved host. It gave no wrong answer, but 5.1 million late attempts and 13,903 unsettled. Compiling in restarted nodes took 4 to 9 cores, and sites stayed without a leader for up to 55 s.

## What remains

- The load driver still takes the nodes' processors once millions of requests wait.
- [The steward's relapses](bug-steward-collapse.md#the-relapses) are not caused by the pause. In one run of `testing/tools/overload pause` on six idle cores, only 65% of the calls got a verdict in the 10 s before it. The backlog was gone 5 s after it, and all was well for 16 s. Then verdicts fell to under 23,000 a second for 3 s, with no fault. That load is near what six cores carry, and we have not found what tips it.
