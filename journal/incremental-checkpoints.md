# Checkpoints that hold only the changed rows

Status: current.

**Decision.** A checkpoint adds one file to a *chain*: a full snapshot of the ledger, and then incremental ones that hold the rows changed since the one before. A new chain begins once the old one is half as large again as a full snapshot.

## The problem
A node wrote all of its rows after every 32 to 48 MiB of log. At the peak that was 145 MB or more for each checkpoint, 432 to 472 bytes for each call, and 6.9 GB while 2 million accounts were opened.
We counted the pages that each kind of file dirtied between syncs, and timed the loop, with [a throwaway patch](background-writes.md#how-it-was-measured).

## Options
| Option | What it writes | Verdict |
|---|---|---|
| Rarer checkpoints | A full snapshot, a fifth as often | A restart would replay five times as much log |
| Only the chunks of 1,024 rows that changed, with copy-on-write | 1,127 MB in all, as against 1,137 for full snapshots | Accounts lie in the order of their opening, so the active ones are in nearly every chunk. Copying on write would also allocate that much on the loop, within a fraction of a second |
| **Only the rows that changed** | 145 MB in all | One bit for each row, and one format for full and incremental snapshots |
| The same, with a rolling share of unchanged chunks in each file | About the same on average, without the rare full one | Argued, not built. Each chunk would need an age, and the write budget already spreads a full snapshot out |
| The same, compacted by merging the files off the loop | The same | Argued, not built. It reads the whole chain, and needs a second piece of code that knows the format. It would also copy rot, which a snapshot from memory replaces |

Those totals are from one site of three nodes with 2 million accounts, over 85 s. The second option was not built, but sized by adding up the chunks that the third one touched.
With only 270,000 accounts on 12 sites the gap is smaller: 4.7 to 4.9 GB of chunks, against 1.6 to 1.7 GB of rows.

## How it works
- `Table` sets a bit when a row is added or changed. A `TableSnapshot` takes the bits, and until it has written a row, the row's first change sets its old bytes aside.
- A `ChunkPatch` has some rows of one chunk in that chunk's present layout. If a column has widened since, the loader widens the rows that it has. Writing the whole chunk instead would be simpler, but the first redemptions after an opening widen every chunk several times.
- A table that a component has replaced, as `Notes` does, is written in full. All state outside the tables is small, and is in every snapshot.
- Each snapshot states its place in the chain, so a missing one is damage. The store reads every byte of the chain at a restore, as it did the single file.
- The log asks for a full snapshot in three cases: when a peer or a read has reported damage, twice a day against rot, and whenever the disk is short of space. So a full disk has no more to hold than before.
- Replicas begin their chains at different times. The digests cover rows and never files, and a full snapshot's bytes still depend only on the ledger.
- The loop copies at most 2,048 rows in a task. Checksums and writing are done off it.

## What it gains by itself
These are four sites of `peak.json` with three nodes each, on 16 cores of a quiet 32-core machine. Each range is of three runs, taken in turns. The other changes of [background writes](background-writes.md) were in the same build, and touch none of these figures.

| | Before | After |
|---|--:|--:|
| Snapshots' bytes for each call | 432 to 472 | 27 to 30 |
| Snapshots in the opening, GB | 6.9 | 1.7 |
| The loop's time on rows, ms for each checkpoint | 93 to 96 | 16 to 17 |
| The loop's one long pause, mean and worst ms | 5.3 to 7.1; 15 | 5.8 to 6.3; 14 |

A node saved only two or three checkpoints in those 66 s. A chain ends after about nine, so over a long run the snapshots take about three times as many bytes, or 90 for each call.

## Restarts
A fresh JVM restored 4 million rows through the store, from the page cache, on four cores. Each line has four runs.

| The checkpoint | MB | Seconds |
|---|--:|--:|
| One full snapshot, as before | 146 | 0.97 to 1.08 |
| Halfway through a chain | 184 | 1.32 to 1.55 |
| The longest chain | 226 | 1.44 to 1.57 |

So loading takes up to half a second longer. The halfway chain costs nearly as much, probably because its first increment widens a column in every chunk. Two changes pay for that, and both are argued from other measurements.
The log between checkpoints is 28 to 42 MiB in place of 32 to 48, which saves up to 0.55 s of replay. And a checkpoint of over 256 MiB has its snapshots read once in place of twice, which saves about 0.2 s.
**A much larger ledger does restart more slowly than before,** by up to half of its loading time, since the saving in replay does not grow with it.

Real nodes were also killed under load on four crowded cores. They restored in 1.9 to 4.2 s with chains, and in 1.8 to 3.2 s without, which is too noisy to tell apart.

## What is left
The long pause is the saving of some 45 components' messages. That code runs a few times a minute, so it is never compiled: no component takes over 0.7 ms on average, and the store's part is 1 ms.
Without the JVM's training cache the pause is 24 to 35 ms, and the first one of a process up to 700 ms, which is class loading. In an opening it reaches 160 ms on a crowded machine, since `Settling` and `Purchases` then hold a megabyte each. Those two belong in tables.

**A wrong guess.** We expected the snapshots to be most of the writes, as they were before the ledger was rebuilt. They were 30%, and the duplicate index wrote more.
