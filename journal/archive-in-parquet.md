# The archive keeps its events in Parquet files

Status: current. [Later work](archive-rate.md) has replaced its figures for the rate and for reading.

## The problem

[One SQLite file](archive.md) took 86,000 events a second at 143 bytes each, against a peak of 400,000. A statement walked a minute's whole chain for each page, and an expiry replayed every event since the purchase. So one minute of a large account's burst delayed another account's expiry by 11 to 17 minutes.

## The design

SQLite keeps what is small and changes: cursors, lots, alerts, balances and a catalogue of files. Each commit writes one Parquet file, syncs it, and then commits the catalogue together with the cursors. So a kill loses at most a file that nobody has counted.

A *run* is some of one day's events, sorted by account and time. Runs of a like size are merged 32 at a time, and a day that is over becomes one run with a file of totals. A merge writes a million events at a time, by ranges of accounts, and by times within a busier account. At the peak an event is rewritten three times.

| Choice | The other way, and why it lost (argued) |
|---|---|
| One file for all feeds in each commit | A file for each feed makes a statement open 12 times as many, and more in a divided cluster |
| A file even for one event, which costs about 5 ms | A tail of recent events in SQLite or a log needs a second format and a second way to answer every query |
| IDs and references as text | Packed into 28 bytes they gave 31.6 bytes an event against 34.2, but other engines would have to unpack them |
| A replaced file goes once SQLite has copied its log past that commit | A grace period fails a long export, or keeps 40 GB at the peak. File locks are dropped when any descriptor of the process closes |
| A checksum of each whole file in the catalogue | DuckDB writes none, and an ID or a number with a flipped bit can decode without an error |
| A reader migrates a temporary copy of an old archive | A second reader of the old tables would have kept all of the old queries |

## Lots

A lot's replay depends on news that comes late: wrong clocks, lost debits, restored purchases, and captures of old holds. To make its state final as events arrive would have changed what those mean.

So a checkpoint is only a cache of the same replay. It has a digest of its other inputs, cut down to those that it has met. It is dropped if an event arrives from before its time, or an adjustment for lost debits. The account is then replayed from its oldest lot, as before. A sweep moves the checkpoints on every few seconds, from the files, so a long cut costs no memory.

`LotCheckpointsTest` compares this with a whole replay on 2,000 random histories, with a kill in every step. The two share the rules in `LotReplay`, which have not changed.
Its first version passed with the drop for lost debits taken out. Nearly every batch had a late event, which dropped the checkpoints of all the batch's accounts, so few lived long enough to be wrong. Late events now come in a batch of their own. The test also fails without the drop for late events, the guard against a racing sweep, or the clocks in the digest.

## Reading

One run had 30 merged days of 150,000 events each, for 20,000 accounts, and then a minute with 3.6 million events of one account that has a lot. It called the routes without HTTP, on three cores that other work shared.

| Task | Time | Target |
|---|---|---|
| An ordinary account's statement for the month | 134 to 168 ms in five reads, and 653 ms for the first | 100 ms |
| Its usage by day | 166 to 235 ms | |
| The busy account's first page | 44 to 63 ms | 1 s |
| Its lots and an idle account's, when the burst had been swept; when none of it had | 38 ms; 4.8 s | An expiry within 10 s, which was not timed on a cluster |
| Summaries on one thread | 530 and 710 a second | 10,000 |
| The month's invoices | 0.4 s | A minute for 2 million accounts |

## Faults

Two sites took 632,586 events at up to 8,000 a second, while the archiver was killed ten times and its disk was filled twice, and two backups were made. A last backup had exactly that many events and no gap, and its export equalled the cluster's for all 20,000 accounts. That was one run.

## The rate

`testing/tools/archive-rate` decodes twelve feeds' pages with the peak's mix of accounts and IDs. Accounts with 60% of the events have a lot. It leaves out gRPC, TLS and the nodes. Each row is one run with the flight recorder on, on three cores of a machine whose load was 60 to 90 on 32. The time includes one round of merges, where a day at the peak has three.

| Version | Events | Events a second | Processor µs for each | Bytes for each |
|---|--:|--:|--:|--:|
| The writer sorts the events and feeds DuckDB's appender. Replays read whole rows | 15 million | 79,000 | 18.9 | 35.2 |
| Copiers turn pages into lines, DuckDB parses and sorts them, and replays read no strings | 15 million | 138,000 | 11.7 | 36.5 |
| The same on three cores of its own, with the parallel collector | 20 million | 194,000 | 12.7 | 36.6 |
| Sweeps query 20,000 accounts at a time in place of 2,000, and the sums in memory change in place. These two were not timed apart | 20 million | **225,000** | 11.3 | 36.5 |

On six cores, without the recorder, the last version stored 264,000 a second against a target of 800,000. Its one writer waits for DuckDB, and the last merges and sweep took 19 s of the 76.

So **the target of 400,000 is missed.** In the table's last run, of 89 s, the writer waited about 22 s for DuckDB, the collector took about 15 s, merges 8 s and the sweeps' queries 10 s. About 100 MB outlive each young collection: the pages being decoded, the waiting lines and each page's sums. To write the lines straight to their scratch file, and to number the accounts, should save most of that. Neither was tried.

After that run, a statement's first page took 38 to 47 ms, even for the account with 3 million events, and that account's lots 3 ms. Invoices for about a million accounts took 2.6 s from unmerged events, and an export 9 s.

**The wrong guess** was that the appender is the fast way in. These are the processor µs for each event, on one thread, in three runs.

| Step | µs |
|---|---|
| The appender, with five strings a row | 2.0 to 2.3 |
| Making lines, and DuckDB parsing them | 0.5 to 0.6, and 0.7 to 1.2 |
| Sorting and writing Parquet | 1.3 to 1.4 |
| Merging | 1.1 to 1.2 |
| Reading rows with five strings through JDBC | 4.2 to 6.3 |
| Reading them in order, with the strings as nulls | 0.5 |

The first version also kept 400,000 events as objects until their commit, and the writer missed the cache at each of its passes over them.

## Deleting old events

`--keep-events` drops an old run's files from the catalogue, and keeps its row and its totals. A balance is then always found backwards from the present.

The hard part is a lot, whose whole replay starts at its purchase. Three ways were argued:

| Way | Why it lost or won |
|---|---|
| Delete no day since the oldest open lot | One purchase that lasts for years would turn the option off |
| Make the lots final at the first day that is kept | That drops their checkpoints, so each day would replay all the kept days |
| **Make them final at the present,** as an expiry does with all of an account's lots | It goes on from the checkpoint, and happens once in each keeping period. It needs all sites in reach |

A capture can still reach back to its hold. The deleted days' balance then counts as having come at their end, which can only make an expiry take less. `PrunerTest` has that case.

## A second engine

Spark 4.1.2 read two backups' `events` folders in place, with `day` as a partition and the query below. Its invoices equalled those of `escrow invoices` byte for byte. One backup was of a real cluster's 3.8 million events for 100,002 accounts, and the other of a made month with 12 million events for 2 million. They had purchases, redemptions and withdrawals, but no refund or duplicate. Spark has not read the totals.

```sql
SELECT account,
  sum(CASE WHEN type = 'redemption' THEN units WHEN type = 'duplicate' AND NOT undoes_withdrawal THEN -units ELSE 0 END)
    - sum(if(type = 'refund', units, 0) - refunded) AS billed
FROM parquet.`backup/events` WHERE day BETWEEN '2027-01-01' AND '2027-01-31' GROUP BY account;
```

## What is left

- Many purchases with one expiry time are [still late](archive-rate.md#reading), since each takes several calls to the cluster.
- A day's merge checks and counts all of its files in one step, which holds up the small merges, and a kill makes it begin again. At the peak that is 1.3 TB. No day of that size was tried.
- There is no bucket.
