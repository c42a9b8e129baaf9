# Keeping books from cumulative totals

**Problem.** Up to `d183e898` a steward's ceiling was a running sum. A `Report` carried a change, and each own ID lowered the ceiling when its `Charged` arrived in the other lane.
Nothing could be said twice, so a new steward needed a census with markers to rebuild a book, and a duplicate's return depended on what a lost steward had read.

**Chosen** (`Totals`, `Holdings`, `Book`). A report states all that its site has ever sold, spent and taken back, with the position of its last own-ID charge and its net transfers.
It can be repeated, so restating after a fence is an ordinary report. `Report` alone now does the work of `Sold`, `Tally`, `Gifted` and `Holding`, and `Charged` and `Taken` have left the lanes.
The remainder, the ceiling and the write-off are computed from the totals when they are needed. None is stored, so none can drift from the others.

## What a site holds

Placement, recalls and `cut_off` need to know what each site holds. This figure, `out`, looks like a hint, but pledges make it a matter of safety.
A holder that has nothing pledges the loans that are on their way to it, and the steward takes back whatever is still out. If `out` were too high, that would make rights.

So each end counts the pool's loans separately. The holder reports its net transfers from everywhere else, and the steward adds its own count of what it has lent.
A grant is a plain transfer, but it is kept out of `out` until its receiver reports it, because no pledge takes a grant back. This was found by reading, before any test ran.

| Where net transfers are kept | Cost (argued) |
|---|---|
| A column for each peer in every holding | About 25 more bytes in each of 2 million rows at every site, nearly all zeros |
| **One column for the present steward's loans, and side tables for gifts, grants and earlier stewards** | Nothing for most accounts. After a steward's fence, a row for each of its accounts that had a loan |

## Which spending is checked

Only spending that the duplicate index has compared may count against a request. A busy account's latest totals are never checked, so the book keeps one older total waiting.

| Option | Cost (argued) |
|---|---|
| Three more columns for each site in every book | About 140 bytes a book at 12 sites, for figures that matter for a fraction of a second |
| A map of Java objects | Behind a backlog, up to 4.8 million entries in the snapshot's first block |
| **Two packed tables, of which the older is dropped whole** (`CheckedSpending`) | A row for each account and site that has reported lately |

A missing row means that none of the site's spending counts until its latest position is checked. That can only raise the ceiling, so dropping rows is always safe.
The price is that `unchecked` is an upper bound. It includes minted and already compared spending that was first reported together with an unchecked charge.

## What it costs

Measured with `Ledger.imageBytes`: 12 ledgers, one steward, and 8,192 accounts of a million units, on each of which every site has spent 1,000 under an own ID.

| Bytes of rows for each account | `d183e898` | Now |
|---|--:|--:|
| At its steward | 209 | 261 |
| At the next site in line | 112 | 91 |
| At another site | 65 | 91 |

Measured with `./escrow simulate workloads/NAME.json --scale C --nodes 1`, one run each, on the whole new ledger. The bytes therefore include its streams and barriers, and the share of the longer reports was not measured.

| Workload and scale | `wan_wait_share` | `transfers_per_1000` | `wan_bytes_per_request` |
|---|--:|--:|--:|
| `peak`, 0.01 | 0.00089 to 0.00092 | 19.8 to 19.7 | 205 to 234 |
| `hot-drain`, 0.03 | 0.136 to 0.148 | 7.0 to 5.4 | 353 to 434 |
| `churn`, 0.01 | 0.064 to 0.064 | 838 to 838 | 1,248 to 1,620 |
| `shapes/bursts`, 0.2 | 0.104 to 0.107 | 133 to 137 | 302 to 321 |
| `shapes/swing`, 0.2 | 0.0027 to 0.0027 | 38.4 to 38.2 | 163 to 185 |
| `shapes/uneven`, 0.2 | 0.0126 to 0.0126 | 503 to 502 | 390 to 454 |

No run had a wrong answer. `churn` had two late answers in 181,799 requests, and one on a later commit, against none before. Neither those nor the rise for `hot-drain` has been traced.

## What went wrong

- **Restated reports started placement.** A new steward moved the rights of an idle account while its book still lacked other sites' figures: in `ReadsTest`, holdings of 225 and 225 were read as 75 and 300.
  Placement now leaves a book alone while sites restate, unless the account has had demand or a purchase at that steward.
- **Totals can outlive their records.** They take the urgent lane, and the records take the stream. If a site is lost between the two, a duplicate among those charges counts as spent, where it used to be written off.
  `BooksInAnyOrderTest` found this at its third seed. [A recount](recounting-a-lost-site.md) has since cured it.
