# A flood that is timed first, and a recovery that seemed to take 25 s

Status: current.

**Decision.** A steward's gate allows for the syncs that `EntryBudget` has filtered, and not for those that a busy leader sees. A route that is first timed with 256 calls open is taken to be no longer than the cluster file and four syncs imply. A retried flood recovers in 0.9 s on quiet cores, but not amid merges or stalls of the disk. Nothing else in [admission](admission-for-stewards.md) or [credits](credits.md) has changed.

## The flood that passed for a long route

A gate lets calls take the route's recent least, four syncs and 115 ms. If a flood came before any refusal had been timed, nearly none of its verdicts was in time. We knew that the first times included the queue. Holding them to the likely route raised the verdicts in time only from 0 to 1,050 of 40,000 a second, and we did not know why.

A trace of each gate showed a second loop. The disks took 20 ms, but the allowance for four syncs swung between 115 and 372 ms. A leader that applies a large bunch of verdicts sees its sync late. So a bunch raised the time allowed, and that admitted a larger bunch. [The budget](one-budget.md#what-failed-in-order) had met the same loop, and already kept a figure without it. Real nodes showed it too: 435 ms were allowed for syncs that took about 1 ms.

Each cell is one run in virtual time, with syncs of 20 ms, and gives the verdicts in time in the third second of 40,000 calls a second on 2,000 empty accounts.

| Change | At a new site | After 17 s without a refusal |
|---|--:|--:|
| None | 0 | 0 |
| The filtered syncs alone | 3 | 2 |
| A likely first time alone, with the syncs as the leader sees them | 5 | |
| Both, where only a route that was never timed gets the likely time | 5,043 | 2 |
| That, and an idle gate keeps its last time | 5,043 | 1,776 |
| **Both, for any route whose time is outdated** | **5,043** | **6,287** |

The third row comes from a draft of the test, which gave 5,126 with both changes.
Keeping the last time lost because a period of 8 s ended just after the flood began, and the flood's own times then replaced it. The likely time counts for a whole period more.

**What is left.** A flood that begins within 16 s of a lone refusal can still lose that refusal's time at the end of a period. The limit then drains for two rounds, which took about a second in the fifth row.
A steward with slow disks that an asking site has never timed is taken to be quicker than it is for up to 16 s, so a burst of over 256 calls may be limited more than it need be.

**The test.** `RetriedOverloadTest` has the cold start again, on slow disks and in sites of twenty. Its first draft also wanted the nodes to read under half of the flood. Sites of twenty read 22,037 of 40,000 calls, since they decide 10,457 in time, where that bound had assumed 5,000. The cold cases therefore bound the calls read that got no verdict in time, at the 15,000 that the old bound left for them. The warm cases are unchanged.

## Why `replay empty-retried` took 25 s

We guessed that credits drained the backlog too fast, filled the processors, and left refusals no room when a merge came. We found two causes, and neither is the credits: stalls of the disk, and [merges that take a quarter of the processors](#all-of-the-triggers-beside-other-work).

The replay reports the *last* half second in which under 90% of the refusals were in time, and it watches for as long as the backlog lasts, which is about 30 s. One run on the unchanged code, with each gate traced, had this:

| Seconds after the flood | Refusals in time | Their mean wait, ms | The nodes' idle cores, of four | Retries decided a second |
|---|--:|--:|--:|--:|
| 0 to 1 | 94% | 340 | 0.1 | 4,700 |
| 1 to 18 | About 100% | 250 to 300 | 0.1 to 0.4 | 5,100 to 8,100 |
| 19 | **76%** | 390 | **0.9** | 2,700 |
| 20 to 22 | About 100% | 240 to 290 | 0.3 to 0.6 | 2,700 to 6,900 |

In the bad second the nodes had *more* idle time, and the leaders of all three sites saw syncs of 40 to 70 ms together. They share one disk, which other work on the machine used too. The retries had fallen to their floor, as they should. A later stall of the same kind lasted 4 s, with 1.4 cores idle, and made local calls wait 240 ms. A refusal waits for about eight commits, so no admission can keep it in time then.

We did not keep the run of 25.1 s. Its notes speak of one second with 0.9 cores of merges, so it probably met the other cause.

| `replay empty-retried`, with the change above, one run each | Recovery, s | The load's late calls, of 250,000 | The backlog is gone after, s |
|---|--:|--:|--:|
| On the disk, while a probe's syncs stayed under 40 ms | 0.9 | 269 | Over 30 |
| With the nodes' folders in memory | 0.9 | 731 | 25.3 |

## All of the triggers, beside other work

Each row is one run of `32f4f9c1`. The first six were played in turn on one cluster (`replay steps`), so the later ones met larger merges. **The whole CI ran on the same machine and disk.** It took up to 0.7 of the nodes' four cores in the first two rows, and next to nothing in the fifth and sixth. No answer was wrong.

| `replay` | The load in time during the trigger | Recovery of the load; of refusals, s | The backlog is gone after, s | Its target |
|---|--:|--:|--:|---|
| `empty` | 97.0% | 0; 0.8 | 1.0 | Recovery met, 99% missed |
| `reads` | 93.8% | 0; 0.3 for balances | 0.3 | Recovery met, 99% missed |
| `starve` | 62% | 0; 0 | 1.8 | Met |
| `surge2` | 100% | 0; 0 | 0.3 | Met |
| `empty-retried` | 87.0% | 0; **11.9** | Over 30 | **Missed** |
| `surge5` | 137,000 a second, of 146,000 decided | 0.3; 18.3 | 22.3 | It drains |
| `burst` | 97,500 a second, of 103,500 decided | 17.6; 18.1 | 24.0 | It drains |
| `bench-surge` | 113,000 to 140,000 decided a second, in samples | 9.7 | About 20 | It drains, but the run is invalid: its driver fell behind |

We did not measure the capacity, so goodput is not compared with it.

**`empty-retried` still misses when it meets a wave of merges.** Background threads took 0.9 to 1.2 of the four cores from the flood's start until 4 s after its end, and up to two thirds of the refusals were late in those last seconds. They were in time as soon as the merges ended, with the backlog still draining. The figure of 11.9 s comes from a later second, in which a separate probe's syncs took up to 252 ms.
Every late second of refusals after `surge5` but the last had 0.8 to 1.0 cores of background work too. `burst` was in time within about a second, and had two later dips, which we did not trace.

**What to try next.** Merges yield to slow syncs (`WriteBudget`), but not to a full processor, so they should heed the entries' delay as other background work does.
The load's late calls come in a flood's first two seconds. The gates admit about 13,000 calls before they begin to limit, and those delay entries by 100 to 190 ms for over a second. An earlier start was tried only on cores with slack, where neither rule had a late call.

## What gained nothing

[The trials](a-flood-timed-first.patch) switch these, and trace the gates. They apply to `b1a99179`.

| Trial | Result, one run each |
|---|---|
| Retries may add only 25 ms to the route, and have a floor of 16 calls in place of 64 | Refusals waited about 30 ms less, but the backlog drained half as fast, and so met more stalls |
| The limits begin at commits 30 ms above their least, in place of 57 | No late call of the load with either, and the same recovery of 0.6 to 0.7 s, in three floods that were not retried |

While a backlog drains, the nodes still turn away about 40% of the retries that they read. We did not time what that costs.

## A busy account after a pause

[The check of release 1](checking-release-1.md#late-answers-that-remain) found a busy account's calls `overloaded` for 1.5 s after a heal, and the simulator did not show it. With the library, retries and slow machines it does, after a site of one node has been paused for 3 s.
The saved-up calls make that site's commits slow, which starts its limits at 256 calls, and those need about three rounds to grow to what the steward can decide. Of the calls made 1 to 2.5 s after the pause, 1.6% were late. After a cut, or on machines eight times as fast, none was. `RunningShortTest` expects that failure.

## A flood during a cut

The independent check found that a flooded steward says `steward_busy` in a cut's second second, where a verdict is due in 200 ms. We suspected the gate, whose retries keep to their floor while entries are delayed.

In one run nine real nodes had 12,000 calls a second on 4,000 empty accounts, which is about all that they decide, and the calls were retried for ever. One site was cut off five times, for 4 s. The table gives the first attempts a second in each cut's last two seconds.

| Cut | The gate | A verdict in 200 ms | `overloaded` | `unavailable` |
|---|---|--:|--:|--:|
| 1 | As it is | 1,900 to 3,700 | 1,400 to 2,800 | 5,800 |
| 2 | Retries do not yield during a cut | 6,300 | 1,400 to 1,500 | 4,100 to 4,300 |
| 3 | None during a cut | 5,100 to 5,800 | 0 | 6,300 to 6,800 |
| 4 | As it is | 6,200 | 1,200 to 1,500 | 4,400 to 4,500 |
| 5 | Retries do not yield during a cut | 5,800 to 6,300 | 1,300 to 1,600 | 4,100 to 4,800 |

The first cut met code that had never run. Apart from that, taking the gate away only turned `overloaded` into `unavailable`, so we changed nothing. In the simulator too, marked retries were as late with no gate. A cut's first second decides nothing, so it saves up a second of calls, and a flood that already fills the sites cannot work those off.

Two ideas are untried. The gate allows a call 345 ms even in a partition, where its attempt ends in under 200 ms, and could allow less. And the retry of a call that was parked in the first second repeats all of its work, though the cut has just decided that call.
