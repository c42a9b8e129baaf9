# One budget at each leader

Status: current.

**The problem.** After a stall, the saved-up retries kept every entry long for as long as they lasted. A call that needs its steward waits for about eight entries, so those calls stayed late for 7 s after 5 s without processors.
`EntrySize` gave the backlog a sixth of what the leader applies in 25 ms. That sees neither slower followers nor processors that nodes share, and on a site with time to spare it left half of it unused.

## The design

`EntryBudget` is told each entry's counts, and when it was proposed and applied. The difference is the *delay*.

- **The backlog** of retries and bulk records brings an entry up to the mean size, times the target over the mean delay, and 64 more. The target is 12 ms above the least delay of the last 8 to 16 s. Fresh calls count towards that size, so they displace the backlog by themselves.
- **Its floor** is 64 for each entry, or what the leader applies in a hundredth of the delay if that is more. With slow disks entries are few, and 64 alone would be a trickle.
- **Disks slow down faster than the least is forgotten,** so one and a half of the leader's present syncs stand in for the least if that is more.
- **Fresh calls** fill an entry up to what the leader applies in 25 ms, since it sends no heartbeat meanwhile. Two to six full entries are in flight, steered to 50 ms above the least.
- While entries are delayed, retries that need a steward keep to their floor at [its gate](admission-for-stewards.md), and `BackgroundShare` narrows.
- Three counters say for how long the log, the delay or a steward has limited the leader.

## In the simulator

`EndlessRetriesTest` keeps 3,000 retries open at each of two sites, beside 1,000 fresh calls a second. Each cell is one run, and gives a far refusal's mean wait in ms, and the retries served a second.

| Machines | At rest | Shares | The budget |
|---|--:|--:|--:|
| Two cores | 137 | 158; 43,000 | 229; 78,000 |
| One core | 129 | 160; 24,000 | 245; 54,000 |
| Syncs of 30 ms | 353 | 415; 9,600 | 463; 27,000 |
| Twenty nodes | 155 | 227; 44,000 | 275; 52,000 |
| Followers 16 times as slow as the leader | 157 | 496; 27,000 | 258; 14,000 |
| The same, all twice as fast | 126 | 562; 59,000 | 197; 37,000 |

So the budget is no gain in every figure. It makes the delay about the same wherever the bottleneck is, which drains a backlog up to three times as fast where the leader is the limit, and costs refusals about 100 ms there. The last column precedes rows 4 and 5 below.

## What failed, in order

| | What we saw | The change |
|---|---|---|
| 1 | With the target at the least plus two syncs plus 12 ms, and a mean of each entry's own ratio, the delay on real processes settled at 25 to 36 ms. A few quick entries outweigh many slow ones in a mean of ratios | The ratio of the means, and the greater of the least and the syncs in place of their sum |
| 2 | A busy leader sees its syncs late. So a larger entry raised the target, which made the entry larger: local calls took 54 ms in the simulator, against 25 with shares | A rise of the syncs counts only while the backlog is at its floor |
| 3 | With two syncs, refusals took 546 ms on slow disks, for 36,000 retries a second | One and a half |
| 4 | Fresh calls alone raised the target in the same way, to 4.6 entries in flight and 108 ms | The time to apply is taken off each sync |
| 5 | The entries in flight followed how many there were, so each lull narrowed them. `FloodedSiteTest` had refusals of 236 ms | They follow their own allowance |

We rejected a least over one or two seconds. Under a standing backlog it would climb by the slack in each period.

## On real processes

Three sites of three nodes had four cores and the quick compiler, and the callers two more. The load was 50,000 calls a second. Each column is one run that played the triggers in turn. Each cell gives the seconds until the load, and until refusals, were in time again.

| Trigger | Shares, with the stewards' limit | Budget and library, before row 1 | Before row 2 | Before row 5, with sealed blocks and the plain lane | Today, with flat batches too |
|---|--:|--:|--:|--:|--:|
| 85% of the processors taken for 5 s | 4.2; 8.2 | 0.1; 3.6 | 5.6; 6.6 | 0; 4.5 | **0.3; 1.8** |
| Twice the load for 10 s | 0.4; 3.9 | 0.3; 1.8 | 0.4; 7.9 | 0; 0 | |
| Three times the load | | | | | **0.3; 0.3** |
| 30,000 balances a second | 0; 0.4 | 0; 0.3 | 0; 6.9 | 0; 0 | **0; 0** |
| 40,000 a second on empty accounts | 0; 3.9 | 0; 1.8 | 1.8; 5.3 | 0; 0.4 | **0; 0.3** |
| The same for 5 s, retried for ever | 17.4; over 29 | 20.3; over 39 | 2.8; over 19 | 0; 7.9 | **0; 14.3** |
| Five times the load | | Over 39; over 39 | | | **12.3; 30.8** |
| 2 million calls at one client, beside 10,000 a second | | | | | **0.3; 0.3** |

The columns compare only roughly. The six cores belonged to a crowded machine, and in the first three columns they carried 70,000 to 90,000 calls a second, so the floods alone nearly filled them. By the last column other work had raised that to about 140,000, so its gain is not the budget's alone. The budget with the old library took 1.5 and 0.4 s after two stalls at 45,000 a second.

In the last column 99.7% of the load was in time during the flood of balances, 99.9% during that of empty accounts, and 93% during the retried one. The backlog of five times the load was gone after 38.5 s, and that of the one client after 23.3 s.
A second run of that build gave 0 and 1.4 s after the stall, 0 and 0 after twice the load, 0 and 0.4 after the empty accounts, and 0 and 14.4 after the retried flood, during which 89% of the load was in time.

## What is left

- **Refusals after a retried flood** miss a recovery in 2 s. In the fourth column nine in ten were in time again after a second or two, and fell back while merges took up to 1.5 of the four cores. The retries were near their floor by then, and the backlog of 200,000 outlasted the 20 s that we watched.
- **After five times the load** the callers' two cores are full of attempts that expire unsent and come back.
- The 4.5 s after a stall came from one sync of at least 78 ms while the backlog drained.
- `EntryGap`, `ClientPace` and `Thrift` still read idle time.

[Credits](credits.md) has later figures for the first two.
