# Storing a day of request IDs

**Decision.** Every node keeps a small filter of every ID. The leader alone looks an entry's IDs up, in the background and before it proposes the entry, and the entry
carries what it found. This fits the busiest site's day into 16 GiB. It does not fit 4 GiB, and it [misses several targets](#targets).

## The problem
At the peak the busiest site stores 107,000 IDs a second, and over 10 billion in a day. At `30e40c5` an ID took 23 bytes of disk and 3 of filter. Beyond the filters' budget each false match
was a read on the one thread of every replica, which stopped a site of 4 GiB nodes after 1.5 to 5 hours. A node that missed a minute of load copied its whole store. (These figures are the prototype's.)

## Who reads the disk
| Option | Verdict |
|---|---|
| Every replica reads ahead, and delays applying until it has (argued) | Each of 20 disks makes the same reads, and a restarted node cannot replay its log until its filters are loaded |
| **The leader reads, and logs its findings** | Chosen. Followers, replay and catching up read nothing. Committed history never changes, so old findings stay true, and a replica adds only the charges made since. The price is that followers trust the leader's store |
| Followers each hold a slice of the filters, and the leader asks them | [Built and measured](routed-slices.md) at `340361c`. It divides the memory by the number of slices, so 4 GiB would do. With 10 slices the simulated median wait rose from 10.9 to 17.6 ms and the leader's messages from 795 to 3,550 a second, which is 18% more of a one-core leader. One slice's owner being down costs more reads than a disk can make |

The wait of callers comes before the size of machines in what the customer cares about, so the slices lost.

## How IDs are stored
- **96 bits of each fingerprint,** sorted and bit-packed in pages of 4 KiB. With its filter an ID measured 12.7 bytes. A false duplicate has a chance of 5 in 10 million for each site and year at the peak.
- **Ribbon filters** (Dillinger and Walzer, 2021) in independent planes of 1.1 bits a key, against 1.44 for a Bloom filter. Each plane halves the false matches, so memory can shrink a plane at a time,
  and a restart loads planes in the background. Smaller files get more planes (Dayan, Athanassoulis and Idreos, 2017).
- **Merges by time windows:** 8 generations, each of 12 by 12 windows. An ID is written four times, a generation expires without being rewritten, and all replicas make identical files.
- **Purchases' IDs** have their own files, and are kept for 30 days. That period is a constant, so that no setting can shorten it by mistake.

Argued and not built: merging by ranges of keys would need an eighth of the reads, but nine times the writes, and replicas would share no files. Mapping filters from disk would skip their checksums,
and one wrong bit there is a double charge.

## Catching up
A node keeps older log in an archive, up to 4 GiB or an eighth of its store. A restart deletes the archive, so that it need not be read. Without the archive, ten minutes' absence across the end of
a generation's merge would fetch that whole generation. Beyond it, a copy skips the files that the node has, resumes from its last synced 4 MiB, and deletes the node's outdated files first if the disk cannot hold both.

## Runs
All use `tools/Soak.java`, whose header says how to start it. It repeats 1% of the IDs at every age, and at the end checks that each ID was paid for exactly once. Every run passed that. In the stretches that we summarise, none read the disk on a node's thread.
Waits are the median, and in brackets the worst, of the p99 of each 10 s. "Uncached" drops the IDs' files from the page cache twice a second. The eight-core machines ran all nodes and the load on one disk.

**One real node with 2.1 billion IDs,** in a heap of 3,400 MiB: a fifth of a 16 GiB node's filters, and all of its other needs. This was before `acdcecd`, with the same store.

    ESCROW_NODE_OPTS='-Xmx3400m -Xms3400m' Soak.java DIR iad 1 2400 rate=1000000 ids=2050 rate=107000 wait=30 uncached wait=420 rate=0 wait=5 kill=leader restart …

| At 107,000 a second | p99, ms | Reads a second | Cores |
|---|--:|--:|--:|
| Cached | 3.8 (4.6) | 18,400 | 2.1 |
| Uncached | 6.8 (15) | 15,000 | 2.1 |
| Uncached, while a generation was merged | 33 (117) | 31,600 | 4.0 |

The files took 26.8 GB. After a kill the node was ready in 2.1 and 2.3 s, and had its filters after 4.9 and 5.3 s; a full day's would take about 20 s.
The last row is pessimistic. The store had been filled, and so was merged, seven times as fast as at the peak, and each eviction threw away the disk's 8 MB of read-ahead. We noticed that only afterwards.

**A full day's reads and writes, scaled down.** The retention is short, and the filters' memory is cut in proportion. All are uncached, at `56fc68e` or later, on eight cores.

| Site | Stands for | `retention_s`; `filterBytes` | Reads a second | p99 nearly empty, ms | p99 full, ms |
|---|---|---|--:|--:|--:|
| 3 nodes | 16 GiB, all day | 300; 59 MB | 19,800 (31,600) | 13 (21) | 15 (63) |
| 3 nodes, on another machine | 24 GiB, all day | 300; 100 MB | 2,300 (3,600) | 15 (22) | 20 (35) |
| 3 nodes, on that other machine | 8 GiB, four hours of peak | 300; 48.4 MB | 41,000 (59,600) | 20 (31) | 54 (481) |
| 5 nodes and a second site | 16 GiB, all day | 600; 118 MB | 18,100 (30,000) | 50 (141) | 42 (151) |

The second row has few reads and still slows by a third, so much of the difference is the machines' own noise or the merges. The last run saturated its eight cores.
It went on through a cut of 60 s, the loss of two nodes of five for 120 s, and an emptied disk. **In the cut and for 40 s after it, it fell to between 54,000 and 97,000 a second, with a p99 of up to 6 s.**
We have not separated the machine from the design in that. Losing the two nodes, the leader among them, cost one p99 of 1.6 s, and they were ready 21 s after their restart.

**An hour's soak** at `56fc68e`, with two sites of 3 on eight cores, 60,000 IDs a second and a retention of 120 s, so that the IDs expired about 15 times over.
Every five minutes it killed the leader, cut the sites apart for 15 s, and emptied a follower's disk. All 218 million IDs were paid for once.

    ESCROW_NODE_OPTS='-Xmx1g -Xms1g -Descrow.filterBytes=14000000' Soak.java DIR iad,fra 3,3 120 rate=40000,20000 wait=240 times=11 \
        kill=leader wait=20 restart wait=75 cut wait=15 heal wait=85 kill=follower wipe wait=10 restart wait=90

![Heap, resident memory, disk, open files and p99 over the hour](../docs/plots/soak.svg)

| Median | Heap, MB | Resident, MB | Disk, MB | Open files | p99, ms |
|---|--:|--:|--:|--:|--:|
| Minutes 5 to 15 | 576 | 1,242 | 332 | 139 | 12.4 |
| Minutes 50 to 60 | 610 | 1,224 | 328 | 141 | 8.3 |

The faults restarted each node several times, so no one process lived for the whole hour, and a slow leak could hide behind that.

**Catching up,** with 3 nodes and the default retention, at 107,000 a second unless said otherwise.

| A follower | Fetched | Ready after | Callers' p99 before; meanwhile, ms |
|---|--:|--:|--:|
| Was away for 10 minutes, from a store too young for its archive to reach that far | 911 MB of 2,546; it had missed 64 million IDs | 18 s | 7; 11 |
| Lost its disk | 2,834 MB | 51 s | 8; 23 to 115 |
| Was away for 10 minutes at 25,000 a second, from a store of 380 million IDs | Only the log that it had missed | 18 s | 3.2; 6.9 to 8.1 |

**A backlog** of 15 million IDs from a cut crosses in 30 s on an eight-core machine, where `30e40c5` takes 32 s, since [its IDs are looked up ahead](fresh-calls-first.md#looking-a-backlogs-ids-up-ahead). It took 47 s there before that, and 65 s in an earlier run whose store needed 0.07 reads an ID.

## Targets
| Target | Verdict |
|---|---|
| A full day on 16 GiB | Met in the scaled runs, and extrapolated from 2.1 billion |
| A day with four hours of peak on 8 GiB | **Missed:** the scaled run carried the load, but its p99 was nearly three times an empty site's. We advise 12 GiB |
| 4 GiB | **Missed.** Only the routed slices reach it |
| p99 within 10% of an empty site's | **Missed:** +17% in the median of the first scaled run, and three times in its worst 10 s |
| No read on a node's thread; at most 16 bytes an ID; a quick restart | Met. A census still reads on that thread |
| A copy raises p99 by at most a fifth | **Missed** where nodes share a disk. Copies are not paced yet, and have not been timed on separate disks |
| A backlog crosses as fast as before | Met in one run, with a store that needed few reads. Not timed again with a full day's reads |
| One-core nodes | **Not run.** The leader's lookups took 0.8 to 1 core at the peak |

## What went wrong
- The store's estimate of its reads was too low by almost half at 12 bits an ID, since crowded stretches of a ribbon match every key. The estimate now has that floor.
- A review found three faults. A diverged leader's findings stopped its healthy followers. Merges could take the log's reserve, because the checkpoint keeps their inputs. A node below its reserve never gave up its archive.
- A full site took and refused new IDs by turns, as its log grew and was trimmed. Ignoring small rises of free space for 30 s broke recovery in two tests. Counting the trimmable log as free cut
  the failures of `FullDisksTest`'s first story from 3 of 24 seeds to 1 of 40, so it still happens at times.
- Two doubts are open, from reading only. Nothing slows a node that applies entries faster than it can write their IDs. And a node decides whether to delete its outdated files by its checkpoint alone, so on a marginal disk a copy could fail again and again.
