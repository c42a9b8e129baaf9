# Settling after a cut: sealing a backlog, and screening it by its keys

Status: current. It replaces the paces of [screening a backlog](screening-backlogs.md).

**Decision.** The steward's followers append a backlog to [blocks](sealed-blocks.md), sort those on their background threads, and then look for repeats among the keys alone (`RepeatSearch`). Large merges wait meanwhile.
Sending, passing on and reading a backlog all spend the node's one background share (`Backlogs`), and nothing here reads idle time any more.

**Three million IDs now settle in 5 s, and 14 million in 12 s. So the promise of 10 s still fails after a long cut at a high rate.** We did not build any preparing during the cut.

## The problem

Three paces spaced a backlog by idle time, which a leader spends on more entries. So a backlog drained at its floor of 20,000 records a second even on an idle cluster. Without any pace, three replicas would each still have spent 1.4 µs on a record, much of it on their loops.

## The steps, by themselves

One replica held 10 million records, and took a backlog of 14 million from 11 payers, on a real disk and three cores. Each row is one run on a machine with a load average of 80 to 120.

| Processor time, ns a record | Storing | Sorting | Screening | Until all is screened, s |
|---|--:|--:|--:|--:|
| As in version 12, with no pace | 980, with its sorting | | 420 | 14.3 |
| Sealed, and then sorted two blocks at a time | 110 | 660 | 440 | 12.0 |
| And merges wait, tables are sorted by buckets, and only keys are screened | 130; 120 | 460; 480 | 250; 250 | 8.7; 8.1 |
| The same with the later changes | 140 | 450 | 230 | 7.2 |

- **The last 262,144 records** of each stream used to be looked up one by one. A sealed backlog now goes on until 4,096 are left.
- **The scan** merged all the runs, and made an object of each record. It now gathers one stretch's keys in a flat hash table, and reads only the records whose keys repeat. Four stretches run at once.
- **Sorting is now the largest part.** A profile shows no single cause: the filter, the bit packing, decoding and the cache misses of sorted rows take about equal shares.
- A node sorts four blocks at a time, since each waits for the disk most of the time: see [where the time goes](#where-the-time-goes).

## Whole clusters

Three sites of three nodes shared four cores, and the steward was cut off under a load of own IDs on one account. The load stopped at the heal. The figure is the time until balances were complete again. Each is one run, with no wrong answer.

| | IDs in the cut | Before | After |
|---|--:|--:|--:|
| 60 s at 50,000 a second, with only the quick compiler | 3 million | 18.2 s | **4.9 s** |
| 260 s at 55,000 a second, with both compilers | 14.3 million | Not run | **12.2 s** |
| 40 s of the peak's mix at 50,000 a second, and the load goes on | | 9.5 s, on another day | 4.6 s, with no late call |

In the second row all four cores were busy throughout, and the compilers took a sixth of them. `workloads/peak-cut.json` gives a steward about as many IDs, and has not been run.

**A cut of two hours** leaves the busiest slot 570 million IDs. At the second row's rate that takes 8 minutes, and more since the merges can then wait no longer. With six slices, the reader's leader bounds it at about 5 minutes. Both are computed.

## Where the time goes

We repeated the second row on four quiet cores, as 143 s at 100,000 a second. The steward has its own third of the 14.3 million IDs, so 9.5 million cross. Each row is one run.

| Blocks sorted at a time | Arriving and sorting, s | Screening, s | Until balances are complete, s |
|---|--:|--:|--:|
| Two, with a profiler | About 10.5 | About 2.3 | 12.7 |
| **Four** | 9.3 | 2.6 | **11.5** |

With two, a follower used only half a core. A run is written in steps, each of which may pause for 8 ms for the disk's budget, so a block took about 550 ms for 150 ms of work. With four, the sorting ended 0.6 s after the last batch had come.
The payers' leaders then set the pace. Their background share stood at 15 to 50%, since the four cores were 90% full: a core for the nine loops, 0.6 for the compilers and 1.2 for sorting. **So on these cores only less work would meet 10 s.**

A follower spent 7.7 s of processor time. The largest parts were probing older runs' filters (17%), merging a block's eight tables (15%), decoding it (15%), building its filter (11%), reading it again to screen it (10%) and packing it (9%). None alone would have been enough.

With four at a time, the first row's 3 million IDs settled in 3.9 s. At 11.5 s for 14.3 million, the 570 million of a two-hour cut would take about 8 minutes, as before (computed). `workloads/peak-cut.json` is still not run.

## One share in place of three paces

- **Keeping up with a stream is no background work.** Only a batch that makes a backlog shorter than it has been is charged to the share, so no backlog grows for want of one.
- **A reader's leader keeps a backlog's batches until its share allows them** (`IncomingBatches`). Its replicas acknowledge later, and the feed's window then slows the payer. That replaces the idle time in the link's receipts. Holding back the acknowledgements alone would have let each first window through at once.
- **Current batches overtake a rebuild's backlog there.** So a sliced site's leader keeps two windows of accounts for a stream.
- **Copies still yield** to a steward's backlog, as [they did](bug-settling-behind-a-backlog.md). It is now one rule of `Backlogs`.
- The share is told the time on the loop, and an estimate of what follows elsewhere: 2 ns for a byte that is sent, and 1 µs for a record that is indexed. Sorting blocks is not charged, since those threads have a low priority.
- **That estimate was first far too low for small machines.** A simulated leader of nine one-core nodes spent most of its core on a backlog while its share stood at the floor, and `RecoveryTest` had a p99 of 167 ms after a heal. With fewer than four processors, each message now counts 150 µs and each byte 5 ns, and every hop is counted. That gave 26 ms. The runs of whole clusters above came before this change.

## Preparing during the cut: not built

| Option, all argued | Why not |
|---|---|
| The payer sorts runs, and the steward adopts the files | They take 35 bytes a record in place of 15, so 490 MB would cross the leaders' links in 10 s |
| The payer sends sorted fingerprints, of about 3 bytes each | It is the only way to much less traffic. But a watermark would then cover records that the steward lacks, so every later hit needs a fetch from a payer that may be gone. It too grows with the cut: two hours are 1.7 GB |
| **Screen the blocks' IDs in memory, and sort them afterwards** | It takes the sorting off the way to the watermark, for about 0.1 µs and 12 bytes of memory a record. Lookups must then be able to search blocks. **Try this next** |
| While the steward is cut off, its heir compares the other payers' streams, which it has sorted anyway, and goes on comparing until the steward has caught up | Only the steward's own IDs then have to cross before the books settle, which is a seventh of them at the peak. The steward must take matches and watermarks from another site, so it needs a change of the model. It does not help a site that is cut off and is no steward |
| Each follower screens half of the ranges first | It halves the time, but needs watermarks for parts of a replica's ranges |

## Turns at merging

Every replica used to reach [the same large merge](the-stumble.md#the-merges) 64 s into a load. Now the leader and the third site do not merge, and an heir's first merge comes after 8 million records.
For the steward's followers, a turn lasts an eighth of the time in which the rows came, and no longer the merge's least time. In a test at 45,000 records a second, three nodes finished that merge at least 7 s apart, and 1 to 2 s apart before.
Five stewards' ten followers thus spread over 24 s what their sites' 15 nodes did at once for up to three slots each (computed). Lookups probe about one more run in each tier meanwhile. **The gain on the full peak is not measured here.**
