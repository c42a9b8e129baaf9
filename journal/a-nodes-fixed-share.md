# A node's fixed share

Status: stands. The gains are small, and most are computed from profiles. None has been timed by itself on separate machines.

**Decision.** The Java library probes a large divided site's spare nodes every 2 s. Code that runs at each tick or entry uses loops. From version 14, a large site's entries leave out the keys that its teams can hash again.

## The problem

On the customer's 436 machines, a follower with no duty used a third of its core. We profiled two stewards of 54 and 20 one-core machines at the peak, with four parts and about 62 entries a second. The larger took 60,000 calls a second. These are percentages of a core, from the kernel's counts for each thread over 40 s.

| | No duty | A front | A backup in the site of 20 | A primary |
|---|--:|--:|--:|--:|
| The loop | 8.2 | 21.4 | 28.3 | 30.3 |
| The tunnel and the kernel's workers | 10.0 | 22.0 | 16.7 | 25.2 |
| The compilers | 2.3 | 4.8 | 6.2 | 5.1 |
| The door | 1.9 | 8.3 | 1.3 | 1.3 |
| Syncs and background work | 1.0 | 3.3 | 4.3 | 2.5 |
| MB received a second | 3.4 | 4.0 | 1.4 | 5.6 |
| Packets a second, both ways | 330 | 2,000 | 1,170 | 2,960 |

The profile is flat. Code that runs 40 to 100 times a second is not optimised for minutes, and finds the caches cold each time. On nodes that run a part, streams took 2.9% of a core, capturing lambdas 1.5%, and calls through interfaces 2.0%. These overlap.

## Probes of spare nodes

One call in 500 is repeated at a node of the caller's choice. That opens a stream for the part, which the library kept for 30 s and probed five times a second, so that it could date a further call at once. Nearly every door spent 1.3 to 1.9% on answering probes, besides their packets, and we infer that these streams sent them.

In a large divided site, a node that is no front, does not lead and has no open call is now probed every 2 s. A call for it first waits one round trip for a reading of its clock, and so keeps its whole time. `LargeSiteTest` counts 5 probes in 10 s, against over 40 for a front. A library that is looking for a node probes all of them as before.

At first that held for undivided sites too. Two flooded sites of twenty then read 20,585 attempts in `RetriedOverloadTest` instead of 17,465, which is over its limit. We did not trace why, and keep the change only where we had measured its cause.

## Loops for streams

Three sites of 8, 1 and 1 nodes ran on eight shared cores, with two parts, TLS and 12,000 calls a second. Each node was told of one core. The figures are percentages of a core for the mean node of the large site, over 80 s of one run each.

| Method | Before | After |
|---|--:|--:|
| `Burden.of`, with loops alone | 1.00 | 0.68 |
| `Lineage.at` | 0.19 | 0.04 |
| `SharedLog.anyPart` and `sumOfParts` | 0.22 | 0.07 |
| `Fold.facts`, now combined when they change | 0.09 | 0.00 |
| `Teams.isHeavierThan` | 0.10 | 0.01 |
| `Vault.tick` | 0.15 | 0.09 |
| `Step.of` and `weight`, `Seat.unloggedBytes`, `EntryBatch.bytes` | 0.22 | 0.06 |
| `Notes.decode` | 0.11 | 0.06 |
| `Members.where` and `ofBits` | 0.10 | 0.05 |
| `IdFindings`, `PendingReports`, `Coverage` | 0.12 | 0.05 |
| `SiteViews.tick`, `FoldedLog.apply` | 0.38 | 0.32 |
| `IdleProcessors.read`, with its bean looked up once | 0.20 | 0.21 |
| The whole process | 33.0 | 33.8 |

**The whole shows no gain.** The rows add up to 1.2 points, and the machine's other work moved the runs by more than that: `Ledger.apply`, which did not change, went from 3.33 to 3.56, and the median wait from 18 to 24 ms.

We had guessed that the streams were the cost of `Burden.of`. Two thirds of it were the cold visits to each table and file. So a part now measures its image every 400 ms, which takes off most of another 0.38. The room that it has promised is still counted at each tick, since that guards a full disk. A node that runs no part no longer makes views, which took 0.4% of the real ones.

## The log without keys

Every node receives, decrypts and syncs every entry, but only ten apply it. An account's key and an ID's are hashes of the names in the label beside them. [The first try](a-late-relay-in-a-flood.md#what-lost) left two objections.

- **It unpacked each label into a `String`, and the primary hashed too.** Now a backup unpacks straight into the hasher's buffer, and the primary reads its entry back with the keys that it already has.
- **A node judges its disk's growth by its log.** So only the first redemption of an account in an entry loses its keys, and only if its label has 14 bytes. No request is then shorter, by itself or against its label, than the worst was before. Later ones would have saved under 3 bytes a call within that bound (computed).

A loop wrote and read entries of 320 calls, with the peak's mix of accounts and IDs, on one busy EPYC core with SHA instructions. Three rounds agreed within 8%.

| For each call | With keys | Without |
|---|--:|--:|
| Bytes | 50.7 | 32.1 |
| The primary writes and reads back, ns | 154 | 151 |
| A backup reads, ns | 66 | 413 |

A byte costs its sender and its receiver about 5 ns each on the separate machines. With that, and nothing for TLS or the disk, these are the changes in percentages of a core (computed).

| | 60 nodes, 80,000 a second | 20 nodes, 8,000 a second |
|---|--:|--:|
| A node that only receives | -0.7 | -0.07 |
| The same, for each copy that it sends | -0.7 | -0.07 |
| A backup, for each of four parts that it runs | +0.7 | +0.07 |
| The mean node | -1.0 | 0 |

So primaries, relays and the sequencer gain, a backup of one part breaks even, and a site of 20 is where it begins to pay. A primary leaves the keys out only from that size, and only if its machine has no processors to spare. An undivided cluster and a large machine write what they wrote before. A processor without SHA instructions would pay several times as much for each backup's hashes; we had none to try.

A call that is alone in its batch keeps its keys. `KeylessEntriesTest` shows that a successor knows every form of ID, and that nothing changes before version 14.

## All three together

A lone site of 20 real nodes ran on eight shared cores, with two parts, TLS and 8,000 calls a second for 60 s. Each column is one run on full cores, with the compilers still at work, so only the methods' rows and the disk's mean much.

| | Before | After |
|---|--:|--:|
| `Burden.of`, % of a core on the mean node | 0.57 | 0.14 |
| All streams | 2.16 | 0.85 |
| Reading an entry's requests, with any hashing | 0.05 | 0.22 |
| Answering probes | 0.06 | 0.03 |
| The loop | 14.8 | 14.2 |
| The whole process | 33.8 | 30.1 |
| Disk bytes for each call, on all nodes | 3,688 | 3,191 |
| Late, mostly in the audit | 89,296 | 73,353 |
| Unsettled, in the audit | 57 | 2 |
| Overspent, lost, charged twice or wrongly refused | 0 | 0 |

## What was left alone

- **The log's writes.** A frame is written once. Until files are recycled, zeros go ahead of frames under 64 KB, which doubles the pages written but spares the syncs. We did not try without them. The 0.6% on a node with no duty is 1.8 ns a byte, and the rest on backups and fronts is mostly their stores' files.
- **`HeapPrefault`,** at 0.7%, takes the page faults that a collection would take with every thread stopped. It ends once the heap has stopped growing.
- **`getCpuLoad`,** at 0.4% on a primary, opens a control group's files at each reading. To read `/proc/stat` alone would miss a container's quota.
- **Timers.** Rounding their deadlines up would lengthen the ticks that the log counts, and rounding them down would run tasks early (argued).
- **`MessageCodec.decode`, `Lookahead` and `Steward.flush`** are a steward's real work for each report. The codec's own share is 0.2%.
- **A primary's sites.** `Reachability.update` and the seals are each under 1%, and follow the number of its packets.

## What stands in the way

The tunnel and the kernel take as much as the loop, and follow packets and bytes. The compilers still take 5 to 10% of a primary's core in the peak's first minutes, and the code that they have not reached is slow. Nothing else that we found in a tick is over half a point.
