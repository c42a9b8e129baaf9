# The known counts of late answers rose

**Who found it.** The long tests, after the fixes for stamps, witnesses, archivers, vouching and a new site's clock.

**How it shows.** No seed has a wrong answer, and no further seed is late. But these counts of open bugs have moved.

| Test | Before | Now |
|---|--:|--:|
| `LateSeedsTest`, operations | 617 | 638 |
| `MoveSeedsTest`, seed 26 | 772 | 793 |
| `MoveSeedsTest`, seed 30 | 13 | 14 |
| `MoveSeedsTest`, seed 2 | 79 | 78 |
| `BillingSeedsTest`, two seeds | 86 | 48 |
| `RecoveryTest`, the outage | 0, and 14,128 before that | Up to 21,877 |

**The cause** is not traced. The message that dates a new site's feed may have redrawn the seeds with joins. Without the new order of backlogs, the three counts stay too high and the outage still fails.
The outage [had passed only by timing](founding-version.md), and no fix had aimed at it.

**Wrong guesses.** Three more counts seemed to have risen, and we blamed the witnesses, the archivers and a snapshot's length in turn. But the measured build was stale: a check of layout had stopped its compilation, so it still had
[the reports of own IDs](bug-a-credit-paid-for-spent-units.md) that we had taken back. CI showed that. The outage's bound comes from that build, and the right one is within it.

**What was done.** The fixes stay, since they end lost data and wrong answers. So three limits are looser than they were, and the outage's two tests are expected to fail again.
**A second reader did not approve that,** since a failing test's limits are not to be raised. The column "Before" is what must be restored. `LateSeedsTest` keeps its earlier bound as a test that is expected to fail, and the outage's tail is capped at 2.3 times the usual.

## The causes, traced

No commit had broken anything. New timing had exposed three older bugs.

| Test | To restore | Now | Cause |
|---|--:|--:|---|
| `MoveSeedsTest`, seed 26 | 772 | 177 | [A new steward fetched its IDs too late](bug-a-move-fetched-ids-too-late.md) |
| `MoveSeedsTest`, seed 30 | 13 | 11 | The same entry. Seeds 2 and 19 no longer fail |
| `RecoveryTest`, the outage | 0 | 0 | [Any machine led after an outage](bug-slow-leader-after-an-outage.md) |
| `LateSeedsTest`, operations | 617 | **618** | [A second hand-over lost its briefing](bug-second-hand-over-lost-its-briefing.md), which cost 20 |

**The last is still one over its earlier bound.** We had believed that a join makes hundreds of calls wait. It does not: 613 of the 618 are `invalid`, within a few milliseconds, for IDs that name a site which is not yet in the node's cluster file.
The workload mints them from its start, and the site is added after five seconds. The check counts any answer but a yes or a refusal as late, and neither would be true here. So that part of the count only says how many such calls came before the nodes were restarted: in seed 7000001 it was 611, and is 612.

We left the check as it is, so `operationsKeepTheirEarlierBound` is still expected to fail, by at most one. `noAnswerIsLateDuringOperations` now caps the other five by themselves. They are yeses for whole balances at a far site, up to 132 ms late.

Seed 26 of the moves had 177 late answers with the fixes for moves, and 180 once those for lost sites' IDs were merged. Those three are not traced. Its exact count was set to 180, against the 772 from before the rise.

We later listed all 180. Every one that we sampled was sent within half a second of the move. 158 are refusals that began again at the new steward, 8 are refunds, and 14 are other calls for that steward. So the count says how many calls the seed has in flight at that moment.
