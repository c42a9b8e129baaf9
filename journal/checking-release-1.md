# What the independent check found in release 1.0

Status: current.

A tester who wrote none of the service judged every call of a heavy load, and tried to break the migration, cancels, moves, retirement, rolling upgrades and refunds through a fence on real processes.
**It found a site that halted after a fence, a refusal of refunded units, two wrong feeds and a migration that could strand a site.** All five were cured within the hour. [The results](results-of-release-1.md) have the last runs.

## Judging every call of a heavy load

Python records about a thousand calls a second. So heavier load came from `escrow bench`, which is not told of the faults. Its 60,332 `cut_off` answers in one run were counted together, and its timing was not judged at all.

| Option | Outcome |
|---|---|
| Give the timeline to `escrow bench` | Not built. The service's own checker would judge, so the check would not be independent |
| A second judge for bulk records, in Java or with arrays | Not built. Each rule would exist twice, and the two would drift apart |
| A recorder in Java that writes the same lines as Python's, with each account in one of many files | Chosen. The judges are unchanged, and run side by side, one process for each file |

*Measured* on four cores, with three sites of one node on the same cores: it recorded 27,000 calls a second, and replayed 1.9 million yeses in 12 s. The 4.1 million calls took 1 GB, and about a minute to judge.
One account at a time is hot, for 8 s, and then the next takes over. That bounds each file, and makes a busy account run dry twenty times in a run instead of once.

A `cut_off` could be judged against local rights only on an idle account. A site that is alone gains rights only by a purchase or a returned duplicate. So a later local read now bounds what it held at the refusal, on any account.

Two rehearsals with a site of 20 failed through the recorder's own faults, on cores that were shared and full:

- **The load did not stop.** Its end was signalled by closing a pipe, which the other recorders had inherited. So their audits ran under load, and gave 190 `unsettled` in run 511. Nothing in that run's 5.8 million calls was overspent, lost, charged twice or wrongly refused.
- **Open calls had no bound.** In run 510 the site fell behind, and the recorder's heap filled. That run was stopped, and has no verdict.
- **A hot account that had run dry stayed hot** while the purchase for the next one failed. That turned a failover into a lasting flood of refusals. Hot accounts are now opened six turns ahead.

## What was found

| Finding | Found by | Cause | Now |
|---|---|---|---|
| A surviving site halted after a fence, in applying an entry | Run 513: four sites, with refunds | It passed a lost site's refund orders on and dropped them. Another survivor's copy of an order then made it trim that list backwards. The tests' list in memory had allowed that | Cured in `db80b94f` |
| A site said `insufficient` for units whose refund it had just acknowledged, and a complete balance left them out | Run 508, and then `spot refund_races_its_payers_return`, in 8 of 30 accounts | After a heal, the steward's poll reached the payer before the refund did | Cured in `aefa740a` |
| After a fence, each move repeated every `write_off` event | Run 517 | The new steward did not know what had been listed. Its author had met that too | Cured in `09362119` |
| A repeated refund got a second event, so a statement closed too high | Run 517 | A second site had charged the ID after the refund, and the first payer was then fenced | Cured in `db80b94f` |
| `migrate cancel` succeeded after other machines had finished. A site that then ran the old release could never convert | Reading, and then `spot migration_is_cancelled_after_its_approval` | Each machine decided alone to go back | Cured in `06b6b88f`, by the step `abort` |

The first four were in code that was under an hour old. Three of them needed four sites, where earlier runs with billing had three or fewer.

### Late answers that remain

- **A flapping link.** A refund, a freeze or a forwarded cancel can wait until its node gives up after 2 s. That happened 2 to 8 times in most runs with the scene `flap`. In the simulator a freeze takes 2.2 s while its site is cut off for 800 ms of every 1,200. Probably no cut lasts long enough to be proven, but that is not traced.
- **A busy account after a heal.** In run 504 an account with 7,500 calls a second ran short during a cut or a pause. About 6,000 of its calls were still `unavailable` or `overloaded` up to 1.5 s after the heal, where a second is allowed. A simulated cut at 6,000 calls a second did not show it, but that had neither retries nor the library.
- **A redemption beside a refund of its ID** is still `unavailable` now and then, after about 35 ms and with no fault near. That happened up to 7 times in a run.

## The large site that fell behind

In the last check's run 521, the only steward was a site of 20. Its local redemptions had a median wait of 10 ms at first, 150 ms after 70 s and over 600 ms after 150 s. In each cut of that site the median fell to between 10 and 25 ms.
Even its idle followers logged over 20 s of stalls in a minute, while a small site's node on the same cores logged half a second.

The first guess was that replicas read IDs from disk as they applied other sites' messages. That was wrong. In run 524, with a steward of nine, each of two followers made 2 blocking reads in all, and no node had a full collection.

| A follower in run 524, in 699 samples | Share |
|---|--:|
| `Ledger.apply` | 53% |
| Of that, `Steward.review` | 21% |
| `Matcher.advance` | 16% |
| Of that, hashing the last report's matches again after every entry | 14% |

A follower's processor use rose from 25% to about 40% of a core as more accounts ran dry. Every replica of a steward applies every site's asks, and a cut removes those. With 20 replicas, no optimising compiler and 15% of the time stolen by the host, that may have filled the machine.
But the check's own probe saw the cores full for only 20 s, so the cause is not proven. Removing the repeated hashing in `Matcher.advance` is the first thing to try.

## What the judges of billing let through

Nobody but their author had read them. They are now stricter in these ways, and the first gap had hidden the second finding above.

| Gap | Now |
|---|---|
| Under load, a complete balance had no lower bound | It must hold every acknowledged charge and refund |
| An operator's credit was not counted, so it could hide a lost refund of the same size | It counts |
| A write-off had no upper bound | What remains and what is written off may exceed the truth only by the lost site's minted and last charges |
| No yes was replayed, and `replayed`, `id_reused` and the units of a yes were not judged | The audit replays every yes on the emptied account, and all are judged |
| A lookup's 404 was not final, and `exceeds` passed for an ID with no charge | Both are judged |
| After a fence, the events were checked only through statements, whose adjustments hide an error | The `write_off` events must add up to what `escrow credit` lists |

They still do not judge a hold on a frozen account, or a refund's event apart from its account's sum. No run has holds together with a lost site or a short retention period, and no retirement runs under load.

The judge of holds changed too. In run 516 the sites' own figures for one account were 2 units short, just after the audit's lookup and just before a balance that was exact. The lookup had probably set a loan moving. Those figures are now read before any other call of the audit.

## The runs

All used `testing/blackbox/run --lab`, on four cores of a busy machine unless the row says otherwise.

| Seed | Sites × nodes, and what was played | Calls | Result |
|---|---|--:|---|
| 501, 504 | 3 × 1, with cuts and pauses, at 3,000 and 25,000 a second | 368,000 and 4.1 million | No wrong answer |
| 502 | 4 × 1. The previous release loses its steward, and is then migrated | 34,000 | No wrong answer |
| 503 | 1, 20 and 1 nodes, with a slice's owners paused, killed and rolled back | 357,000 | No wrong answer |
| 505, 506 | 3 × 1 with billing, before refunds outlived a fence | 39,000 | 506 lost two refunds, as was known |
| 507, 508 | The same afterwards: a steward lost with a cut in the count, and a payer cut off and lost | 63,000 | 508 had the stale balance, and forgot the cut-off site's own refunds, as the fault model allows |
| 509 | 3, 1 and 1 nodes, migrated at 4,000 a second | 688,000 | No wrong answer |
| 510, 511 | A site of 20, on 16 shared cores and on 8 | 5.8 million judged | **Failed,** as told above. Nodes were also unready |
| 512 | 3 × 3, upgraded under load, with a cut as it was finalized and disks from before | 755,000 | No wrong answer |
| 513 | 3 × 1 on two releases, with a join and then a fence | None judged | The halt |
| 514 | 3 × 3 with cancels and holds | 62,000 | **Failed on `not_ready`.** A node took 38 s to restart on shared cores. The books were exact |
| 515 | 9 and 1 nodes with cancels, and faults of slices | 37,000 | No wrong answer |
| 516 | 3 × 1, with 18 moves and faults in most | 50,000 | The 2 units above |
| 517, 520 | 4 × 1, with moves before and after a fence | 97,000 | 517 had the two wrong feeds. 520 followed their cures, and had no wrong answer |
| 518 | 9 and 1 nodes that each see one core, at 6,000 a second | 1.4 million | No wrong answer |
| 519 | 2 × 3 with TLS, and a join without restarts | 75,000 | **Failed on `not_ready` and on the join's time.** Other tests shared its cores, and JVMs took over a minute to start. The books were exact |

The lesson of 510, 514 and 519 is the same as in [the check before](checking-billing.md#the-earlier-runs): a run whose cores are shared says nothing about readiness or time.

## The migration

It ran from a real build of `d183e898`, with a work folder for each machine, and with each step killed twice on each machine. Apart from the finding above, all of this held:

- Callers' own IDs replayed at every site, also those of a steward that had been fenced before.
- A first try was cancelled, the old release spent more, and the first try's files were then refused.
- An old folder that was put back spent nothing, under either release and also when it was converted again.
- A fenced site that woke with the old release sold nothing, and a node without a disk caught up.
- A hold was captured under an old ID at no further cost, and the feeds added up.

## A second reading of the changed tests

The same tester read the altered tests and checkers from `d33c359e` on, and six earlier changes. New test files were not read.

| Test or check | Verdict |
|---|---|
| `RolesTest`, a slow leader's handover | **It had been weakened,** from uneven machines to even ones. The uneven cases are back, and pass. A starved leader still stays if another node has led in the last ten minutes |
| `FoundByTheCheckTest`, the limit of 350 ms | It plays no fault. The old limit of 300 ms still holds for the old state, with all rights in the pool. The new case shows a real cost of spreading a purchase at once |
| `TrueBooks` and `TrueBilling` | **Two gaps, both closed.** After a fence, every refund that the lost site had acknowledged was let off, even a complete one. A negative write-off passed any books |
| `WrongLeaderTest`, `LayeredTest` | As strict. The first flips the same slot in a new layout, and the second only gained cases and a millisecond |
| `StaleFileCheckTest` | As strict, for a rule that changed on purpose: a site for which another vouches may start sooner |
| `NginxIT`, `BehindAProxy` and the libraries' tests | **The input was narrowed.** IDs such as `/job` and `..` were legal in the previous release, and are now refused. The test that was expected to fail became a test of that refusal |
| Seeds with `--billing` or `--moves` | Every fourth now has a fence in place of its old workload, so those seeds do not compare with earlier runs |
| `ExpiryAndAlertsTest` | Its fake feed now states the clocks' error. `FeedClocksTest` shows apart that sites find it, and `spot expiry_with_a_fast_clock` plays both together |
| `PacingTest` | It plays no fault. It failed by 0.9 ms, and now averages three seconds instead of one, with the same limits |
| Two planted bugs that had come to survive | Both are caught again. One now removes a second guard too. The other has a directed test, since `IndexGameTest` no longer meets it |
| `RefundsTest`, `HoldsTest`, `UpgradeIT`, `SuspensionsTest`, `LossesBounded` | As strict or stricter. Five tests that were expected to fail must now pass |
