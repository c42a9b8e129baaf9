# Where request IDs are kept

**Superseded** by [a day of IDs](a-day-of-ids.md), which replaced the filters, pages and merges described here. The table in memory still stands.

**Problem.** Every node looks up every request's key, nearly always misses, and then puts it. A site
at 33,000 a second keeps 3 billion keys a day. We wanted a miss and a put in under 300 ns, with 200
million kept on a 4 GiB node. **That goal is missed:** it is about 250 to 410 ns with hints.

## Measured

`StoreBenchmark` (in `server`'s tests): the real loop and disk, a 2.4 GiB heap, G1, unpaced. Single
runs on a shared 32-core machine, whose load went from 8 to over 90 meanwhile; the later RocksDB
lines had the worst of it. Files stayed in the page cache. Times are ns per miss and put, over the 20
million up to that size. CPU is the whole process's, and swings with the merges in that window.

| | Loop, 20 M | CPU, 20 M | Loop, 200 M | CPU, 200 M | Worst batch of 500 | Peak RSS |
|---|---|---|---|---|---|---|
| RocksDB 11.8, universal, 64 MiB tables | 6,668 | 8,531 | 8,027 (5,835 at 100 M) | 10,602 | 40 ms | 1.4 GB |
| The same, 16 MiB / 256 MiB tables | 5,861 / 6,698 | 8,807 / 7,311 | | | 13 ms | |
| The same, levelled | 5,757 | 7,332 | | | 7 ms | |
| The same, hashed table (stopped early) | 4,295 | 8,330 | 6,673 at 80 M | 16,367 | 4,220 ms | |
| Ours: merged four at a time, a filter each | 502 | 984 | 1,145 | 1,899 | 31 ms | 2.1 GB |
| **Ours: young runs under one cover** | 374 | 691 | 504 | 596 | 26 ms | 2.3 GB |
| **The same, with `Shelf.expect`** | 335 | 666 | 413 | 526 | 30 ms | 2.2 GB |

RocksDB had no write-ahead log or compression, 24-bit filters in memory, a filter on its memory table
and batched writes, and was spared forgetting. That program is in the commit "store: a benchmark,
with RocksDB to compare against". It is over ten times slower, and could not run in the simulator.

Our RSS is mostly heap that the collector had no reason to give back. Pinned to one core, with its
merges, the store took 560 to 1,070 ns in all. With the machine overloaded, the worst batch reached
206 ms in a run's first seconds and 37 ms later; we did not find out why the start is worse. At 200
million, finding an old ID took 8 to 11 µs, a restore 1.1 s, and the files 4.3 GB.

## What we learnt

- **Cache lines are the cost.** One random load from 600 MB takes 300 ns on this machine, and each
  overlapped one about 40 more. Tiered merging left about eight filters to probe and wrote each
  charge four times. Now a put also sets bits in a *cover* over the young runs, in the line that its
  lookup has just loaded, and those runs are merged once, up to 64 or so at a time.
- Hints for 25 keys at a time save about 90 ns with covers. They saved nothing before.
- Wrong guesses, none of which made a clear difference: one array for a filter instead of chunks, a
  table small enough for the L2 cache, touching all of a key's lines before testing any. Huge pages
  gave up to a tenth in some runs and nothing in others, with stalls of 120 to 190 ms early on.
- Argued only: one index of fingerprints and run numbers would need a single line, but twice the
  memory, and a rebuild from every key at each restart.

## Sizing

A charge takes about 22 bytes of disk and 3 of heap. Filters may have a third of the heap, so

    heap ≥ 9 bytes × charges a second × seconds retained

That is 270 million charges on a 4 GiB node, and a heap of 26 GB for a day at 33,000 a second. A
caller's own ID is two charges at its account's steward. Covers and a merge can add 0.6 of the
filters' budget for a while, tables 90 MB, and fences 1% of the filters' full size.

Past the budget nothing is dropped. The largest filter is folded in half, with a warning, and a
filter's false matches go from 0.009% to 0.4%, then 9% (measured). Each is a read on the loop. At 400
million on the 4 GiB node's heap a miss and put took 1,029 ns from the page cache, on an overloaded
machine. From a cold disk at 100 µs a read we reckon 2 to 3 µs; at four times the budget a node is
bound by its disk. Tables wait in memory while the disk is full or slow. Only the log, which then
pauses or slows too, bounds them (argued).
