# Fresh seeds and planted bugs, with parts and teams

**Result.** The plan was 10,000 mixed seeds on the final code, `32f4f9c1`. **Only 1,046 were played,** and 684 more on `ed131201`. None gave a wrong answer or crashed a node. 6 failed, all by one stated limit. Of 153 planted bugs, 147 were caught.

| Cluster | On `ed131201` | Failed | On `32f4f9c1` | Failed | Core-seconds a seed |
|---|--:|--:|--:|--:|--:|
| Undivided | 217 | 0 | 479 | 0 | 3.0 |
| Two to four parts | 338 | 0 | 464 | 0 | 8.8 |
| Parts, and a team destroyed at a site of about 26 | 129 | 1 | 103 | 5 | 14.8 |

The seeds came from 110000001, 111000001 and 112000001 on, and on the final code from 120000001 and 121000001 on. A seed has `2 + seed % 3` parts, and `Scenario.losingTeamsOf` adds the lost team. Of the earlier divided seeds, 118 were of the other families. Those in play when a run was stopped are not counted.

**Why so few.** They ran at idle priority beside the full tests, as [last time](seeds-and-planted-bugs-of-release-1.md), and for the first 13 minutes got almost nothing. Ten thousand need about 65,000 core-seconds, which is 35 minutes of 32 free cores. A profile was flat, but for 12% in `PartStatus.Burden.of`, which sums every table and spool for each report.

## The failures: a lost site, and then a team

Seeds 111000087, 120000060, 120000090, 120000300, 120000500, 120000780 each have two founders. One is lost, and a team of the other is destroyed shortly before or after that.
The vault does not hold the duplicate index, so the last copies of the lost site's IDs go with the team. The nodes raise the alarm for that, and the part's write-offs, complete balances and refusals of own IDs wait until those IDs expire. So the audit never ends, and these seeds' closing checks were not made.

That is [the stated limit](bug-last-copies-of-ids.md), in which a retry can also be charged again. We changed neither the check nor the scenario. We first blamed the rolling restart that the first seed also has.
A site that has only lost a minority of its disks is thereby stalled for a retention period, which the fault model's two halves do not suggest when read apart. The cure would be to seal a fenced site's IDs in the vault, since nobody can send them again. It is not built.

## Late answers on the final code

| Cause | Undivided seeds | Answers | Divided seeds | Answers |
|---|--:|--:|--:|--:|
| `UNEXPLAINED` | 317 | 132,100 | 412 | 239,816 |
| `NO_FAULT` | 53 | 30,375 | 59 | 21,982 |
| `ABSENT_DECIDER` | 190 | 7,895 | 217 | 13,485 |
| `RACE_CUT_SHORT` | 53 | 1,544 | 79 | 2,243 |
| `EXTRA_HOP` | 89 | 1,604 | 100 | 1,169 |
| `EXTRA_SYNC` | 18 | 1,319 | 16 | 1,246 |
| `BYSTANDER` | 60 | 755 | 97 | 939 |
| `FAR_DECIDER` | 14 | 66 | 30 | 178 |
| `DELAY_STEP` | 1 | 76 | 1 | 20 |
| `FAR_CUT` | 0 | 0 | 2 | 70 |
| `WIDER_CUT` | 2 | 28 | 1 | 21 |
| `SLACK` | 2 | 5 | 2 | 14 |

These counts say little of the service. Sorted by their replies, 65% are a retiring site's answers, as the contract gives them, to callers that stay there. Another 19% are timeouts in runs with a short retention period, where the simulated caller withholds an old ID's retry and that counts as one; real timeouts in those runs are among them.
Then 5% name a site that is lost or has yet to join, and 11% remain. Of those with no fault near, 928 remain. We took the largest counts for stalls, and replayed several before we saw this.

The rest is not traced. The longest on `ed131201` were 2.8 s of "catching up" in seed 112000268, and 7 s with some `overloaded` in seed 112000021. Both have a lost team. Giving the first two kinds causes of their own would let `SeedsTest` bound the rest far more tightly.

## Planted bugs

No bug of the list concerned parts, so `VaultBugs` adds five. The hunts of the other 6 had not ended, so they are neither caught nor known to survive: `cut-off-outlives-hold`, `no-voting-rule`, `open-hold-forgotten`, `own-claim-counts`, `refund-unheard`, `undeclared-holds-count`.

On the crowded machine the oracles' runs without a bug outlasted the hunt's ten minutes, and a second hunt, from the list's end, made no such runs. So `planted-bugs` gave no verdict of its own. The full tests passed the five oracles and `VaultTest` on the same commit, and we count that as their control.

## A second reading of changed tests

| Change | Verdict |
|---|---|
| The 37 test methods and helpers that `ac67605f` had and that are gone by name | Each has a successor. Three, in `WriteOffsTest` and `FallingWriteOffTest`, were weaker: the write-off cancelled out of their formula. They pin it again |
| `PartsIT`'s reading of the feed | It counted only the expected IDs, so a stray event or a missing purchase passed. It now checks all of both sites' events |
| The audit waits for a site that is switched on after the load | Looser, and rightly. It applied in 7 of the final seeds. It gives every account the extra time, where only that site's requests need it |
| `RetriedOverloadTest`'s warm-up | It had eased the test. The cold case is back, with a cure, and bounds wasted reads in place of all reads, since a site that decided every call would have failed the old bound |
| The limits of `DIVIDED_TEAMS` | Weak. With stand-ins planted to come after 4 s in place of 1, no seed had more late answers, since a part without a primary counts as failing over. The story of a destroyed team passed too. `StandInsTest` now bounds that wait, and fails with that delay |
