# The archive is one SQLite file

Status: current. Its rate has not been shown to reach the target, and the rival stores have not been timed.

An archive must keep up with a site's share of the peak, 107,000 events a second. It must also give one account's statement quickly, and let a billing team query it with stock tools while it runs.

## The store

The choice rests on these arguments. [`Stores.java`](archive-stores/Stores.java) is written to time all three on the peak's mix of accounts and IDs, but only its `chained` mode has been run.

| Store | For | Against |
|---|---|---|
| DuckDB, rolled into Parquet files | It should be several times smaller, and faster to fill and to scan | Its jar has 85 MB, against 12. A writer locks its file, so other tools and `export` would miss the newest events. A statement opens thousands of files a day |
| SQLite with an index by account | It is the simplest | Each event is a random write into an index that soon outgrows memory |
| **SQLite with chains** | Rows are only appended. Cursors, lots and alerts commit with the events | An event takes 126 bytes |

Each row points to its account's previous event of the same minute. Only the heads of those chains are indexed, by minute and then account, so the part that changes stays small however long the archive grows.

## The rate

On one core of a busy machine, with pages of 10,000 events and no network, two runs stored **88,000 and 84,000 events a second, which misses the target.** Each event took 11.5 and 13.3 µs, and 360 and 332 bytes were written for it.
In the second run's profile, finding and updating the heads was about 45% of the samples, inserting the rows about 35%, and the commit 5%.

So pages now gather while the writer works, up to 400,000 events, and each batch is sorted by account. That should about halve the heads, and it lets the next pages be fetched meanwhile. **The rate since that change has not been measured.**

## A statement's opening balance

The first version asked the view `balances` for one account. SQLite did not push that condition into the view, so each statement added up every account: 320 ms at 812,000 events, and 60 callers starved each other.
It now reads the account's total and scans only the events since, which are at most ten batches.

## Tokens

The archiver tries each reader's token on a read at a node, so it needs no keys. That costs a connection for each request, and fails while no site answers. `--token-keys` avoids both, but that file may hold secrets that sign tokens.

## Adjustments

An adjustment is exact only if the balance and the archive describe the same moment. The archiver reads the balance, catches up with every site, and accepts the pair only if the account had no event meanwhile.
An account that is never idle is therefore never adjusted. A balance that stated each site's `seq` would cure that.
