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
