# What an entry and a call still cost

Status: current.

**Decision.** The log keeps its sync thread, followers apply each entry as it commits, the gap between entries is unchanged, and nodes stay on G1. A few allocations of each call are gone.
**The targets of 18 CPU seconds per million and of no allocation are missed by far.** This entry has the profiles for whoever goes on. [A later one](the-tail-at-the-peak.md) profiles all 12 sites.

## Where the CPU goes

This is two sites of 3 with TLS at 40,000 redemptions a second, on four cores of a busy machine, 22 to 34 s into the load and before [the changes to training](first-redemptions.md).

| Where | % of the nodes' CPU |
|---|--:|
| The compilers | 17 |
| The ledger on three replicas: the calls themselves 7, messages and reports 5, chores of each entry 2.3 | 15 |
| The listener's thread, of which reading calls and fingerprinting them is 3.5 | 14 |
| The duplicate index, on the loop | 7 |
| The log's syncs: `fdatasync` 3.9, waking and parking its thread 2.7 | 6.6 |
| Background writes and merges | 6 |
| Sending to peers, with TLS | 5.6 |
| Writing the log, and looking up IDs | 2.6 each |

The profile is flat. The hottest leaf is the JVM's stub for calls through interfaces, with 3.8%, and no caller has more than 0.2% of that. All system calls together take about 12%.

What stood out was that 8% of the samples were in the quick compiler's code, long after the start, and that 4% were in method handles that optimised code would not have. That is [the third cause of the cold start](first-redemptions.md#the-problem), and its cure was the only cheap gain.

## What each change gains

This is one site of 3 with TLS at 33,000 a second on 200,000 accounts, on four cores of a busy machine. The builds took turns three times. CPU is from 15 to 27 s into the load, and allocation from 28 to 35 s. No run went on to its audit.

| Build | The loops' CPU s per million | The nodes' | KB allocated for each call | The optimiser's CPU s before the load |
|---|--:|--:|--:|--:|
| Without small entries in training | 13.3; 15.2; 15.2 | 25; 29; 28 | 4.3; 4.1; 3.8 | 34; 31; 35 |
| Without the savings in allocation | 13.0; 12.7; 13.0 | 24; 23; 24 | 4.8; 4.8; 4.6 | 43; 51; 43 |
| **With both** | 12.1; 12.7; 14.2 | 21; 23; 25 | 3.8; 3.7; 4.1 | 46; 50; 46 |

Small entries in training save about a sixth of the CPU in those seconds, partly by moving the compiler's work to the start. That is 4 CPU seconds more for each node, and we did not measure what it adds to a restart.
The savings in allocation are a fifth of the bytes, and too little CPU to tell from the noise.

## What we did not build, and its bound

| Idea | At most | Why not |
|---|--:|---|
| Syncing with no second thread | 3.5% | The loop must never wait for a disk, so it needs io_uring, and a fallback for systems without that |
| Running the ledger's chores only when due | 2.3% | They are about 30, and none has more than 0.2% |
| Followers applying every 20 ms | About 5% (argued) | A follower dates its calls by the entries that it has applied, so a lag could turn retries away |
| A shorter gap | | An entry is not yet cheap. The gap already shrinks as processors become idle |

The gap also hides gains. A node that needs less CPU for each entry makes more entries, so compare the loop's time for each wake-up as well as for each call.

## Allocation

One site of 3 allocated 4.9 KB for each call, on all its nodes together. No site in the code had more than 9%. These went:

| Allocation | Share |
|---|--:|
| A `Charge` for each lookup of an ID that has none | 4.5% |
| Decoding a block of the charge stream anew for each read and each checksum | 3.6% |
| A `Key` for each comparison in a table's index | About 2% |
| A lambda, an iterator and a boxed number in the checks for stale and repeated IDs | 4.2% |

What remains is mostly the records that carry a call between layers: its protobuf message, `Call`, `Request`, two kinds of `Attempt`, and the `ChargeRecord` that the index reads. Removing those means applying entries from flat arrays, which is a redesign of the ledger's interfaces.

## Collectors

This is one site of 3 with TLS at 33,000 a second on 200,000 accounts, with heaps of 2 GiB and no profiling delay. The nodes and the driver shared four cores of a busy machine. The collectors took turns, and both runs are shown.
Every run had late answers in its closing audit, which overloads four cores, and none had a wrong answer.

| Collector | p50, ms | p99 | p99.9 | CPU s per million | Median pause, ms |
|---|--:|--:|--:|--:|--:|
| **G1** | 4.2; 4.8 | 11.7; 12.3 | 17.6; 18.2 | 27.7; 26.1 | 4.9; 4.4 |
| G1, tenuring at the second collection | 3.5; 4.9 | 6.7; 12.1 | 10.5; 17.8 | 32.0; 24.3 | 4.7; 4.5 |
| Generational Shenandoah | 3.8; 5.4 | 8.2; 21.9 | 11.6; 112 | 33.4; 33.2 | 0.1; 0.1 |
| ZGC | 4.7; 6.2 | 70.8; 18.3 | 191; 25.4 | 41.1; 39.4 | Not logged |

ZGC cannot use the start-up cache, which holds narrow pointers. Shenandoah can, and ends the pauses for about a fifth more CPU. On cores this full that gave no steady gain, so try it again where cores are spare.
