# What the independent check found under floods, rot and upgrades

[The last check](checking-teams-and-the-vault.md) reached 4,400 calls a second, and left out four parts, damaged fragments, changes of members with teams, credits, mixed releases and two of the archive's libraries.
A tester who wrote none of the service added those as [P327 to P334](../testing/blackbox/PROMISES.md#floods-rot-and-releases), and closed the gaps in P302, P306, P308, P310, P319 and P322. [The results](../testing/blackbox/RESULTS.md) list every run.

## What the check gained

- `--upgrade-from` starts a real earlier release, with its archiver, and rolls it to this one under faults. `--upgrade` only ever met a patched copy of the same code.
- `--dry` sends a share of the ballast to 4,000 empty accounts. The verdict counts each kind of `overloaded`, which shows whether a steward's limit engaged and whether the library held calls back.
- Three scenes destroy a team after its fragments have rotted, while they are rotten, and just after a change of members.
- Summaries and usage are judged against the feeds. With a ballast, the month's invoices are made from a backup of the archive, and each must bill just what its drained account had bought.
- Seven spots cover the archive's clients in all three languages, the libraries' batches, a batch's limits, a lone primary's failure, a wrong number of parts, impatient callers and a damaged archive.

## The Java library could not read the first page of accounts

`balances(6, null)` asked for `/v1/accounts?below=6&`, which the archiver refuses as `invalid`. Its own test passed a bound only together with a cursor. `spot customers_pages_in_every_library` found it, and `5b198d16` mended it.

## A flood breaks promise 5 in a cut's second second

Run 802 sent 20,000 redemptions a second to empty accounts, beside 5,000 others, and made eight cuts. `fra` was the steward and had one node. The stewards' limit turned 288,552 attempts away, and the library held 80,376 until their time was up.
This table has a third of the accounts, in the first cut that left every site alone, and leaves out forwarded IDs.

| Site | Time in the cut | Attempts | `cut_off` | `unavailable` | `steward_busy` | Over 200 ms | Slowest, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| `fra` | 0.15 to 1 s | 5,753 | 0 | 4,983 | 76 | 619 | 457 |
| `fra` | 1 to 2 s | 8,401 | 3,989 | 1,148 | **2,717** | 2,530 | 369 |
| `fra` | After 2 s | 2,603 | 2,201 | 0 | 0 | 0 | 26 |
| `iad` | 0.15 to 1 s | 5,701 | 674 | 4,375 | 10 | 646 | 272 |
| `iad` | 1 to 2 s | 5,848 | 5,340 | 0 | 0 | 1,433 | 244 |
| `iad` | After 2 s | 2,201 | 1,857 | 0 | 0 | 0 | 14 |

A site that is cut off from its steward drops its limit, as the guarantees say. The steward's own site, and any that still reaches it, keeps the limit. In all eight cuts `fra` turned 8 to 46% of the second second's attempts away, and in two it went on beyond that second.

We guessed at credits, since a library that holds calls back cannot know of a cut. But the calls that it held to their end came in only the first cut, when the nodes were cold and the cores full. The simulator points at the retries instead:

| At a steward that is cut off, with as many new calls as it can decide | Late among the second second's 15,000 |
|---|--:|
| No flood before, and no retries | 0 |
| A flood has filled the limit, and no retries | 0 |
| No flood, and each call of the first 700 ms is retried twice | 60, by up to 6 ms |
| Both, which is `FloodInACutTest` | 210, which are `unavailable` |

Each row is one run. The first second's `unavailable` answers all come back, and so triple the load just as the parked calls are refused. The simulator shows that far more faintly than real processes do, and never as `steward_busy`, so a cure must be checked with `--dry` too.

## The manual, read against the old one

The shortened contract lost no promise. Four sentences that this check tests had gone from the other pages: that a steward which is cut off has no limit, that a stand-in stays ready, that a node refuses another number of parts, and that an event has its ID exactly as it was sent.
