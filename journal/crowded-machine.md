# 36 nodes on one machine

**The problem.** Neither `faults` nor `churn` had passed on real processes, and we had only guessed why. So a probed build logged every slow attempt's stages at each node, every
commit, sync and pause, and for each stall of a thread how long it ran and how long it waited for a core. [The runs](past-benchmarks.md#every-workload-on-real-processes) had 11 cores, on which nodes use only the quick compiler.
Other work kept the other cores more or less busy, which changed the speed of ours by a quarter or more. Each figure is one run.

## What the traces showed
| Late answers | Cause | Cure |
|---|---|---|
| `unavailable` at 201 to 256 ms in a partition | We gave up at 150 to 160 ms, and a wait for a core or a collection took 40 to 70 more | In a known cut, a fetch gives up at 100 |
| `unavailable` from 460 ms with no fault, mostly far from the stewards | Some leader had just paused for 30 ms, and the gap in its heartbeats looked like a cut beginning | A gap that is still unexplained waits until 485, and one under 80 ms is no break |
| A retry in a partition that is told to retry again | Its last attempt had met a node that was still starting, and said `unavailable` at once. The check took that for the start of a fetch | The check was wrong: see below |
| 143,530, as twelve nodes restarted | Their starts took every core, and the one thread that plays the network waited four fifths of the time | Not cured: see below |
| The audit | It needs over 10 of the 11 cores, and up to 381 ms of its 500 are travel | Less work, below |

The first two have stories in `BusyMachinesTest`. For an operator, a node now counts and logs its stalls, and the callers that it turns back for a link.

**Giving up at 100 ms** doubles the slack. It costs a retry to those whose answer would have come by 150, and a refusal is now [kept](racers.md#saying-no-within-200-ms) after 50 ms in the ledger, not 100.
We first did it in any partition, and two stories failed: a call made as a cut's first second ends needs its 150 ms to hear the cut declared. A third failed for purchases that wait for a receipt. Both keep 150.
We have since [gone back to 150 ms everywhere](waiting-for-a-decision.md), because the contract requires it.

**The check's reading.** Both late answers before the audit in one run of `churn`, and the only one in the next, were of the third kind. The node is right to say `unavailable`, and the retry begins the first real fetch.
We infer that the 7 or 8 such retries in earlier runs of `faults` were the same. We infer too that a simulated node starts too quickly to show it.
The contract excuses an attempt at a faulty node, so such an attempt no longer starts the fetch's 500 ms (`7ceedff`). An independent check agreed; its one doubt is that a node with a slow disk is faulty and does fetch.

## Restarts
A start costs about 5 CPU seconds. These are `faults` from 245 to 278 s, where 14 nodes start within 7 s, without its audit.

| | Scale | `late` | The 14 were ready after |
|---|--:|--:|---|
| All at one priority (a whole run, audit included) | 0.05 | 143,530 | |
| **Nodes under `nice`**, as they already were on larger machines | 0.05 | 4,865 | |
| | 0.01 | 124 | 4 to 11 s |
| Restarts at nice 19 until ready | 0.01 | 51; 2 | |
| Restarts in the idle class until ready (`5f7112c`) | 0.05 | 0 | 28 to 36 s |
| The same, for at most 15 s (`a04787d`) | 0.01 | 144 | 12 to 20 s |
| | 0.004; 0.002 | 0; 0 | 8 to 13 s at 0.002 |

At 0.01 the cores were all busy for 9 s, and serving leaders waited 40 to 70 ms at a time for one. So the scale matters little here.
Serving nodes fill whatever time there is, so in the idle class restarts starved. Sites were still down at the audit, which made 10,182 accounts `unsettled`, and 1,698 `lost`; those that we read were balances that said they were incomplete.
**We took all of this yielding out** (`ac0248f`). It makes restarts longer, and a node is excused until it is ready: in `churn`, 18,362 attempts were excused for a faulty node or site with it, and 9,458 to 14,470 without.
An independent check rightly found that less strict.

**Collapses recovered by themselves:** the worst, in the first row, was over by 272 s, and nothing was unsettled. We did not reproduce [the one that did not](cold-starts.md), whose compilers stayed in the idle class for good.

## The audit
Its 10,000 accounts a second do not shrink with the scale; only below 0.005 does it get shorter. These are `faults` cut to 4 s at scale 0.01.

| | Draining: p50 | Slowest, ms | `late` |
|---|--:|--:|--:|
| Before | 435 | 593 | 5,908 |
| No placement while a request wants all that is left | 418 | 567 | 638 |
| A large, touched nursery; it had shrunk to 6 MiB | 403 | 506 | 5 |
| **Both** (`bench` now gives 160 MiB, and touches it only in a node's first life) | 394 | 531 | 10 |
| Both, and links rushed at 10 ms, not 3 | 394 | 480 | 0 |
| Both, and the parallel collector | 387 | 486 | 13 |
| Entries up to 16 ms apart, alone; with no placement | 439; 402 | 546; 495 | 4,294; 19 |
| The optimising compiler, with no placement | 443 | 578 | 6,660 |

Runs differ by more than most of these changes, so we kept only those that remove work. The first balance also stalled the client's thread for 100 ms while protobuf loaded its descriptors, which now happens at the start.

**What is left.** A false break anywhere still has every site turn back its slowest calls for 750 ms, and their retries add load: 960 were late so in an audit whose slowest answer took 502 ms, before a break had to last 80.
That fits the 3,682 `unavailable`, mostly at gru, of an earlier run of `churn`, since the farthest askers reach 460 ms first; but that run was not traced.
A retry that waits beside its first attempt is not answered when that one is granted, but only by its own grant.
