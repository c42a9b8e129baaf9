# Comparing IDs outside the log

**Decision.** A replica of the duplicate index looks each record and each ask up once, as it arrives, and lets those lookups finish in any order. It reports the watermarks from before its oldest
unfinished lookup. Whatever it had stored before it began to compare is covered by one sorted scan. [Its files](duplicate-index-files.md) have their own entry.

## The problem
The executable model compares in one atomic step, keeps any number of matches, and goes through every open ask for every report. A node can do none of these. Its lookups read a disk, its memory is bounded,
and an empty account at 60,000 requests a second has about 12,000 asks open. The watermarks must stay true all the same, since `insufficient` rests on them: whatever they cover must have been matched in the log.
The options below are argued, unless a figure is called measured.

## Lookups that finish later
| Option | Verdict |
|---|---|
| One lookup at a time | An entry's asks could not start their reads until a batch of records had finished its own |
| Store first, then look up | Every record would find itself, which costs an object or a page read each |
| A watermark for each payer, raised when its lookup ends | It needs more rules for the asks, for recovered pages and for a stand-in reader's batches, which have no cursor to hold back |
| **Look up, then store, and note the whole vector before each lookup** | Chosen. The second record of a pair finds the first, so every prefix of the arrivals is closed under matching |

## Asks
A new ask is looked up once, and each new record is tested against a hash map of the watched asks. The ledger does not announce that an ask has closed, since that would need a feed with a cursor for each replica.
Instead the map is rebuilt when it holds twice as many asks as are open. With 12,000 open and 60 new in each entry, the index reads an ask fewer than two times on average (`DuplicateIndexTest`). A pass for each entry would read it 200 times.

## Too many matches
The model drops a match only when the logged watermarks cover it. A new steward's scan goes by key, so it has no watermarks until it ends, and would have to hold every duplicate of the unsettled generations and send them in one entry.
At 0.2% of 500 million records that is a million matches.

So a report has at most 256 matches of each kind. If more are waiting, it names no range and carries no watermarks. A replica also drops a match once it has seen that match in its own ledger, and takes no more records while it has over 256.
It learns this from the ledger and not from the entry, because a stopped ledger ignores an entry's contents. The log takes a report's matches even if its watermarks are stale.
The price is that a match can be logged by each replica, and again after its void is complete. Voids are idempotent, so the ceiling is then too high for one more round trip.

## When watermarks replace the logged ones
The model replaces them unless one would fall. It runs one replica at a time at the end of a game, whereas here three report all the time, so the ledger ignores two more kinds of report. That is safe, since any report may be lost.
- Watermarks that advance nothing are ignored. Two replicas that differed only in a fenced payer's cursor would otherwise replace each other's for ever.
- Unrecovered watermarks do not replace ones that are recovered under the present configuration. Otherwise one replica's restart would stop own IDs' refusals until it had asked every member again.

## Restarts and new stewards
| Option | Verdict |
|---|---|
| Fetch again from the logged watermarks | It does not serve a new steward, whose watermarks are at the start, or a fenced payer's records |
| Look up each stored record | Each finds itself, so 500 million records cost as many page reads |
| **Merge the runs that may matter, and probe the others' filters in key order** | Chosen. One procedure serves both cases. It measured 5.0 s for 16.9 million records, in a fresh process with the files in the page cache |

A needed match has a record beyond the logged watermarks, and also a record of an unsettled generation, so a scan of either set finds it. Their intersection looked sufficient at first and is not: the uncovered record can be the settled one, at a new steward that lagged behind one payer.

## Recovery
The model copies all of a fenced payer's records from every replica at every member. That is six or more copies of up to a day's stream, for each replica. Here a request names the asker's cursors, and a finished source's cursors become the asker's.
A reader that was up to date therefore receives only the last moments. Pages are addressed by key, so a source keeps no state, and its merges disturb nothing.

The first idea was to adopt the cursors of a source's first page. A source that loses its disk midway then hides records that the next source has. The asker adopts the lowest cursors of any page.

## Checks
`IndexGameTest` plays 3,000 games of three replicas, with reordered reads, crashes, lost disks, a fence, and reports and pages that are lost, repeated and reordered. After each logged report it checks every covered pair and ask.
The code passed at its first run, so 13 faults were planted, one at a time, to see whether the tests could fail. All were caught: 12 by the games, the latest at seed 666, and the first page's cursors only by `DuplicateIndexTest`.
