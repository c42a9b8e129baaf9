# Where a call's time goes at the peak, and why the slowest were slowest

Status: current.

**Finding.** Most slow calls waited for the log's syncs, which queued behind bursts of background writes. The collector's pauses came second. Long tasks of a loop, [the earlier cause](the-tail-at-the-peak.md), now explain about a tenth.

**Decision.** Every background writer sends each step of 256 KiB to the device by itself (`Disk.File.writeBehind`). Spools spill in steps too, within [the budget](background-writes.md). A node unloads no code in the collector's pauses.

## How it was measured

[A throwaway patch](the-disk-in-the-tail.patch) logged each entry's phases at its leader, every sync, every slow use of a file and every long task of a loop. The driver logged a sample of its calls, and the JVM its pauses.
A slow call was put down to whichever of those covered most of it, if that was at least a quarter of its time beyond 6 ms.

The figures are from seconds 107 to 150 of **one run** of `peak.json` at `b8699f99`: 12 sites of three with TLS, on a 32-core Xeon virtual machine with one disk.
**Builds and tests shared that machine and its disk.** They starved the run for its first minute, and it had caught up by second 105. They also kept entries 8 ms apart, where a quiet machine has about 4. No answer was wrong.
So trust the causes more than the times. A profiled run of the same build, with the machine to itself, had a local p50, p99 and p99.9 of 6.2, 22 and 42 ms.

## The table

| Local calls, ms | The limit | The typical call | The slowest 1% |
|---|--:|--:|--:|
| Waiting at the leader for the next entry | 0.3 | 3.7 | 33 |
| Looking the IDs up | 0.1 | 0.3 | 1.3 |
| Replicating the entry, and syncing it on a majority | 0.7 | 2.2 | 53 |
| Applying and answering | 0.1 | 1.1 | 6.7 |
| The driver, the library, the listener and their sockets, by subtraction | 0.2 | 4.1 | 13 |
| **All** | **1.4** | **11.4** | **106** |

The limit is computed: one sync of 0.5 ms, which is the measured median, two round trips of 0.1 ms on the loopback, half a commit of waiting, and the work for an entry of 50 calls. The hot-path study's bare site in C had a median of 2.7 ms and a p99.9 of 6.6, with entries 4 ms apart.
Calls that need another site are 0.096% of all. They take 239 ms typically and 400 at their p99, and the slowest routes alone take 348 to 385.

| Threads of all 36 nodes | Cores computing | Waiting for a core |
|---|--:|--:|
| Loops | 8.4 | 5.5 |
| Listeners | 1.9 | 1.7 |
| Background writes and merges | 1.7 | 0.9 |
| Compilers | 1.0 | 0.4 |
| Syncs | 0.6 | 2.4 |

| Why the slowest were slowest, % | 15 to 25 ms | 25 to 40 ms | Over 40 ms |
|---|--:|--:|--:|
| **Slow syncs on a majority** | **54** | **73** | **94** |
| A pause of the leader's collector | 4 | 12 | 2 |
| A long task of the leader's loop, on a core or waiting for one | 14 | 8 | 2 |
| Both followers were paused or in long tasks | 7 | 5 | 2 |
| The driver sent late | 2 | 0 | 0 |
| None of those | 19 | 2 | 1 |

## The disk

The nodes wrote 230 to 370 MB a second. That was about 80 for the logs, 75 for the spools, 75 for the indexes' runs, 20 to 80 for the IDs, 20 for snapshots and 18 for the indexes' blocks.
The device serves one queue, at about a millisecond for a megabyte, and a sync waits for all that is ahead of it.

| MB that began to be synced in 50 ms | 4 to 8 | 8 to 12 | 12 to 16 | 16 to 24 | Over 24 |
|---|--:|--:|--:|--:|--:|
| The log's mean sync, in the median such spell, ms | 0.7 | 0.9 | 1.1 | 1.7 | 3.1 |

For 16% of the time, no log on the machine finished a sync for 4 ms or more. There were three kinds of cause.

1. **A spool wrote its 4 MiB at once, outside the budget, and a site's three replicas did so after the same entry.** That makes 12 MiB in a burst. It would hold up a majority even if each node had its own disk. The feed and the charge streams are spools.
2. **Other writers paced their steps, but only into the page cache.** The device still got 2 MiB at once, at each sync.
3. **Deleting a file took 2 to 47 ms,** since this file system discards freed blocks at once. A deletion was under way in a fifth of the time of the stalls over 6 ms. This is not cured.

| Option | Verdict |
|---|---|
| Wait for a sync after each step | A disk whose syncs take 10 ms would then allow only 14 MB a second, and a flood needs more |
| **Start a sync after each step, and wait for one only every 2 MiB** | A quick disk gets a step at a time, and on a slow one the steps share syncs as before. It adds up to 900 syncs a second to 4,500 |
| `sync_file_range` | It needs no flush, but Java's channels do not give their descriptors |
| Smaller spills | Each is a file, and every checkpoint links them all |
| Shorten a file in steps before deleting it | Checkpoints share files by links, and readers outlive a file's name |

Those were argued, and only the second was built. A spill stops pausing once its tail is twice its allowance, so a slow log cannot make the loop write it.

**One stall is not explained.** From second 135.4 to 136.6 syncs took up to 124 ms, and that spell alone made the slowest 1%. The nodes wrote no more then than in the seconds around it, and deleted nothing large.
[A probe on a quiet machine](the-peak-on-the-new-path.md) saw the device itself stall once or twice in a run, between seconds 110 and 145, with and without these changes. Its throughput was ordinary at those times too. So we suspect a limit in the host, which only fewer bytes would avoid.

## The collector

| Pause | How often, on 36 nodes | Median and longest, ms | What it does |
|---|--:|--:|---|
| Young | 15 a second, and once a second on a busy node | 11, 30 | It copies about 19 MB. We take those to be the spools' tails and the newest IDs |
| Remark | Once in 4 s | 34, 49 | In one pause that we timed by phase, 20 of 21 ms went on looking for code to unload |

`-XX:-ClassUnloadingWithConcurrentMark` removes that search. Discarded machine code then stays until a full collection. A loaded node had used 24 of its 240 MB for code after a minute, and `jcmd PID Compiler.codecache` shows the figure.

## After the changes

A second traced run had these changes, [five stewards](sparing-the-busiest-sites.md#five-stewards-after-all), [learnt loyalty](learning-loyalty.md) and [followers' turns](followers-take-turns.md). Other work again filled the machine, and entries were again 8 ms apart.
All calls had a p50, p99 and p99.9 of 10.3, 34 and 100 ms, and the local p99.9 was 64. No answer was wrong. Of 2,923 late ones, 1,476 came in the load's first 3 s, 16 at about 23 s, and 1,431 in the audit. **So the targets are still missed by far.**

| Local calls, ms | The limit | The typical call | The slowest 1% |
|---|--:|--:|--:|
| Waiting for the next entry | 0.3 | 3.7 | 10.4 |
| Looking the IDs up | 0.1 | 0.2 | 1.3 |
| Replicating and syncing | 0.7 | 1.8 | 13.3 |
| Applying and answering | 0.1 | 0.9 | 4.5 |
| Outside the leader's loop, by subtraction | 0.2 | 3.7 | 16.6 |
| **All** | **1.4** | **10.3** | **46** |

In both tables the first four rows come from the typical and the slowest entries, and the sum from the driver's calls. So the subtraction is rough.
The slowest 1% now waited for syncs (31%), the leader's collector (28%), a leader's loop that had lost its core (15%), both followers (7%) and the driver (7%). The two runs differ in more than the build, so their difference is no measure of the changes.

### Each change by itself

That run switched between three modes every 5 s, eight times each.

| | Sync: p90, p99, ms | Local calls: p50, p99, p99.9 | Over 25 ms, % | Cores of waiting for a core: loops, listeners, syncs |
|---|--:|--:|--:|--:|
| The old writes | 2.8, 8.9 | 10.6, 36, 86 | 3.1 | 5.1, 1.3, 2.4 |
| **Steps written behind, and paced spills** | 2.0, 6.1 | 10.5, 37, 61 | 3.0 | 5.3, 1.3, 2.6 |
| That, with the scheduling below | 1.8, 6.0 | 9.8, 26, 43 | 1.2 | 4.8, 1.0, 1.6 |

- **The new writes take a third off the syncs' p99.** It was at most 6.2 ms in seven spells of eight, where the old writes' was over 8 in seven. **Callers showed no gain** on this crowded machine. The eighth spell, at second 65, had a p99 of 20 ms as the indexes merged.
- **Remark fell from 34 to 2.3 ms** at the median, and from 49 to 12 at most, between the two runs.
- **The scheduling is not shipped, and is the next thing to try.** It gave time slices of 0.3 ms to all threads of the nodes and the driver, but a niceness of 8 to background threads and compilers. `sched.py` in the patch sets both from outside, with `sched_setattr`.
  Its p99 was the lower in only five spells of eight, and short slices also let the nodes overtake the machine's other work. So repeat it on a quiet machine, with the driver left alone.

## What stands in the way

[At least 0.087% of calls wait for another site](learning-loyalty.md#why-008-is-out-of-reach), and 0.094% do. So a p99.9 of 20 ms needs all but about one local call in 10,000 to be that quick.
A busy leader's young collection takes 12 ms once a second, and a sync's p99.9 is 12 to 22 ms on the disk that 36 nodes share. Either alone rules that out.
The collections would shrink if the spools' tails and the newest IDs lay in reused memory. The syncs need fewer bytes, of which a call now writes 880.

## Wrong guesses

- That the late answers after second 115 came from placement's first reviews, or from the first expiry. Neither appears among the long tasks.
- That checkpoints stall the loop. Copying the spools' tails and saving the recent refusals were 9 of 127 samples of long tasks. The first is now one bulk copy (`Ring.copy`).
