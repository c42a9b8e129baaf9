# Where the bytes on the disk come from

Status: current. **The aim of half is missed.** The change that was kept removes about 45 of 850 bytes for each call, and callers showed no gain. The whole peak has not been run with it.

**Decision.** A spool keeps the file in which a checkpoint has saved its long tail (`Tails`). That changes no format.
To merge a searched index's newest runs 32 at a time would save 34 bytes more, but it made calls slower after a heal. It is kept as [a patch](bytes-on-the-disk-wide-merges.patch).

## The problem

With all 36 nodes of the peak on one machine, the device took 300 MB a second, and after about 100 s it stalled for 1 to 4 s. A run without that stall had a local p99.9 of 38 ms, and runs with it had 89 to 200. That fewer bytes would end the stall is a guess.

## The account

The table sums the writes between syncs in seconds 107 to 150 of [the traced run](the-disk-in-the-tail.md) at `b8699f99`. Those seconds have the large merges, so they lie above the run's mean. The middle column is computed from the sizes of records.

| Bytes for each call, on all nodes | Written | Needed once | The rest |
|---|--:|--:|---|
| The log | 210 | About 185 | Zeros ahead of frames, in the new files that a growing archive needs |
| The indexes' runs | 204 | 75 | Merges |
| Spools: the feed and the charge streams | 183 | 126 | Tails that each checkpoint writes again |
| The IDs' runs | 135 | 48 | Merges |
| The indexes' sealed blocks | 48 | 48 | |
| Snapshots of rows | 43 | Up to 43 | Nearly all are at the stewards |
| The log's last page, which each of 4,200 syncs a second writes again (computed) | Up to 43 | | |
| The block of the log's inode, at each of those syncs (computed) | 43 | | |
| **All** | **About 900** | **About 525** | |

This file system has no journal. A trace of 1,000 writes of 18,000 bytes over an existing file, each with `fdatasync`, showed three requests for each: 22,082 bytes of data, the inode's 4,096, and a flush. So the log's syncs are about two thirds of the device's 19,000 writes a second. We know of no way for a program to keep a write from changing the inode's time.

**Writing everything only once would still take over half.** A call's ID is stored in the log, the feed, the stream and the IDs' runs on three nodes each, and in up to nine copies of the index.

## Tails are written once

A checkpoint wrote every spool's tail of up to 4 MiB into a file of its own, and the spool wrote the same records again when it spilled. A slot's stream grows so slowly that several checkpoints wrote them.
Now the spool adopts the checkpoint's span. The records also stay in memory until the tail is full, so readers find as much there as before.

| Option | Verdict (argued) |
|---|---|
| All spools adopt the checkpoint's one file | The names are kept for ever, and would keep every outbox and timer on the disk with them |
| Each spool gets a file at each checkpoint | A busy site's day has about 60% more files, and every checkpoint links them all |
| **A file for each tail of 1 MiB or more, and one for all slots' streams together** | The streams are kept equally long. Shorter tails are still written again |
| A checkpoint waits for a spill that is under way | The two meet in about one checkpoint of ten. The later one's file is simply not adopted |

| One store, one run each | Before | After |
|---|--:|--:|
| Bytes for each call, [with the feed and five streams at 80,000 calls a second](bytes-on-the-disk.patch) | 63.4 | 41.8 |
| Its files after 12 million calls | 117 | 115 |

The traced run had 61 for each node, so three nodes save about 60 for each call. The change copies less, and holds no more in memory. A restart reads the same kind of manifest.
**The price:** if one slot cannot settle for longer than the others, its stream keeps theirs on the disk meanwhile. Damage to a saved long tail is also no longer outlived at the next checkpoint, and is mended as in any spilled file.

`TightDisksTest.holdAt` then failed once in its setting up. It took what checkpoints free at 16 KiB a step, for exactly 100 steps, and a checkpoint that had come at step 96 now came at 98. The files' sizes were the same within 2% at both. It now goes on for up to ten steps more, only if the level has not been reached.
A second reader traced both builds step by step. The old one reached the level only after its very last step, and the new one takes two more. The assertions are the same.

## Merges only when lookups need them, which lost

A steward's follower writes a run each second, and merged eight of them so that lookups would test fewer filters. But up to 64 new runs have since come to share one `GroupFilter`, so that merge spared a lookup next to nothing.
In the patch, runs of like size are merged when they cost a lookup eight tests, or when there are 32. Runs with no shared filter, as after a restart or on a small heap, are merged by eights as before. Congestion is judged by the same measure.

One index took 45,000 records a second and looked each up, on a simulated disk. Each column is one run on a crowded machine, so the times are rough.

| Since the start, before → after | After 150 s | 300 s | 450 s | 567 s |
|---|--:|--:|--:|--:|
| Bytes written for each record | 96 → 63 | 97 → 67 | 100 → 92 | 130 → 86 |
| Processor time for each record, ns | 1,353 → 1,141 | 1,325 → 1,213 | 1,389 → 1,363 | |
| Of that, lookups on the loop | 217 → 232 | 306 → 370 | 432 → 397 | |
| Runs on average | 7 → 17 | 9 → 20 | 10 → 20 | |

The figure jumps with each large merge. Over a whole generation a record is written five times in place of six (computed), so **a day gains a sixth where the benchmark's 150 s gain a third.** At the peak that is about 37 bytes for each call.
**The price** is up to 24 more open files for each index, and one more merge after a restart.

**It fails `RecoveryTest`.** In the third second after a heal that brings 2 million IDs, the local p99 was 72.6 ms, where the limit is 50.8. With the tails alone that test passes. We did not trace why, nor run the merges alone.
One guess is that a merge of 32 runs now falls in that second on a machine of one core. Another is that lookups leave the loop sooner, since there are more runs.

The first draft kept lookups on the loop by counting a group as one test. That bound holds only for absent keys: a retried ID passes the group's filter, and is tested against each of its up to 64 runs. It also applied to the leader's IDs, so a storm of retries could have held a loop for tens of milliseconds (computed).
The patch leaves that out. Without it the same index cost 1,330 ns a record after 300 s, against 1,477 before, in one run each.

## Both in the simulator

Four sites of three took 35,000 calls a second for 110 s, with checkpoints as far apart as at the peak. Each change ran by itself, once. These runs were ended early by their own heaps, so they had no audit.

| Bytes for each call | Neither | Tails | Merges |
|---|--:|--:|--:|
| Spools | 129 | 114 | 128 |
| The indexes' runs | 105 | 105 | 79 |

There were only 15 checkpoints on the 12 nodes, so few tails could have been written twice.

## On real processes

`testing/tools/side-by-side` ran two sites of three on eight quiet cores, with the disk shared with other work. Each column is one run, before → after. A script summed the sizes of all files that the stores made.

| | The tails alone | Both | Both |
|---|--:|--:|--:|
| Thousand calls a second | 30.4 | 30.4 | 22.8 |
| Spools, MB | **539 → 410** | 707 → 525 | |
| Their files | 134 → 160 | 165 → 203 | |
| The indexes' runs, MB | 394 → 391 | **558 → 426** | |
| Background threads, µs a call | 5.2 → 5.1 | 4.8 → 4.4 | 5.6 → 4.9 |
| Loops, listeners and syncs, µs a call | 43.8 → 43.7 | 42.2 → 42.9 | 53.1 → 53.9 |
| Local p99, ms | 27 → 27 | 26 → 22 | 51 → 53 |
| Local p99.9, ms | 104 → 106 | 44 → 37 | 116 → 422 |

So the tails save about 45 bytes a call and the merges 34, with no cost in processor time that this resolves. The 422 ms come from one stall in the load's last second, when the other cluster had already ended its load.
No answer was wrong. Every run failed on both sides for 19,000 to 27,000 late answers, most of them in the two audits, which came at once.

**The kernel's count was useless on this machine.** `write_bytes` in `/proc` gave over 4,000 bytes a call on both sides, and so did `disk_bytes_per_request` in the report. We suspect that it counts a whole large page of the cache for each small write to the log.

## Not built

| Idea | Bytes for each call (computed) | Why not yet |
|---|--:|---|
| The index names an account by a number, and not by 16 bytes | 60 to 70 | A new format, and a dictionary that must survive crashes |
| Only one of the heir's followers sorts | 30 to 45 | A takeover is slow if that node is down |
| The log leaves out the fingerprints that its labels give | About 80 | A new format, and every follower would hash each call |
| Fewer syncs of the log | Up to 86 | Callers wait longer |
| No merge of the IDs' smallest windows where they have few runs | About 6 | The busy sites have five to twelve runs in each, and need it |
| Rarer checkpoints | Up to 20 | Restarts replay more |

**A wrong guess.** We took a call for 56 bytes of log and the rest for amplification. Most of the rest is other copies, each with a purpose.
