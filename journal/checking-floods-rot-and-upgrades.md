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

## A request for a fresh duplicate's units is late

With no fault and quiet cores, run 815 had 72 late answers among 842,625 calls. All 67 slow ones were yeses of one story, which was played about 170 times: every site charges one own ID, and the next request needs the units of the extra charges.
They took 504 to 649 ms among `iad`, `fra` and `sin`. `FreshDuplicatesTest` shows the same in the simulator, at 525 ms. We have not traced which of the steps takes the time. No call of the ballast was slow.

## Rot is found slowly, and our scene lost a part

A node checks five pieces of its fragments a second, however small they are. In run 803, 660 damaged files were gone in 15 s, though new checkpoints had replaced most. In run 813, 100 of 1,518 were still there after 60 s, and the nodes went on finding them for over three minutes.

The scene reported that and gave up, but left the damage. The next one destroyed a team of ten, and six of the 14 survivors then had one and the same file damaged, which 11 were needed to rebuild. So 16 of 24 nodes had lost it, which is beyond the contract's half.
The part never served again, and an alarm said so. The audit could not end, so that run has no verdict. The scene now replaces the disks whose rot stays, one at a time, and still reports `stuck`. No run has reached that step yet.

An operator should know that a ready node can be among the lost without a sign. Every node checks the same files in the same order, so damage that strikes many at once is found last in the same file at all of them.

## What else was reported as wrong

The judges and their limits were left as they are, so these runs count as failed. Runs 803 and 805 shared their cores with a benchmark of the whole machine, and run 812 with the CI.

| Finding | Cause |
|---|---|
| `not_ready` in 803 | Emptied nodes took up to a minute to be ready, and the timeline takes a node to be up after 30 s. With cores to spare they took 10 to 17 s |
| `feed_unreadable` in 803 | The audit's pages of 10,000 events timed out |
| `cut_off_while_connected` in 805 | One of two sites lost power and had to wait for its operator, for longer than those 30 s. It really was down |
| `unsettled` in 805 and 812 | Lookups of the audit were told `overloaded`. No balance was wrong |
| `wrong_page` in 805 | The archiver did not answer in 3 s. That judge was new, and now calls a timeout `late_page`, which still fails a run |
| `fence_refuses_an_unheard_id` in 807 | The [stated limit](../docs/limits.md#where-the-promises-end) for a site that is cut off and then lost |

Three new spots first failed by the tester's mistakes: a fixed wait for the archiver's start, a look at the wrong site's feed, and a wrong name for a refund's argument. `export_and_import` still bought 2^52 units, which the cap of 150 trillion has since made `invalid`, and now buys 75 trillion.

## Whether followers took turns

A caller cannot see that, so we counted each node's flushes on its loop device in run 809. At 13,000 calls a second the followers flushed about 70 to 85% as often as their leader, and as often while a node was down. That fits turns for a part of the time, and does not prove them.

## The manual, read against the old one

The shortened contract lost no promise. Four sentences that this check tests had gone from the other pages: that a steward which is cut off has no limit, that a stand-in stays ready, that a node refuses another number of parts, and that an event has its ID exactly as it was sent. All four are back.
