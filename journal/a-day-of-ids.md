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
| **The leader reads, and logs its findings** | Chosen. Followers, replay and catching up read nothing. Committed history never changes, so old findings stay true, and a replica adds only the charges made since. The price is that followers [partly trust](bug-wrong-stored-ids.md) the leader's store |
| Followers each hold a slice of the filters, and the leader asks them | [Built and measured](routed-slices.md) at `340361c`. It divides the memory by the number of slices, so 4 GiB would do. With 10 slices the simulated median wait rose from 10.9 to 17.6 ms and the leader's messages from 795 to 3,550 a second, which is 18% more of a one-core leader. One slice's owner being down costs more reads than a disk can make |

The wait of callers comes before the size of machines in what the customer cares about, so the slices lost.

## How IDs are stored
- **96 bits of each fingerprint,** sorted and bit-packed in pages of 4 KiB. With its filter an ID measured 12.7 bytes. A false duplicate has a chance of 5 in 10 million for each site and year at the peak.
- **Ribbon filters** (Dillinger and Walzer, 2021) in independent planes of 1.1 bits a key, against 1.44 for a Bloom filter. Each plane halves the false matches, so memory can shrink a plane at a time,
  and a restart loads planes in the background. Smaller files get more planes (Dayan, Athanassoulis and Idreos, 2017).
- **Merges by time windows:** 8 generations, each of 12 by 12 windows. An ID is written four times, a generation expires without being rewritten, and all replicas make identical files.
- **A merge's output serves lookups as it is written,** a partition at a time, and its inputs drop their filters for those keys. Before, memory was set aside for the output's whole filter.
  By the sizing model that cut the reads of the worst moment from 36,000 to 25,000 a second on 16 GiB, and from 72,000 to 53,000 on 8 GiB. A lookup keeps the filters that it began with, or it could miss an ID (`LargeMergeTest`).
- **Back-pressure.** While four full tables wait for the disk (180 MB), a follower takes no entries, a leader hands over or pauses, and a node that is catching up fetches no more (`BackPressureTest`).
  A replay is not held up, since a node with a full disk must still start; the log since the last checkpoint bounds it.
- **Purchases' IDs** have their own files, and are kept for 30 days. That period is a constant, so that no setting can shorten it by mistake.

Argued and not built: merging by ranges of keys would need an eighth of the reads, but nine times the writes, and replicas would share no files. Mapping filters from disk would skip their checksums,
and one wrong bit there is a double charge.

## Catching up
A node keeps older log in an archive, up to 4 GiB or an eighth of its store. A restart deletes the archive, so that it need not be read. Without the archive, ten minutes' absence across the end of
a generation's merge would fetch that whole generation. Beyond it, a copy skips the files that the node has, resumes from its last synced 4 MiB, and deletes the node's outdated files first if the disk cannot hold both.
It counts its working files among those, since a node whose checkpoint had nothing outdated would otherwise fill its disk again and again.

A follower is the source wherever one is up to date. While the site commits, a checkpoint is fetched at 50 MB a second at most, which is 15 times the log's growth at the peak. So a full day's 150 GB takes
at least 50 minutes, and the source keeps 10 GB of log meanwhile (both computed). Entries are not limited, so a node always gains on the log, and nor is a copy into a site that is idle or waiting for it.
The node that fetches keeps the pace. Our first version delayed chunks at the source, which then sent one more to each node that had crashed, and `LargeStateTest` failed on the waste.

## Runs
All use `testing/tools/Soak.java`, whose header says how to start it. It repeats 1% of the IDs at every age, and at the end checks that each ID was paid for exactly once. Every run passed that. In the stretches that we summarise, none read the disk on a node's thread.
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

The last run saturated its eight cores, and fell to 54,000 a second in a cut. It is [redone below](#through-a-cut-and-the-loss-of-a-minority) on four machines.

**An hour's soak** at `56fc68e`, with two sites of 3 on eight cores, 60,000 IDs a second and a retention of 120 s, so that the IDs expired about 15 times over.
Every five minutes it killed the leader, cut the sites apart for 15 s, and emptied a follower's disk. All 218 million IDs were paid for once.

    ESCROW_NODE_OPTS='-Xmx1g -Xms1g -Descrow.filterBytes=14000000' Soak.java DIR iad,fra 3,3 120 rate=40000,20000 wait=240 times=11 \
        kill=leader wait=20 restart wait=75 cut wait=15 heal wait=85 kill=follower wipe wait=10 restart wait=90

![Heap, resident memory, disk, open files and p99 over the hour](../docs/plots/soak.svg)

| Median | Heap, MB | Resident, MB | Disk, MB | Open files | p99, ms |
|---|--:|--:|--:|--:|--:|
| Minutes 5 to 15 | 576 | 1,242 | 332 | 139 | 12.4 |
| Minutes 50 to 60 | 610 | 1,224 | 328 | 141 | 8.3 |

Those faults restarted every node, so a slow leak could have hidden. **A second soak,** of 63 minutes at `6394f50` on a busy shared machine, killed and emptied only one node, and cut the sites apart 12 times.
The two other processes lived throughout, and each led for part of the time. All 112 million IDs were paid for once.

    ESCROW_NODE_OPTS='-Xmx768m -Xms768m -Descrow.filterBytes=7000000' Soak.java DIR iad,fra 3,1 120 rate=20000,10000 wait=60 times=12 \
        kill=follower wait=20 restart wait=75 cut wait=15 heal wait=85 kill=follower wipe wait=10 restart wait=85

![Heap, resident memory, disk and open files of one process, and callers' p99](../docs/plots/soak-one-process.svg)

| Median, for each of the two | Heap, MB | Least heap, MB | Resident, MB | Disk, MB | Open files | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Minutes 5 to 15 | 309; 325 | 105; 136 | 1,027; 1,043 | 213; 215 | 144; 142 | 15 |
| Minutes 50 to 60 | 303; 509 | 102; 164 | 1,061; 1,068 | 214; 216 | 144; 144 | 14 |

Resident memory rose by 3%. In the plotted process 22 of the 34 MB came at once, when it began to lead. An hour cannot tell the remaining 12 MB from a leak.
The heap was sampled every 10 s, with its garbage.

**Catching up,** with 3 nodes and the default retention, at 107,000 a second unless said otherwise.

| A follower | Fetched | Ready after | Callers' p99 before; meanwhile, ms |
|---|--:|--:|--:|
| Was away for 10 minutes, from a store too young for its archive to reach that far | 911 MB of 2,546; it had missed 64 million IDs | 18 s | 7; 11 |
| Lost its disk | 2,834 MB | 51 s | 8; 23 to 115 |
| Was away for 10 minutes at 25,000 a second, from a store of 380 million IDs | Only the log that it had missed | 18 s | 3.2; 6.9 to 8.1 |

**A backlog** of 15 million IDs from a cut crosses in 30 s on an eight-core machine, where `30e40c5` takes 32 s, since [its IDs are looked up ahead](fresh-calls-first.md#looking-a-backlogs-ids-up-ahead). It took 47 s there before that, and 65 s in an earlier run whose store needed 0.07 reads an ID.

## On separate machines
These runs used three four-core virtual machines for the nodes and a fourth for the load, all uncached. A disk there makes about 68,000 random reads a second.
Other tenants moved the p99 by a factor of two or more within minutes, so two runs cannot be compared. Instead a temporary patch switched between settings every 20 s within one run, and each figure is the median p99 of a setting's stretches of 10 s.
"Empty" is the same store with lookups that search only the newest file. That lets old IDs be charged again, so runs with it did not check the charges.

    ESCROW_NODE_OPTS='-Xms2g -Xmx2g -Descrow.filterBytes=12900000' Soak.java DIR CLUSTER.json NODE uncached until=710    # retention_s is 80
    Soak.java DIR CLUSTER.json load rate=107000 until=670

### Why a full store is slower
**The cause is the leader's reads. We had wrongly suspected the merges.** Each entry's lookup waited for the last entry's commit, so the disk idled meanwhile and then had a long queue.
Lookups took 4 to 18 ms in the median, against 0.1 to 0.5 ms when empty, while syncs stayed near 1 ms or below. The first run tried these, at 107,000 a second and with the filters of 8 GiB:

| Setting | Reads a second | p99, ms |
|---|--:|--:|
| As at `6394f50` | 43,000 | 101 |
| Empty | 200 to 500 | 12 to 15 |
| Empty, and no merges | 200 | 14 |
| No memory set aside for merges, as in all rows below | 41,000 | 84 |
| Merges at a quarter of the speed, in steps of 64 KB, synced every 512 KB | 43,000 | 94 |
| 2 reads in a task, instead of 4 | 41,000 | 114 |
| 16 reads in a task | 42,000 | 88 |

None of the last four differs by more than the noise. Memory for merges matters only in the eighth of the time for which a generation is merged.
What helped was to **look up the next entry while the last is committed,** which a leader now does whenever its last lookup took a millisecond (`623608b`):

| Filters as on | Reads a second | p99 in turn, ms | p99 overlapped, ms | Leader's cores, overlapped |
|---|--:|--:|--:|--:|
| Empty | 400 | | 13.6 | 0.65 |
| 24 GiB, all day | 2,600 | | 15.7 | 1.0 |
| 16 GiB, all day | 20,000 | 38 | 24 | 1.7 |
| 8 GiB, four hours of peak | 36,000 to 41,000 | 73 | 56 | 2.0 |

An earlier run, which overlapped whenever 128 calls were waiting, went from 37 to 23 ms with 16 GiB and from 57 to 42 with 8 GiB. The price is about 0.2 cores at the leader, for more entries.

### Through a cut and the loss of a minority
Five nodes on three machines, and a second site of one node beside the load, with `623608b`'s overlap. The first site took 80,000 IDs a second from callers and 27,000 as steward, with `retention_s` 150 and `filterBytes` 29.5 MB, which stands for 16 GiB.
It carried its load in every 10 s but one, which was 3% short and was made up in the next. All 77 million IDs were paid for once.

| Stretch | Reads a second | p99, ms |
|---|--:|--:|
| Nearly empty | 1,000 | 25 (79) |
| Full | 19,000 (24,000) | 53 (78) |
| A cut of 60 s | 12,000 (16,000) | 31 (38) |
| The 20 s after it, in which 1.6 million IDs crossed | 30,000 (34,000) | 75 (79) |
| The 10 s in which the leader and one more node were killed | | 903 |
| Without those two | 17,000 (24,000) | 27 (38) |
| While they came back, and copied 180 MB each | 20,000 (23,000) | 30 (430) |
| Afterwards | 19,000 (23,000) | 20 (28) |

We did not find the cause of the one p99 of 430 ms. A node read up to 4 pages a second on its thread while the backlog crossed, and 1 as it came back.
`Soak.java`'s cuts pass no UDP between machines, so this cut took 10 s to declare, and the two nodes did not say that they were ready until the other site had stopped.

### A copy
A follower's disk was emptied six times at 107,000 a second, with the default retention, and it copied 0.6 to 1 GB from the other follower. Every second copy was paced. The leader never changed.

| Copy | Paced | Ready after | p99 before, with the node down; meanwhile; afterwards, ms |
|---|---|--:|--:|
| 1 | Yes | 21 s | 22; 28; 31 |
| 2 | No | 24 s | 27; 28; 37 |
| 3 | Yes | 32 s | 82; 87; 103 |
| 4 | No | 33 s | 106; 109; 97 |
| 5 | Yes | 39 s | 62; 50; 45 |
| 6 | No | 33 s | 39; 41; 31 |

During a copy the p99 was within a fifth of the mean of its two neighbours, but these machines' noise is larger than that. Their network held a copy to about 40 MB a second, so **the pacing itself has acted only in simulation.**
In an earlier run, chunks of 64 to 256 KB instead of 1 MB gained nothing, and made the copy up to three times as slow.

### One core
Each node was held to one core with `taskset`, at 50,000 IDs a second, with `retention_s` 60. The kernel's and the network's work could use other cores.

| Filters for each ID as on | Reads a second | The leader's core | p99, ms |
|---|--:|--:|--:|
| Empty | 200 | 50% | 34 |
| 24 GiB | 1,300 | 68% | 51 |
| 16 GiB | 10,000 | 91% | 141 |

Followers used under 20%. Lookups thus cost the leader 8 µs an ID with 16 GiB, and 4 µs with 24 GiB. The busiest site's peak would need about two cores.

## Targets
| Target | Verdict |
|---|---|
| A full day on 16 GiB | Met in the scaled runs, and extrapolated from 2.1 billion |
| A day with four hours of peak on 8 GiB | **Missed:** it carries the load, but at about 40,000 reads a second its p99 is four times an empty site's. We advise 12 GiB |
| 4 GiB | **Missed.** Only the routed slices reach it |
| p99 within 10% of an empty site's | **Missed:** +15% with 24 GiB and +75% with 16 GiB, on disks that make 68,000 reads a second. We expect less on faster disks, but have not measured it |
| No read on a node's thread; at most 16 bytes an ID; a quick restart | Met. A census still reads on that thread, and a backlog did a few times a second |
| A copy raises p99 by at most a fifth | Met on separate machines, as far as their noise lets us tell. Missed, before pacing, where nodes shared a disk |
| A backlog crosses as fast as before | Met in one run, with a store that needed few reads. Not timed again with a full day's reads |
| One-core nodes | **Missed** at the peak. With a full store and 16 GiB, one core carries 50,000 IDs a second |

## What went wrong
- The store's estimate of its reads was too low by almost half at 12 bits an ID, since crowded stretches of a ribbon match every key. The estimate now has that floor.
- A review found three faults. A diverged leader's findings stopped its healthy followers. Merges could take the log's reserve, because the checkpoint keeps their inputs. A node below its reserve never gave up its archive.
- A full site took and refused new IDs by turns, as its log grew and was trimmed. Ignoring small rises of free space for 30 s broke recovery in two tests. Counting the trimmable log as free cut
  the failures of `FullDisksTest`'s first story from 3 of 24 seeds to 1 of 40. The rest came from the archive, whose size followed the free space and so moved it. The archive is now gone a margin
  before a disk is low, and the story passes on seeds 1 to 400.
