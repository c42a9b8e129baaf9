# The duplicate index's files

**Decision.** An index is a small log-structured merge tree beside the store, on the store's own pages, filters, merges and searches. It has no write-ahead log, is in no checkpoint, and empties itself if it is damaged.

## The problem
At the peak the busiest slot gets about 94,000 records a second, which is 9 billion over the 18 generations that are kept. The [store](a-day-of-ids.md) could not hold them as it was. It keeps one charge for each key, has no account or tick,
merges by the ledger's clock, and discards its working files at each start. An index needs every record of a key, gets old generations at any time, and must keep its files and cursors without the log.

## Choices
These are argued. `Page`, `SortedFile`, `RunWriter`, `LoserTree` and `Search` became generic, so that only the coding of a row and the choice of merges exist twice.

| Question | Chosen | Rejected |
|---|---|---|
| Durability | A run and a manifest each second. The payer's stream is the write-ahead log, so a crash costs a second of fetching | A log of its own would save one of about six rewrites, but needs a second format and its replay. Writing only full tables would leave a quiet slot's third copy in memory for hours |
| Merges | By size, eight at a time, within one generation. An ended generation becomes one file, and expires unread | Time windows assume that records come in order, and a rebuild brings a day in any order |
| The newest records | Flat arrays, hashed by the ID's lowest bits and sorted when written | Objects would live for one second, which is long enough to be copied by the collector. The store's table hashes by the highest bits, which a page of recovered records shares, so inserts would take quadratic time |
| The order of recovery | One generation after another | All generations by key would give the receiver 18 runs for each commit, each over a narrow range of keys, where filters match everything |
| Filters | In the store's one budget, and only once the index has been searched | The two readers that only store would take memory for nothing |
| The account, 16 bytes | A page remembers 32 accounts, so a busy one costs 6 bits | A dictionary would save about 13 bytes of 39 for the others, but is more state that must survive crashes |
| Damage | The index deletes its files and fetches again. The store's patrol reads them too | Stopping the node would spend a voter on data that can be fetched. Fetching only the damaged run's records would need cursors with holes |

## Measurements
One replica ran on a real loop and disk, with a heap of 3 GB, on four cores of a shared machine whose load average was between 20 and 50. Each figure is from one run of 16 to 30 s, without the first 8 s.
Batches had 2,000 records, and 0.2% were duplicates. Processor time is the whole process's, including the making of the records and the compiler. The files were in the page cache.

| Load | Records a second | Processor time for each | Of that, on the loop | Disk for each |
|---|--:|--:|--:|--:|
| Comparing, 63% on one account, beside 60,000 asks a second with 12,000 open | 95,000, as offered | 4.7 µs | 2.1 µs | 28.6 bytes |
| Comparing, 30% on one account | 300,000, as offered | 2.9 µs | 0.58 µs | 34.3 bytes |
| Comparing, no busy account | 667,000, the most it took | 3.4 µs | 0.57 µs | 38.7 bytes |
| Only storing, 63% on one account | 1,148,000, the most it took | 1.6 µs | 0.19 µs | 29.2 bytes |

In the first run an entry's asks were covered by a report after 0.36 ms at the median, 3.0 ms at p99 and 11 ms at worst.

The estimate beforehand was about 1 µs for each compared record, which was three times too low. In a profile of the second run, filter probes had 36% of the Java samples, and reading the table's rows in sorted order had 9%.
Each lookup probes every run, so fewer runs would help most. That has not been tried, and nothing larger than 17 million records has been run.

`./escrow bench workloads/peak.json --nodes 1 --tls --scale 0.02` ran once at `2a9472e6`, on the same four cores. Nothing was overspent, lost, charged twice or wrongly refused, and the load had 97 violations among 1,062,900 requests.
The run failed in its closing audit, ending with 110,580 late answers and 9,713 unsettled. The audit takes 10,000 accounts a second at any scale, so it probably overloaded the four cores, but no earlier build was run for comparison. With `--nodes 3` the 36 nodes did not become ready in time.

## What a day takes
These come from `escrow size`, at 40 bytes a record. A node holds all ranges of its slots, so they do not fall as a site grows until ranges are spread over more nodes.

| The site's own IDs, and those it stewards and copies, a second at the peak | Average load | Disk for the indexes | Least memory that is enough |
|---|--:|--:|--:|
| 32,000, 34,000 and 68,000 | 53% | 235 GB | 8 GiB |
| 80,000, 94,000 and 68,000 | 53% | 368 GB | 16 GiB |
| The same | 100% | 700 GB | 24 GiB |

## Limits
- A record is only in memory for about a second. A reader whose three replicas all crash in that second fetches it again, unless its payer has been destroyed meanwhile.
- Unlike the store's tables, the index's have no checksums against bits that flip in memory.
- A new steward of the busiest slot scans up to a generation, or 500 million records. At the [measured rate](duplicate-index.md#restarts-and-new-stewards) that is 150 s, before the probes of older generations.
