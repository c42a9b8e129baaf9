# Where the peak's tail comes from

Status: current.

**Finding.** On one crowded machine, the slow calls are those of a few stewards whose leaders' loops are saturated. Syncs and collections explain little of the tail. The figure of 2,000 bytes written for each call was an error of measurement.

**Decision.** A table keeps a running total of its bytes. Filters are tested a plane at a time across all runs. The launcher fixes the young generation even if it is given a heap's size. `bench` counts the bytes that reach the device. **The targets are still missed by far.**

## The problem

All 12 sites of `peak.json` on 32 cores had a local p99.9 of 84 to 113 ms, took 53 CPU seconds per million, and seemed to write 2,000 bytes a call. One site alone had 18 ms and 25 CPU seconds, and four sites wrote 843 bytes.

## How it was measured

[A throwaway patch](the-tail-at-the-peak.patch) logged each entry's stages at its leader, every sync, and every task that held a loop for over 4 ms, with its stack. The JVM logged its pauses, and Linux gave each thread's time on a core and in a run queue.
A slow entry was put down to whichever of those covered most of its time, if that was at least a quarter. The runs had 12 sites of 3 nodes with TLS on a 32-core virtual machine, and 40 to 70 s of load. **Each is a single run, and none went on to its audit.** Most had fewer `small` accounts, to shorten the opening.
The host was shared. Every run in which it kept the cores waiting for over 800 s collapsed or passed its time limit, and the first table leaves those four out.

## Who waits, and for what

| | Before | Before, fixed young generation | With the table's total and the new filter test |
|---|--:|--:|--:|
| Accounts | 2,000,000 | 389,000 | 747,000 |
| The host's delay, CPU s | 107 | 157 | 41 |
| Local p50, p99, p99.9, ms | 21, 191, 267 | 12.5, 154, 234 | 10.7, 67, 105 |
| Calls in 1,000 that spent over 20 ms at the leader | 421 | 166 | 78 |
| Of those: behind long tasks of the leader's loop | 352 | 145 | 66 |
| Behind long tasks or pauses of both followers | 40 | 8 | 2 |
| Behind a collection | 1.4 | 0.7 | 1.0 |
| Behind a slow sync | Under 1.4 | 1.0 | 1.8 |
| At `iad` or `fra` | 299 | 137 | 63 |
| The log's sync: p50, p99, ms | 0.8, 4.7 | 0.7, 4.9 | 0.7, 4.4 |
| The driver's delay in sending: p99, ms | 2.6 | 2.2 | 2.1 |

The four busiest loops ran for 56 to 69% of the time. Loops also spent 47 to 65% as long again waiting for a core, **although the machine was over 20% idle.** So those four had next to no slack, and each disturbance became a queue that drained slowly. Their long tasks are mostly the large entries that such a queue makes.
One site alone has no such loop, which explains the gap in p99.9.

| Threads, in the last of those runs | Cores | Waiting for a core | Thousands of wake-ups a second |
|---|--:|--:|--:|
| Loops | 11.4 | 5.4 | 30 |
| Listeners | 2.6 | 1.8 | 16 |
| Background writes and merges | 1.3 | 0.7 | 3 |
| Compilers | 1.3 | 0.4 | 1 |
| Syncs | 1.1 | 2.2 | 23 |
| Collectors | 0.1 | 0.2 | |
| The benchmark's driver, clients and network | 5.6 | 3.4 | 61 |

## The bytes were miscounted

`bench` summed `write_bytes` from `/proc/PID/io`. Linux adds a whole folio to that when a clean one is dirtied, and ext4 now gives a large write a large folio. The log writes 256 KiB of zeros ahead of its frames, so a later sync can count as that much.
A loop of 3 KB writes and syncs counted 255 KB each on zeros written at once, and 10 KB on zeros written a page at a time. The pages took more CPU, 30 to 35 µs a sync against 26 to 27, so the log is unchanged.
The device took 247 to 268 MB a second at the peak, or **620 to 670 bytes a call,** before calls carried their text for the feed. That correction is no gain.

## What each change gains

| Change | By itself |
|---|---|
| `Table.rowBytes` is a running total. The index checks the disk's space after every 1,024 records, and that check read the length of every chunk of every table | It had 6.8% of all nodes' CPU with 2 million accounts, nearly all on the stewards' loops, and was the commonest stack among long tasks. With 180,000 accounts on two sites it had under 1%, which is how it was missed |
| `FilterQuery` tests all runs' first planes before any second plane, and a word holds its own parity | Testing 32 keys against 16 cold filters took 81, 87, 134 and 97 ns for each pair, against 105, 95, 183 and 102, in turns. With 4 keys the gain was about a fifth, and with 256 it was within the noise. We had expected to halve the time. The old test had 6.9% of the CPU |
| A fixed young generation, and tenuring at the second collection, with `-Xmx` too | Pauses fell from 10.3 to 8.7 a second on 36 nodes, their median from 8.8 to 7.1 ms and the longest from 44 to 20. These are the last two runs above, so other things differed. A node with no flags always had this, and `bench` sets `-Xmx`, **so count it as a change of the benchmark** |
| `RecordTable.find` loads all its keys' slots before it probes | In a flood its share of the CPU fell from 7.1 and 6.9% to 4.6 and 4.4% |
| The index loads 64 sorted rows ahead as it writes them; a tick no longer scans an empty hash table; two streams are loops | These had 1.7%, 0.6% and 0.6% of the CPU. We did not measure them alone |

**Together they show no gain in [the peak at `654d4914`](past-benchmarks.md#the-peak-at-654d4914),** whose build also has the feed, refunds and a sliced index. Its local p99.9 was 97 to 146 ms, against 84 to 113 before. Its CPU was 8% above the release's in the same turns, against 21% before. It wrote 1,010 bytes a call.
Its cold start was far worse, with 4,441 to 128,282 late answers against 34 to 345. [The cause was the compilers](warming-up.md), and not the fixed young generation.

## Tried, and not kept

- **Generational Shenandoah** collapsed, with a median of 963 ms. Other runs collapsed with G1, so this says little.
- **Data in memory,** as a bound on what the disk can give, had 9.7, 41 and 68 ms before the changes. Its host was quiet, so much of that gain is not the disk's.
- **Loading each filter's words ahead of their test** gained nothing: 24 and 20% of a flood's CPU, against 19 and 20%. We guess that walks of nested page tables limit the overlap.
- **No write budget** carried 219, 194 and 141 thousand calls a second in a flood on four busy cores, against 158, 185 and 159 with it. That is noise, though the index's tables were written sooner: `RecordTable.find` took 2.7% against 4.3%. The budget stays, **still with no gain shown,** since no run had a disk that was the limit.
- **Lower priority for background threads, short time slices, pinned loops, a fixed gap of 3 ms, and filter tests off the loop** were switched on in turn within two runs. Both runs collapsed, so these are not measured.

## A collapse sustains itself

Two later runs, with the feed and with heaps of 1,100 MiB, fell behind early and never recovered. Their hosts' delays were 642 and 208 s.
`bench` runs crowded nodes at a niceness of 10. With millions of calls open, its own driver, clients and collector took 12 cores in place of 5.6. The loops then got 5.8 cores and waited for 19.5, with 18% of the machine idle.
For six seconds at equal priority, the nodes made twice as many entries, and a call spent 59 ms at the leader in place of 108. So a collapse here is partly the benchmark's, and says little about separate machines.

## Floods

One site of 3 on 8 quiet cores, with 200,000 skewed accounts and own IDs, carried 385, 409 and 364 thousand calls a second with a p99.9 of 185 to 241 ms. One account carried 484, 399 and 373 thousand. Those runs lasted 6 to 8 s, passed their audits, and came before the feed. No peer ran beside them.
In a later profile on four cores, filter tests took 20% of the CPU, writing and merging runs 18%, the ledger 18%, and the index's work on the loop 13%.

## What to try next

[A later entry](the-stewards-loop.md) takes these up.

1. Take the duplicate index off the leader's loop in a small site. Storing, comparing and sending streams are about a quarter of the busiest loops.
2. Give the index's young runs one filter, or interleave a filter's first planes. A key now costs two cache misses for each run.
3. Repeat the trials of scheduling on a quiet host, and the benchmark with its nodes at equal priority.
