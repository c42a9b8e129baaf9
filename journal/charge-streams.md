# A payer's records and streams

A payer must replay an own ID, undo one particular charge on a `Void` that may come twice, and serve its charges to readers by cursor. A node's loop must not wait for the disk in any of these.

## The records (`OwnIds`)

A record must tell its generation. A site can also have several records of one ID, since a grant is always charged, and a replay of another site's charge is noted.

| Option | Verdict (argued) |
|---|---|
| Derive the generation from the record's second | It takes no space. But a replayed charge is older than its note, and a record that is rewritten changes its second, so both would need notes of their dates again |
| A list of charges as the value of one key | One lookup finds everything. But the list has no bound while a steward's index is stalled, and a page has 4 KiB |
| The stream's whole record | The account and the tick would more than double a record, and a `Void` brings both anyway |
| **One more word, the position** | Chosen. Further records lie under derived keys, with the latest generation first, so a lookup stops at the first one that has expired |

What has been returned of a charge is a note under a key made from its ID and position. That key follows from the `Void` alone, so the leader prefetches it with the entry's other IDs (`EntryIds`).
The note holds one figure, which only rises. A refund can raise the same figure, since the payer returns the larger of the two.

Own IDs have their own files, so that minted IDs still expire during a cut. The store forgets by seconds, and `OwnIds` keeps the first second of each generation. No answer depends on those seconds.

**What the word costs,** by itself. `StoreBenchmark` ran 40 million minted IDs, three times each in turn, on four cores of a busy machine. These are the second 20 million (**measured**).

| For each ID | Before | After |
|---|--:|--:|
| On the loop, ns | 140, 146, 166 | 181, 161, 172 |
| In the whole process, ns | 1,582, 1,677, 1,935 | 2,058, 1,746, 1,874 |
| Disk, bytes | 13.0 | 13.2 |

The loop pays about 20 ns, which is 0.2% of a core at 107,000 IDs a second. The figures for the whole process overlap. A full table takes 52 MiB instead of 44, and a site that is busy with both forms of ID has tables for each.
An own ID's position takes under 5 more bytes of disk (`ManyIdsTest`).

## The stream (`ChargeStream`)

**Finding a position.** One spool record for each log entry would need an index from positions to records, with millions of entries a day. Instead, each generation starts a new block, and every block but its last has 256 charges.
The block then follows by division. The unfinished block is part of the snapshot, at under 10 KB for each slot.

**Size.** With the account's 16-byte key, a charge would take 34 bytes. The stream stores the number of the account's row instead, which is the same on every replica, and a charge takes 21 bytes (**measured**, `ChargeStreamTest`).
IDs keep all 128 bits, because the index compares them with the IDs of asks. So an own ID takes about 40 bytes on each of its payer's nodes, against 31 with the earlier lists.

**Reading without waiting** (`SpoolCache`). A read that meets a block which is only on the disk returns a shorter batch, and starts to read eight blocks in the background. A callback for each read would have made the ledger's interface asynchronous, and readers poll anyway.
An eighth of each spill stays in memory, so that a reader which follows the end misses nothing when the tail is written out. The same cache now serves the lanes' outboxes.

| Six readers, 5 MB apart, over a backlog of 60 MB (**measured**, `SpoolReadersTest`) | Polls that came up short |
|---|--:|
| 64 blocks, least recently used | 699 |
| Blocks that a reader has passed go first, and reading ahead crosses into the next file | 132 |
| The same with 96 blocks | Under 60 |

**Not done.** A spool's files have 4 MiB, and each checkpoint links all of them. A day of 107,000 own IDs a second would be about 50,000 files (computed, and not run).
