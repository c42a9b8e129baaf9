# Training on one kind of cluster

Status: current.

**Decision.** `escrow train` plays only an undivided cluster. A node's own rehearsal and warm-up still play its cluster's kind.

## The problem

[The peak's fifth comparison](the-peak-on-the-new-path.md#the-fifth-no-gain-and-a-worse-start) had 12,000 to 53,000 late answers in the load's first two seconds, and had lost a tenth in processor time. We had four suspects, and had put the lost time down to the shorter gap between entries. That guess was wrong.

The nodes' logs showed stalls of 100 to 200 ms on every node at once, and no warm-up had ended. So the compilers were at work. `0176448e` had made the training play a divided cluster too, a change that nobody had timed.

## What it gains by itself

These runs had all of the peak's accounts and rates, but only 12 s at half the rate and 28 s at the peak, on a quiet 32-core Xeon. They differ in one line of `TrainCommand`. Each column is one run.

| Trained on | Both kinds | Undivided only |
|---|--:|--:|
| Opening the accounts, s | 73 | 50 |
| Late under load | 18,917 | 4 |
| p50, ms | 6.0 | 5.3 |
| p99 | 28.8 | 13.0 |
| p99.9 | 82.7 | 27.7 |
| CPU seconds per million | 51.9 | 46.1 |

The cache keeps one profile for each method, and a node optimises by it without profiling again. We infer that with both kinds, each call to the log has two receivers and each branch on parts goes both ways, so that the optimiser compiles more and inlines worse. We did not compare the compiled code.

## What failed

**Priorities do nothing for the tail that remains.** One whole run changed its threads' scheduling every 4 s. Each row has about 60 half-seconds.

| Scheduling | Each half-second's slowest local call: the median, ms | The worst |
|---|--:|--:|
| As it is | 16 | 44 |
| Compilers, merges and the collector's concurrent threads at a niceness of 10 | 16 | 40 |
| That, and time slices of 0.3 ms for loops, listeners and syncs | 16 | 28 |

The last row also had a tenth more calls waiting.

## The whole peak afterwards

`ed131201` has only this change. No run had a wrong answer.

| | The Xeon, one run | An EPYC, three runs |
|---|--:|--:|
| Late in the load's first 10 s | 0 | 4; 0; 3 |
| Late in all | 0 | 3,644; 844; 1,056 |
| p50, ms | 5.2 | 8.4; 8.1; 8.0 |
| p99 | 13.1 | 46; 42; 70 |
| p99.9 | 34.5 | 211; 150; 212 |
| The slowest local call | 44 | 269; 190; 347 |
| CPU seconds per million | 38.5 | 47.9; 46.8; 46.7 |

The Xeon's run is the one that changed its scheduling, and the first of `peak.json` to pass in this release. Two shorter runs there failed, with 2,694 and 5,146 late answers in their audits.
The EPYC's slow seconds all came after 80 s of load, as [its disk's stalls](the-peak-on-the-new-path.md#the-fourth-and-the-disk) do, though no probe ran this time. On such a machine `6ddf2ca0` had cost 51.5.

**With half of the cores taken away for 10 s** (`testing/tools/starved-run 50 105`, at `eccc0002`), the EPYC recovered in three runs of three. The backlog was gone 9.4, 2.1 and 7.3 s after the cores came back, and 1.5, 0.15 and 1.2 million answers were late. It drains at up to 520,000 a second, only 120,000 above the load, so the target of 3 s needs a lower cost for each call.

## Shorter pauses were not kept

On a quiet disk the next part of the tail is the collector's. The busiest nodes paused for 7.6 ms about once in 1.3 s, which is just what lifts a wait of 5 ms to the p99 of 13. Three fifths of a pause went to copying 25 to 33 MB, nearly all of it long-lived and copied twice.
[A patch](shorter-pauses.patch) halves the young generation and promotes at once.

| | As it is | With the patch |
|---|--:|--:|
| The peak on the EPYC, in turns: p99, ms | 46; 42; 70 | 34; 46; 83 |
| p99.9 | 211; 150; 212 | 146; 113; 153 |
| CPU seconds per million | 47.9; 46.8; 46.7 | 46.6; 46.6; 47.3 |
| A flood of one site on four crowded cores, one run: calls a second | 321,000 | 314,000 |
| Its leader's median pause, ms | 8.9 | 6.3 |
| All pauses of its three nodes, s | 1.9 | 3.1 |

The p99.9 is lower in each pair, but by 40 to 65 ms, which pauses of 8 ms cannot explain. So we put that down to the disk. Under a flood the patch promotes calls that are still open, and pauses for longer in all. It deserves three runs on a machine with a quiet disk, and one on one-core nodes.
