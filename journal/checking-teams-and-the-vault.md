# What the independent check found in teams, the vault and repeated refusals

A tester who wrote none of them listed the promises of teams, the vault, positions past 64, repeated refusals, turns, credits and `--keep-events` as [P312 to P326](../testing/blackbox/PROMISES.md#teams-the-vault-repeated-refusals-and-long-lives), and ran `testing/blackbox/run --lab`.

**No run lost a yes, overspent, charged twice or gave a stale `insufficient`.** Stand-ins stopped being ready, which broke P317 and has been mended. Every run had late answers, and the machine was too busy to show whether the time limits hold.

## What the check gained

- Eight scenes destroy or pause a whole team, or half of a site. A team is found by asking each node what it `runs`.
- `--interval-kb` makes a short run use the vault. A node spreads only after 256 MB of log, which these loads would not write in a quarter of an hour.
  A really small disk would shorten the log too, but would soon be full. So the lab's shim reports a small size and the true free space, and the service is unchanged.
- `--impatient` adds callers who retry after 350 ms, and ask once more as soon as a top-up, a refund or a release has been acknowledged. The old judges apply unchanged.
- Two spots list 67 nodes in a site, and delete an archive's old days.

## The runs

Each had `--recorders 1`, and nodes with heaps of 512 MB and no optimising compiler. The runs with parts had `--parts 2 --reuse --billing`, and checkpoints of 0.5 to 3 MB. `fra` is their steward.
Run 701 had six cores and the others eight, but for 703. From 703 on, the full CI ran on the same cores, and left run 703 about one. Only seed 707 was repeated.

| Seed | Code | Nodes | Faults | Calls a second | Calls | Late | Reported as wrong |
|---|---|---|---|--:|--:|--:|---|
| 701 | Just before `d091b448` | 21, 1, 1 | A team destroyed three times, once in a spread | 1,974 | 665,937 | 82,284 | 1,276 `not_ready`, 52 about feeds, 2 `unsettled` |
| 702 | The same | 21, 1, 1, `--disks` | `destroy_both_halves`, `destroy_team_in_a_repair` | 800 | 191,922 | 2,157 | None |
| 703 | `94d64d60` | 3, 3, 3, `--impatient` | Cuts, a kill, a pause, slow and empty disks | 3,028 | 678,722 | 463,583 | 103 `not_ready`, 1 `feed_unreadable`, 1 `unsettled` |
| 704 | As 701 | 1, 20, 1, `--disks` | `destroy_team_in_a_blackout` twice, `destroy_half` | 1,196 | 319,869 | 21,136 | 1,493 `not_ready`, 9 `cut_off_while_connected`, 2 `feed_unreadable` |
| 705 | `9a0d9b9d` | 1, 21, 1 | `move`, `pause_team`, `destroy_team` twice | 558 | 134,586 | 1,025 | None |
| 706 | `9a0d9b9d` | 1, 1, 1, `--impatient` | None | 95 | 12,994 | 68 | None |
| 707 | `9a0d9b9d` | 1, 21, 1 | `destroy_team` before and after `--lose sin` | 272 | 75,080 | 1,250 | **69 `not_ready`** |
| 708 | `9a0d9b9d` | 3, 3, `--disks` | Power cuts, kills, pauses, slow and empty disks | 4,418 | 874,192 | 640 | None |
| 709 | `9a0d9b9d` | 1, 21, 1, `--disks` | `destroy_team_in_a_repair`, `destroy_team_in_a_spread` | 582 | 142,923 | 1,429 | None |
| 707, again | `bd9ebddf` | 1, 21, 1 | The same, after the mend below | 272 | 65,559 | 747 | None |
| 711 | `bd9ebddf` | 1, 1, 1, `--impatient` | Kills and flapping links | 120 | 10,778 | 7 | None |

With a team destroyed and kept away, every part served again after 2.6 to 6.5 s. No site needed `confirm-nodes` or any other order.
In run 706, all 247 retries that followed a credit got a yes, and 171 of them had been refused after an attempt that timed out. Of the 179 callers whose first attempt timed out, 142 were refused by the third. Run 703 was too starved to repeat a refusal.

## What the service got wrong

**A sound node stopped being ready when it became a stand-in.** It answered 503 at `/readyz` until it had the part and its share of the duplicate index. That took about 2 s, and 10 s in run 707, where a site had been fenced.
So a load balancer would drop three more nodes just when ten were gone. The check sees only what lasts beyond 5 s after a leader's failure.
`67c7fa73` keeps such a node ready, and the same seed then had no `not_ready`.

**A false alarm names dismissed stand-ins as retired.** In run 702 three stand-ins were down when their team had returned. For about 4 s the primary said that "this site's retired nodes [6, 14, 16] are down", though none was retired. The alarm now names only nodes that are to leave the site.

## What else was reported as wrong

The judges and their limits were left as they are, so these runs count as failed.

| Finding | Cause |
|---|---|
| `not_ready` in 701, 703 and 704 | On full cores, restarted nodes took up to 52 s to be ready. The timeline takes a node to be up after 30 s, and reports it as `stuck` |
| `cut_off_while_connected` in 704 | The same. All nine came between that limit and the moment when the site's first node was ready after its blackout |
| `feed_unreadable` | The audit reads pages of 10,000 events at every node at once, and allows 3 s. In 701, 20 of about 22 reads that had to be passed on timed out, against about 6 of 20 others. Why those were slower is not traced |
| `feed_omits_an_event`, `feeds_do_not_add_up` in 701 | One such timeout left the end of `fra`'s feed unread, and all 16 missing events are `fra`'s |
| `unsettled` | The audit looks an open hold's ID up once, and was told `overloaded` by the limit on a busy steward |

Each spot first failed by the tester's mistake, and held at `9a0d9b9d` once that was corrected. One expected the 67th node to take position 2, where the order of `retired` gives it 5.
The other ran its archiver without `--token-keys`, which [the manual](../docs/archive.md#customers-pages) asks for if no site may be in reach.

## A second reading of the changed tests

It covers the tests and checkers that were changed or removed from `b8699f99` to `bd9ebddf`. Those that are not listed only gained cases, or followed a new signature or a decided change of defaults.

| Change | As strict? |
|---|---|
| A stopped run allows for unanswered charges | Yes. It applies only to a run that ends before its load does. A request that was refused, or only told `overloaded`, gets no allowance, and `StoppedRunTest` still finds a unit that is kept back |
| `ArchiveBugsIT` expires 100,000 purchases, not 50,000 | Both were expected failures, so nothing is lost. No test holds any smaller number to the ten seconds |
| `ImpatientCallersTest` leaves out `gru` and `sin` | Not at first, since nothing then checked those two sites' answers. From `f5723864` both must get a right one within 500 ms, and both are in the expected failure. The 350 ms are no longer promised there |
| `OrdersToPartsTest.aNodeThatLacksAPartNeverSaysThatAnOrderIsDone` is gone | Yes. Such a node now passes the order on, and `TeamStoriesTest` shows that it is `unavailable` while the part is silent |
| `PassedCallsTest` begins with a fresh call | Its assertions are the same, but it now kills the deputy only of a node that is in touch with it. No case has the deputy die while that node sleeps |
| `AppointmentsTest` waits 1,300 periods for patience to end, not 50 | Yes, for the new rule. It also shows that patience lasts at 50 |
| `SharedLogTrimmingTest` and `Site.checkTrimming` accept fragments | Yes. The old assertions stand with fragments dropped, and the fragments must outlive any half |
| `TeamsTest` no longer asks that a majority runs each part | That rule has been replaced by the vault |
| The independent check no longer excuses a 503 from a node that lacks a part | Stricter |
| `late-limits.txt` | Only the new sample's rows were added |

## What was not checked

No run has the changes after `bd9ebddf`, among them one to replay and one to a full gate's answer. No site had more than 21 nodes or two parts, and no checkpoint was large, so nothing here times a real rebuild. Teams met at most 2,000 calls a second. No fragment was damaged on purpose, and run 709 ended before it drew its change of members.
A caller cannot see whether followers took turns or a library waited for credit, so runs 703 and 708 show only that answers were right under loads that should cause both. The Java and TypeScript archive clients were not used.
