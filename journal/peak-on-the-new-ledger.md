# The peak on the new ledger

The rebuilt ledger had to run `./escrow bench workloads/peak.json --nodes 3 --tls` as well as the release `d183e898`. In its first run on a quiet machine it collapsed after 80 s. We found that its images had nearly doubled, and that the benchmark's checker made any long stall worse. Both are fixed. With the fixes, three full runs did not collapse. They were measured only together, and with other changes.

## The runs

Waits are in ms, and CPU is the nodes' seconds per million calls. Each row is one run. No run that ended overspent, lost, charged twice or wrongly refused anything.

| Set-up | Build | p50 | p99 | p99.9 | CPU | Late | Unsettled |
|---|---|--:|--:|--:|--:|--:|--:|
| Full, on 32 quiet cores | Release | 13.4 | 96 | 235 | 49.9 | 7,320 | 0 |
| | `bebdac93` | 584 | 54,002 | 81,658 | 45.7 | 16,147,579 | 3,471 |
| `--nodes 1 --scale 0.02`, on 4 cores of a crowded machine | Release | 19.6 | 127 | 200 | 369 | 52,746 | 4,335 |
| | `bebdac93` | 45.8 | 750 | 2,693 | 388 | 135,002 | 10,100 |
| The same with TLS, earlier | `2a9472e6` | 28.7 | 182 | 305 | 360 | 110,580 | 9,713 |
| The same in the simulator | Release | 4.2 | 6.3 | 7.1 | | 0 | 0 |
| | `2051be45` | 4.2 | 6.2 | 27.8 | | 0 | 0 |
| | With fix 1 | 4.2 | 6.2 | 28.9 | | 0 | 0 |
| | With fixes 1 and 2 | 4.2 | 6.2 | 27.8 | | 0 | 0 |

An earlier full run of the new ledger, on a crowded machine, fell behind in its first second and did not end.

On the quiet machine the new ledger kept 400,000 calls a second from 30 s to 80 s, with 3,796 late answers by then. It then fell behind and never recovered. Its data took 33 GB against 23, and a call sent 40 bytes between sites against 25. The nodes' loops had used no more CPU than the release's (2,341 s against 2,359), and their collectors less. The benchmark's driver threads had used 566 s against 300, and its progress lines came 3 to 5 s apart instead of 1.

## Images had nearly doubled

Every sale is copied to every site, so every site has a row for every account. The release kept those rows in a table with 3 columns for each site. The new ledger keeps them as books, which had 10 columns for each site, and a column took at least one byte even if it held only zeros. At a steward it was worse: its own books shared chunks with the others, and so widened them all.

A node rewrites its image after every 32 to 48 MiB of log. In an earlier profile of the release, images were half of all bytes written, and the full run had nearly saturated its disk. So we suspect the disk, but we did not record its waits in this run.

The table gives the bytes of all of a ledger's rows for each of the cluster's accounts, in the simulator's runs above, after 150 s.

| Build | At a steward | At another site | All sites, against the release |
|---|--:|--:|--:|
| Release | 108–114 | 79–86 | 1.00 |
| `2051be45` | 221–237 | 123–136 | 1.81 |
| Fix 1: a book gets a second, wide row only when it holds more than sales | 126–130 | 68–72 | 1.00 |
| And fix 2: a column of zeros takes no bytes | 106–110 | 52–56 | 0.81 |

In `BookSizeTest`, which has only purchases, a steward takes 136 bytes with fix 2 alone and 88 with both. Fix 1 costs a second lookup for each book in use, and fix 2 a comparison for each column read. Their CPU was not measured.

We did not try two other ways. Rarer checkpoints would lengthen every restart, and compressing images would cost CPU. Neither would give the heap back.

## The checker fed a stall

For each late attempt, the checker asked the fault timeline whether any link was lossy, any disk slow and any node faulty. Each question went through all links or nodes. With 12 sites of 3 nodes, judging one timed-out attempt took **12.5 µs** of CPU, in a loop of 400,000 on a warm JVM. One driver thread sends the hot account's 60,000 calls a second and about 42,000 others. Once those are all late, it needs 1.3 s to judge one second's first attempts, before any retry.

`Era` now works those answers out once, and the same loop takes **0.16 µs**. No verdict changes. The release has the same fault, and its run had too few late answers to show it.

## Wrong guesses

- **That the small run's failed audit was new.** The release fails it too on four cores, and both pass in the simulator.
- **That the log had grown.** In the simulator it has 10% fewer bytes and 2% more entries.
- **That the sweep of totals was to blame.** It begins after ten minutes, which `peak` does not reach.

The flight recordings of the small runs came out empty, so there is no profile of the nodes.

## Still open

- The overloaded audit left over twice as many accounts unsettled as the release's. The machine's load differed between those runs, but refusals and balances may well cost more.
- The sweep of totals gives every site a wide row for each account that has been spent from. So images grow after ten minutes, which no run has measured.
- More calls wait for another site: 0.096% against 0.091% in the simulator. That is so near 0.1% that it probably explains the p99.9 of 28 ms against 7. The accounts that run dry have a p99 of 362 ms against 267.

## With the fixes

Three runs of `18bfd6fb` took turns with the release, on 32 quiet cores. [The past benchmarks](past-benchmarks.md#the-first-peak-on-the-rebuilt-ledger) have each. None had a wrong answer or anything unsettled.
p99.9 was 237, 166 and 155 ms, against 391, 1,432 and 236. Late answers were 532,508, 151,824 and 305,113, against 47,674, 141,848 and 10,024.

Two costs are not traced. About 98% or more of the new ledger's late answers come in the first 12 s, and a guess is that the training run does not warm the index's code. Another 1,086 to 3,394 come after 145 s, at the end of the load or in the closing audit, where the release has none.
