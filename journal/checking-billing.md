# What the independent check found in refunds, freezes, feeds and the archive

Status: current.

Refunds, withdrawals, freezes, the feed, the archiver, the sliced duplicate index and instant failover landed within 90 minutes, each tested only by its author.
A tester who wrote none of them listed [promises P144 to P163](../testing/blackbox/PROMISES.md#billing-the-archive-and-failover) from the documents, taught the black-box check the new calls, and ran it on real processes.
**It found a freeze that an old call undid, refunds that a fence lost, an expiry that took lasting units, and statements that stalled.** No run overspent, refunded more than was paid, or found two nodes' feeds to differ.
The check made 11 runs, of 469,000 calls and 186 faults. [Its results](../testing/blackbox/RESULTS.md) have the last four, which followed the cures.

## A stale freeze

The contract says that no earlier call undoes a complete freeze. The ledger keeps that for calls that are in a log, with two rounds and a version. A call that waits at a paused node is in no log yet.
In run 403 a freeze timed out at a paused follower. Its caller retried, and later unfroze the account. The follower then woke, and froze the account at every site for good.
`spot paused_node_undoes_a_freeze` plays the worse half, in which an account that was frozen for a chargeback spends everything. Redemptions have had a rule for stale attempts since [the same bug](bug-charged-after-hanging-up.md) was found in them.
It is cured: a freeze call now carries its age, and is turned back if the opposite order has come since. That also holds across sites and a change of leader.
Freezes now have that rule too: a call carries its age, and is turned back if the opposite order has been applied since.

## Refunds that a fence loses

The contract says that what is due at a fenced site goes into its write-off. `spot refund_of_a_fenced_sites_charge` has three cases, in each of which a refund was acknowledged and was then neither paid nor written off.

| Case | Found by | Now |
|---|---|---|
| The called site only knows of the charge, and its payer is down | Reading the code after the next case | Cured: the refund is `unavailable` |
| After the fence, a survivor had paid for a part of the charge | A grid of 18 cases, in `spot refunds_meet_a_payers_fence` | The refund is now `expired`. But the survivor still pays its part, which is open |
| A survivor refunds its own duplicate, whose void then takes the refund back | Run 402 | Open |

Both open cases have [since been cured](refunds-after-a-fence.md), and the first now gets a yes.
The tester proposed that a refund be acknowledged only once its units are back, and took that for the whole cure. The random run then showed the third case, in which they had been back.
The spot shows that case only if the refund overtakes the void, so `RefundsTest` stages it.
The same run lost refunds that only the destroyed site knew of, since it had been cut off. Those are [beyond the fault model](../docs/guarantees.md#the-fault-model-for-whole-sites), like its purchases, and are reported apart.

## An expiry under a fast clock

The archiver replays an account in order of time, and each site dates its own events. With the seller's clock 5 s ahead, a redemption elsewhere sorted before the purchase that it had spent.
The expiry then took 100 units that were not to expire (`spot expiry_with_a_fast_clock`). That is [cured while an archiver can see the clocks differ](expiry-and-alerts.md#wrong-clocks).

## Statements that stalled

In run 406, none of the audit's 1,827 requests for a statement was answered. The cores were full, so that first looked like noise.
But SQLite did not push the account into the view `balances`, so each statement summed every account. That took 320 ms of processor time at 812,000 events.
After the cure, all 479 were answered in run 410, whose archive was half as large.

The archiver also logged Netty's warning of a leaked buffer, in runs 402 and 406. Killing nodes did not repeat it, but 792 statements gave 70 warnings. Each statement's token is tried by a new client, and a closed client dropped the tasks in which gRPC frees a late reply. It now runs them, and 1,908 statements gave no warning.

## A close that waits needlessly

[A second reader had found](reading-the-tests-after-holds.md#the-black-box-check) that the judge of holds let any close wait for the steward, where the contract allows that only once the account has run short. The judge now works out from the callers' requests when that can first have been.
It at once found captures that were `unavailable` as a cut began, on accounts that had refused nobody. A site declares its holds whenever it asks for rights, and a declared hold's close waits.
In `spot close_on_an_ample_account`, a capture took 380 ms over a slow link, with two thirds of the balance available.

The judge's other gap is mended too: a lookup's 404 while the ID's hold is open now fails the audit and both spots. The service never gave one.

## The earlier runs

All used `testing/blackbox/run --lab`, with four cores of a busy machine for all nodes and callers, and no start-up cache. They ran on commits from `560b3a69` to `ada12b32`.

| Seed | Sites × nodes, and load | Faults | Calls | Result |
|---|---|---|--:|---|
| 401 | 3 × 1, `--billing 20 --holds 8` | 12 cuts | 36,035 | The needless wait, and four answers that the judge misread |
| 402 | 3 × 3, `--billing 20 --lose steward --cut-first` | 20, with empty disks and repeated kills of leaders | 159,559 | Eight accounts lacked a refund |
| 403 | 2 × 9, `--reuse --billing 5` | 16, with a slice's owners and index nodes lost | 25,384 | The stale freeze. Every duplicate was returned |
| 404 | 3 × 3, `--disks --billing 8 --holds 5` | 23, with old and damaged disks, wrong clocks and a blackout | 60,552 | **Failed on `not_ready`.** The books and feeds were exact |
| 405 | The same | 17, with a blackout, repeated kills and a rolling restart | 43,058 | No wrong answer |
| 406 | 2 × 3, `--billing 6 --ballast 5000` | 7, with repeated kills, and restarts while catching up | 28,985 and 775,000 | The stalled statements. **It also failed on `not_ready`, and on 9,654 `unsettled` of the ballast** |
| 407 | 2 × 9, `--reuse` | 34, with every index emptied or rolled back | 23,663 | No wrong answer. One node took over 30 s to be ready |

**Runs 404 and 406 were set up badly.** The tester ran builds and tests on the same four cores, and in 404 a node needed 20 to 30 s just to start. That is the likely cause of their unready nodes and unfinished audit, but it is not proven.
So these runs say nothing of loads above 3,000 redemptions a second. In a site of three, a second quick kill leaves only one node that may vote, so `kill_each_leader` then waits for a restart.

`escrow import` was given 26 variants of an export, as other tools might write it. It misread none, and named the line of each of the 12 that it refused.

## A heavier run, on free cores

Run 412 was made at `a9c19a3e` on 16 cores of its own: `--lab --seed 412 --sites iad,fra --billing 6 --holds 4 --ballast 20000 --rate 30 --duration 120 --faults kill_each_leader,rolling_restart,kill_leader,empty_disks,old_disks,isolate,pause_leader`.
Its 80,650 calls and 21 faults gave no wrong answer and 127 late ones. No node stayed unready, and none of the ballast's 3.3 million requests was overspent, lost, charged twice or unsettled. That fits starvation as the cause of runs 404 and 406, but it had another seed and other faults, so it does not prove it.

The ballast counted 60,332 wrong refusals. They are exactly its `cut_off` answers, since it is not told of cuts, and they were not judged one by one. It also counted 1.2 million late attempts, which include the seconds in which a site had no majority.

At the same commit, 300 fresh seeds of each family from 830,000, and 300 more with billing from 840,000, gave no wrong answer.

| Family | Seeds | Failed, for a late answer with no fault near | Others with a late answer that is no proven limit |
|---|--:|--:|--:|
| Plain | 300 | 1 (830204) | 41 |
| Operations | 300 | 0 | 179 |
| Holds | 300 | 1 (830182) | 47 |
| Billing | 600 | 17, such as 830010 and 840289 | 107 |

None of the 19 failures was traced then.

## The late seeds

Six failing seeds with billing were traced later. After the cure below, 2 of the first 100 seeds still fail for lateness.

| Seeds | Cause | Now |
|---|---|---|
| 71, 147, 830010 | A retry met a freeze while its first attempt waited for rights, and was told `unavailable` at once | Cured: it waits for that attempt (`FrozenRetries`) |
| 102, 840289 | An empty account lives on refunds, so its rights are always on their way | Open, as for top-ups. This is read from the seeds' loads, and is not proven |
| 7 | A freeze's two rounds among far sites outlasted the caller's timeout of one second | Open. The caller's guide says to allow two |

## What the check got wrong

The judge of billing was new, and was changed in these ways after its first runs.

- It held an incomplete refund's total and `replayed` to what all sites knew. They speak only for the sites that replied, so only complete answers are now held to that. The books must still be exact.
- It allows `expired` for a refund of an ID that a fenced site may have charged, as the caller's guide does.
- It excuses `unavailable` for a refund whose charge is still being decided or may be a fenced site's, and for a redemption that a 404 for its ID has overtaken.
- After a fence its audit made each lookup only once, which gave six false `unsettled`.
