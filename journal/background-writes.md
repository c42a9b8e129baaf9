# Background writes: one budget, merges in turns, and a recycled log

Status: current.

**Decision.** All of a node's background writes share one budget, which shrinks as the log's syncs slow down. Replicas and sites take turns to merge. The log writes over its oldest files, and an index that only stores merges 32 runs at a time.
Snapshots have [their own entry](incremental-checkpoints.md).

## The problem
The full peak wrote 580 MiB a second, and stalled when its nodes merged. Every node of every site reached the same merge at the same moment, and a duplicate index merged at 2 million rows a second, whatever its load.

## How it was measured
A throwaway patch to `FileDisk` counted the 4 KiB pages that each kind of file dirtied between two syncs. The device's own count is about 90 bytes a call higher, which is the file system's journal and folders.
The table has four sites of `peak.json` (fra, ord, sin and gru), with three nodes each and TLS, on 16 cores of a quiet 32-core machine. Each build ran three times, in turns, for 66 s at 144,000 calls a second. No run gave a wrong answer.

| Bytes for each call | Before | After | The change that gains it |
|---|--:|--:|---|
| Snapshots | 432 to 472 | 27 to 30 | Only changed rows |
| Duplicate indexes | 513 to 514 | 321 to 322 | Merging 32 at a time |
| The log | 383 to 397 | 288 to 295 | Recycling |
| Request IDs | 55 to 63 | 57 to 61 | |
| Spools | 49 to 53 | 47 to 52 | |
| **The device** | 1,530, 1,562, 1,567 | **839, 850, 843** | The target was 500 |

| All changes together | Before | After |
|---|--:|--:|
| p99 of calls that needed no other site, ms | 21, 118, 24 | 14, 14, 12 |
| Their p99.9 | 36, 194, 42 | 29, 58, 22 |
| The log's mean sync, ms | 0.57, 0.75, 0.64 | 0.54, 0.52, 0.52 |
| CPU seconds for a million calls | 58.9, 59.4, 58.1 | 57.5, 54.9, 56.6 |
| Late answers, with the start and the audit | 223, 5,580, 4,530 | 2,078, 3,475, 2,467 |
| The opening: GB written; seconds | 20.4 to 20.8; 70 to 84 | 14.4 to 14.7; 73 to 76 |

The second run of the old build stalled 66 s into the load, about when its indexes' first large merges fell due. The second of the new build had one sync of 86 ms at 71 s, which we did not trace.

## The budget
`WriteBudget` allows one step of 256 KiB in four times the log's latest sync: 128 MB a second at 0.5 ms, and 32 at 2 ms. Writers queue for it, and each cuts its pause short at a limit of its own. So no slowness of the log can starve any of them.

| Writer | Its own pace | The most that the budget may slow it |
|---|---|---|
| A snapshot, a new run, the spools' tails | None | To 32 MB a second |
| A merge in an index that is searched | 2 million rows a second | To 500,000 |
| Any other merge | Eight times as fast as its rows arrived | To twice as fast as they arrived, and never below 5 MB a second |
| A merge in an index that has too many runs | None | To 32 MB a second |
| A spool's spill, of 4 MB | None | At first not at all, and [now](the-disk-in-the-tail.md) to 32 MB a second |

| Option | Verdict |
|---|---|
| A fixed rate | It is too slow for a flood on a fast disk, or too fast for a throttled volume |
| Raise the rate while syncs are near their best, and halve it otherwise | It needs to know a disk's best, which moves on a shared volume, and it probes until callers notice |
| Lift the budget when the store is behind | It needs a signal from every kind of writer, and lifts the limit just when the disk is slowest |
| **A rate in inverse proportion to the sync's time, with a limit for each writer** | It has no state but a debt. Its cost is that a disk whose syncs are always slow always gets the lowest rates |

Those were argued, and only the last was built. The sync's time includes the wait for the loop.
A paced full snapshot takes up to 6 s. So a node now rests after a checkpoint for as long as it took, and not four times as long, or a restart would have had more log to replay.

## Turns
A merge waits for its node's number modulo three, plus a fraction that depends on the site, times its own planned length. A turn is at most two minutes, since runs gather meanwhile. So a site's three replicas do not overlap, but in the merge of a whole generation.
Random delays would leave two of the three overlapping most of the time. An index that only stores measures its merges' pace by its latest commit, and looks again at each step, so a backlog that arrives during a slow merge speeds that merge up.

## The budget by itself: no gain was shown
All 12 sites ran at their full rates, with three nodes each, but with 270,000 accounts, for 70 s on a 32-core machine. The two builds differed only in the budget and the turns. The processors were saturated, with a median of 20 ms, while the disk's mean sync stayed under 1.4 ms.
The first run of each build passed its time limit and gave no figures. None of the others gave a wrong answer.

| Calls that needed no other site | Without | With |
|---|--:|--:|
| p50, ms | 19.5, 20.1 | 27.6, 22.1 |
| p99.9 | 868, 379 | **13,132,** 741 |
| Late answers | 165,578, 52,963 | 3,144,628, 237,612 |
| The worst seconds of the load | 68 to 73, in both runs | 59 to the end; 47 to 49 |

Without the budget the worst seconds were those of the indexes' first large merges. With it one run had no stall there, but both were worse overall, and one collapsed. Two runs prove little, and we have no profile of them.
Our guess is that the budget slowed the wrong work. A busy loop looks like a slow sync, so a steward's merges took their longest, and by calculation each lookup then probes about two and a half times as many runs.
So an index that is searched now plans its merges at the old speed, and keeps only the turns and the budget. **That change has not been measured,** nor has the budget on a disk that is itself the bottleneck. Repeat this comparison first, and if it is still worse, time the sync apart from the loop.

## Recycling the log
A new segment is the oldest archived file under a new name. Two checkpoint intervals of such files are kept beyond what peers may need, unless the disk is short of space.

- **Old frames.** Each checksum is XORed with its file's number, and a file is only ever renamed to a higher number. So an old frame fails with certainty, and neither extends the log nor looks like a frame beyond a damaged one. This was the objection in [catch-up](catch-up.md).
- **Loss of power.** A file is reused only once its move to the archive is durable. Otherwise it could come back into the log under its old name, half overwritten, and count as damage.
- **Readers.** A peer's read may meet a file that has just been recycled. That is no longer reported as damage, which would have had the node read its whole store.
- **The page cache.** A frame that reaches a new page fills it with zeros in the same write. Otherwise the loop would wait for the kernel to read that page, if the file had been evicted. This is argued, since our files stayed in the cache.

**A mistake.** At first the log recycled any archived file. The archive then never grew, and two old tests of catching up failed.

## Indexes that only store
Two of the three sites that hold an own ID never search it. Runs cost them no lookups, so they merge 32 at a time in place of 8. Over a generation a record is then written four times instead of six.
The price is up to four times as many open files, and more merging when such a site becomes the steward. We did not measure that takeover.

## Why 500 bytes is out of reach
| What remains, for each call | Bytes | What would cut it |
|---|--:|---|
| Indexes: 57% of calls, on nine nodes, at about 35 bytes, written 1.8 times | 320 | Fewer copies, or shorter records. Keeping the packed stream unsorted would save about 130, but leave a day's sorting for the moment of a fence |
| The log's entries, on three nodes | 130 | |
| The log's rounding: each sync rewrites one page | 160 | Fewer syncs, which would lengthen the median. Or direct writes of 512 bytes, which Java's channels refuse on a file system of 4 KiB blocks |
| Request IDs, spools and snapshots | 140 | |
| The file system | 90 | |

These runs were too short for the larger merges and for full snapshots. By argument a long run adds about 350 bytes for the indexes, 80 for the IDs and 60 for the snapshots.

With 12 sites and 270,000 accounts, checkpoints come more often, and the spools' tails took 100 bytes a call. The device then took 824 to 929.
In the opening the log now writes 5.1 GB and the spools 6.6, of which 1.9 are tails that each checkpoint writes and a spill writes again. The opening waits for the processor and not for the disk, so we left that.
