# One flipped bit gave wrong answers that were called complete

**Who found it.** A tester, on real processes. A review found the two faults of queries.

**How it showed.** Of 474 single bits that were flipped in a Parquet file under a running archiver, 210 changed a complete statement. One bit in `archive.db` made an export give 474,712 of 999,000 units, and the backup copied it without a word.
Besides, a query that failed at its 900,000th row returned some 772,000 rows and no error, and other errors lost the line that named their cause.

**Cause.** A file was checked only before a process first read it, and never if that process had written it. SQLite has no checksums. DuckDB's driver can drop the error of a streamed result.

**Fix for the files.** Every query goes through `Scan`, which checks before it and after it. To check whole files each time would make one account's statement read a month of 37 MB files. To store a checksum for each group of rows would need a migration that reads every file.
So `FileChecks` takes those checksums in memory, from the very bytes by which it first finds a file whole. A query of some accounts then checks their groups, and all bytes that belong to no group. Results are no longer streamed.

**Fix for the tables.** `RowSums` keeps the sum of each table's rows' CRC-32Cs, by temporary triggers on the writer's connection, so no code that changes a table has to know of it. A rotten row that is changed later still leaves the sum wrong. Each command and each start compares all the sums, and runs SQLite's own check of the indexes. `Scrubber` does so while the archiver runs.
The sums are stored with the number of their commit, so a migration's commits do not pass for damage. Damage stops the archiver on purpose: it must go on from a backup, so it must acknowledge nothing more.

**What we tried.** The first triggers called Java twice for an update, with three arguments, and took most of a checkpoint's time. These are two runs each of an upsert of 320,000 rows, in nanoseconds of processor time for a row, on a busy machine:

| Way | Time |
|---|--:|
| No checksum | 2,241; 2,413 |
| Two calls of three arguments | 6,532; 7,508 |
| Rows into a temporary table, which is read in bulk | 5,375; 5,507 |
| One call of one argument | 3,686; 4,652 |

We took one call, with the old row and the new as two arguments.

**What is left.** A bit that flips in `archive.db` under a running archiver can reach a page that it serves until the next comparison. That comes after 2 s in a small archive, and after minutes in a large one.
The cure is a checksum for each page, below SQLite. We looked into the driver's native library for one. It has neither SQLite's checksum layer nor `sqlite_dbpage`, and exports no function by which Java could add a layer. A checksum in each row would miss a row that a flipped key hides, so we built none.

**Test.** `DamageTest`.
