# One budget for the archiver's memory

**The problem.** Testers ran the archiver at a million accounts and more, on four processors. A month could not be invoiced, a busy day was never merged, and after one site's outage the archiver ended at every start, all with `Out of Memory Error (2.0 GiB/2.0 GiB used)`. Where it did run, it took up to 5,079 MiB of the 4 GiB that the manual allows.
[The bug's entry](bug-archive-queries-run-out-of-memory.md) has the cause. This one has the design.

**Ranges.** Every file is sorted by account, and its footer says at which account each group of 16,384 rows ends. `AccountRanges` merges those ends, and cuts after each million rows. Invoices, merges, sweeps, the start, the export and the list of accounts all go range by range, so a query's memory depends on neither the accounts nor the events.
We did not build two other ways. The catalogue's spans say nothing for a run of one file or for a day's totals, which cover all accounts. Spilling alone would have left results of any size, and those lie outside DuckDB's limit.

**The budget.**

| Part | MiB |
|---|--:|
| The heap, of which a third is young | 2,048 |
| DuckDB for new events | 512 |
| DuckDB for readers and merges | 768 |
| SQLite's cache | 128 |
| Left for the JVM, results and the allocator | 640 |

The old generation is as large as before, and the young one half as large. New events have an engine of their own, since a merge that filled a shared one could fail a write, which ends the archiver. Each engine has at most four threads and runs at most four queries at once, whatever the machine. What still exceeds a limit spills to disk.
The launcher also gives the C library two arenas, since memory that is freed in one is of no use to another. We did not measure that by itself.

**What still grows.** The writer keeps a tally for each account that has had an event since the last checkpoint, up to 3 million of them. A sweep lists the accounts that have expiring purchases.

**Measured.** `testing/tools/archive-memory` ran once, with 2 million accounts of 64 characters on each of 31 days, and 76 million events. Every answer was right. Builds and other tests shared its four cores, so the times are high and uneven, and the 32 processors were only what the JVM was told.

| Seconds, as on so many processors | 2 | 4 | 32 |
|---|--:|--:|--:|
| An export, with 16 million events unswept | 144 | 100 | 131 |
| The invoices, with that day unmerged | 59 | 44 | 93 |
| A start | 24 | 16 | 27 |
| A check of the tables | 6.6 | 2.2 | 3.0 |
| A search of all balances | 23 | 15 | 28 |
| That day's sweep beside its merge | 122 | 57 | 93 |
| The invoices | 27 | 26 | 66 |
| The most resident memory, MiB | 2,544 | 2,776 | 2,743 |

Storing and merging the month took at most 3,150 MiB.
