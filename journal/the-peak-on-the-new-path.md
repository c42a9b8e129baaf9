# The whole peak on the new path

**Problem.** [Flat batches](flat-batches.md), [the plain lane and bursts](the-plain-lane.md), [sealed blocks](sealed-blocks.md) and [the stewards' limit](admission-for-stewards.md) were each judged on one or two sites. This entry asks what they give together at full size, and where the bottleneck has gone.

**Method.** `escrow bench workloads/peak.json --nodes 3 --tls` ran 12 sites of three on a quiet 32-core AMD EPYC, three times for each build, in turns. The baseline is `3280105b`, which is `ac67605f` with [the fair driver](a-fair-benchmark.md).

## The first comparison

No run had a wrong answer, and the host took at most 0.1% of the time.
The new build was `f0f1a7a1` with followers' bursts. It still had the old paces for entries and backlogs. **Its stewards differ from the baseline's,** so part of any change is one of configuration.

| | The baseline | The new path | Target |
|---|--:|--:|--:|
| p50, ms | 12.2; 12.9; 10.9 | 8.8; 8.8; 9.8 | 5 |
| p99 | 3,244; 472; 140 | 53; 30; 87 | 12 |
| p99.9 of all calls | 12,288; 3,725; 301 | 160; 161; 166 | 20 |
| p99.9 of local calls | 12,288; 3,723; 274 | 129; 131; 142 | |
| Late, under load | 1,772,339; 486,818; 1,052 | 217; 153; 596 | 0 |
| Late, after it | 92; 0; 173 | 2,074; 3,965; 2,305 | 0 |
| CPU seconds per million | 52.7; 50.7; 52.3 | 48.1; 48.2; 46.7 | 25 |
| Opening the accounts, s | 73; 72; 73 | 57; 66; 64 | 25 |
| Cores: loops | 9.4; 10.4; 11.3 | 10.9; 10.9; 10.9 | |
| Cores: listeners | 2.3; 2.6; 2.7 | 2.7; 2.7; 2.7 | |
| Cores: background work | 2.8; 2.2; 2.1 | 1.3; 1.2; 1.2 | |
| The busiest loop at iad, fra, sjc or jnb, % | 59; 66; 75 | 64; 62; 66 | |

- **[The stumble](the-stumble.md) is gone.** Every baseline run stalled between 60 and 100 s into the load, and no new one did.
- **The loops cost what they did,** although a flooded leader decides a call in half the time. So at 33,000 calls a second for each site, a loop's time goes to entries, packets and links, and not to calls. `EntryGap` also spends freed time on more entries, which is where the median's gain comes from (argued). Profile a loop at full size before any more work on single calls.
- **The late answers under load came mostly after 115 s,** in all three runs. That is not traced, and may be what holds the local p99.9 at 130 ms.
- **The closing audit got worse.** The next comparison has an example.

## The second comparison, on a busy host

This gave the baseline the new stewards (`b6a33389` applied to it), and the new build was `a0f82296`, with the budget. **The host took up to 37% of the time, and more from the baseline in each pair, so this compares nothing.** It does show both builds without enough processor time.

| In order | The host took, % | Outcome | p50 | p99.9 | Late | Wrong refusals |
|---|--:|---|--:|--:|--:|--:|
| The baseline | 37.5 | Stopped as collapsed | 3,858 | 27,247 | 7.5 million | **9** |
| The new build | 22.9 | Stopped as collapsed | 397 | 14,066 | 7.2 million | **14** |
| The baseline | 25.3 | Stopped as collapsed | 664 | 24,396 | 7.2 million | **27** |
| The new build | 11.5 | Fell behind twice, and drained | 25 | 18,203 | 885,264 | 0 |
| The baseline | 1.2 | Fell behind several times, and drained | 21 | 5,960 | 1,300,503 | 0 |
| The new build | 0.1 | Kept up, at 49.4 CPU seconds per million | 9.2 | 208 | 2,432 | 0 |

- **The wrong refusals are most likely the check's,** as [the last section](#wrong-refusals-in-stopped-runs) explains.
- **Admission cannot help once the load is beyond the machine.** The peak needs about 23 of 32 cores with its driver, so only a lower cost gives it slack.
- **The audit's late answers are slow refusals,** such as an `insufficient` at sjc after 558 ms. Of the last run's 2,432, the check put 2,415 down to an extra hop. The next comparison shows that the stewards do.

## The third comparison, with the same stewards

This repeats the second on a quiet host, which took at most 1% of the time. The new build was `b8699f99`. No run had a wrong answer.

| | The baseline with the new stewards | `b8699f99` |
|---|--:|--:|
| p50, ms | 11.3; 10.5; 10.5 | 8.8; 8.7; 9.2 |
| p99 | 249; 192; 228 | 84; 73; 133 |
| p99.9 of all calls | 576; 329; 496 | 205; 299; 382 |
| Late, under load | 38,031; 9,401; 55,173 | 479; 2,988; 19,678 |
| Late, after it | 1,183; 1,076; 760 | 1,255; 5,488; 2,736 |
| CPU seconds per million | 53.1; 52.4; 52.2 | 47.6; 47.5; 47.9 |

So the gain in the median and in CPU is the code's, and not the configuration's. The audit's late answers come with the stewards, since the baseline had 0 to 173 without them.

## The fourth, and the disk

`40da86b5` adds [turns for followers](followers-take-turns.md) and paces background writes. The host took at most 0.3%, and no run had a wrong answer.

| | `b8699f99` | `40da86b5` |
|---|--:|--:|
| p50, ms | 9.5; 9.4; 9.1 | 8.3; 8.7; 8.7 |
| p99 | 67; 27; 56 | 29; 89; 21 |
| p99.9 of all calls | 239; 122; 179 | 116; 230; 59 |
| p99.9 of local calls | 215; 95; 136 | 89; 201; 38 |
| Late, in all | 5,817; 5,323; 6,831 | 3,804; 2,588; 2,387 |
| CPU seconds per million | 49.5; 49.4; 48.6 | 45.1; 45.8; 46.4 |
| The probe's slowest sync, ms | 139; 63; 157 | 72; 114; 25 |

The *probe* was a separate process that wrote 4 KB and synced it every 20 ms. Its median was 0.7 ms. **In all six runs the local p99.9 was 0.9 to 1.8 times its slowest sync,** so on this machine the tail is the disk's, and the two builds' tails cannot be told apart.

The device stalled for one to four seconds, once or twice in a run, and never before the load had lasted about 100 s. Its flushes then fell from 4,000 a second to between 200 and 2,000.
We first blamed the merges' bursts. But the stalled seconds wrote an ordinary 250 to 390 MB, and seconds with 430 to 490 MB were quick. That fits a cache below the virtual disk that fills up, which we cannot see. All 36 nodes share that disk, where the customer's do not. What the product can do is to write less than its 850 bytes for each request.

## Wrong refusals in stopped runs

The check calls `insufficient` wrong if the charges that clients know of leave enough. It judges at the end, once the audit has looked up every ID in doubt. A stopped run has no audit, and millions of open calls, some of which were charged. So it took their units for unspent.

An ideal counter that loses a tenth of its yeses got 22 such "wrong refusals" in a stopped run (`StoppedRunTest`). Now each open call counts against the refusals that returned after it was sent, which leaves none, and a planted bug that keeps one unit back is still found. Runs that reach their audit are judged as before.

Our first guess, that starved sites had said `cut_off`, found no support. But the three runs' examples were not kept, so it is not proven that these were theirs. Four starved runs of three sites collapsed with no wrong refusal under either check, and had only 8 to 36 refusals in all.

## The fifth: no gain, and a worse start

`6ddf2ca0` adds to `40da86b5` a gap of at most 4 ms, five stewards, learnt loyalty, credits, and a training that also covers the shared log. The host took at most 0.7%, and no run had a wrong answer. The same `b8699f99` needed 2 more CPU seconds per million than in the fourth comparison, and had a much shorter tail, so compare only within a table.

| | `b8699f99` | `6ddf2ca0` |
|---|--:|--:|
| p50, ms | 10.9; 9.4; 10.6 | 10.5; 9.3; 10.2 |
| p99 | 30; 21; 27 | 37; 28; 31 |
| p99.9 of all calls | 76; 64; 92 | 114; 81; 79 |
| p99.9 of local calls | 48; 32; 41 | 60; 47; 52 |
| Late, under load | 60; 31; 62 | **53,289; 11,659; 25,931** |
| Late, after it | 11,134; 5,226; 9,341 | 1,485; 2,136; 2,969 |
| CPU seconds per million | 51.8; 50.4; 51.1 | 51.6; 51.5; 51.6 |
| Calls that waited for another site, % | 0.096 | 0.094 |
| Opening the accounts, s | 68; 60; 57 | 64; 58; 61 |

- **The load's start is a regression.** All of the new build's late answers under load were counted in its first 10 s, and the examples were sent in the first 1.7 s. `40da86b5` had at most 3 there. The cause is not traced. Try the training and warm-up first (`0176448e`), then the gap on cold nodes (`6c360547`), the stewards (`f9c3fb93`) and the credits (`76955b59`).
- **The shorter gap did not give its 2 ms,** and the saving of CPU that `40da86b5` showed is gone. The p99 and the local p99.9 are higher in all three pairs. Time that change by itself on a quiet machine, and take it back unless it gains.
- The audit has about a quarter of its late answers, as the fifth steward was meant to achieve.

The late start and the lost saving both came from [the training](training-one-kind.md), and not from the gap.

## The sixth: the release against its baseline

[BENCHMARKS.md](../BENCHMARKS.md#the-peak) has the table for `32f4f9c1` and `3280105b`. The p99.9 fell from over 3,300 ms to between 157 and 281, and the late answers a hundredfold.

- **The baseline did badly here.** It stumbled for seconds in all three runs, where other comparisons gave it 301 to 12,288. So the gain is mostly that the stumbles are gone. The median fell by a third, and the cost by under a tenth.
- **The tail is no better than that of `b8699f99`,** whose nine runs had 64 to 382. In the second and third runs, every late answer under load but 15 was counted in one spell of 10 s, after 110 and 130 s, which is when the disk stalls.
- **The start is still a race.** The first run had 1,945 late answers there, while the host took a little time. The warm-up gets only the seven seconds between the opening and the load, and ended on none of the 36 nodes in a run whose logs we read.
- Writing the spools' tails once took the bytes for each call from about 870 to about 815. That did not stop the stalls.

### Under faults

Each of these is one run of `32f4f9c1` on the same kind of machine, whose host took at most 0.1%. Neither had a wrong answer.

- **`peak-cut.json` does not settle in time.** It served 400,000 a second through the whole cut, with 473 late answers by second 341. The rest of its 34,068 came at the heal and in the audit, which left 2,668 requests unsettled. The audit's request for all of the busiest account was `unavailable` at second 384, where the load had ended at 360. Comparing IDs during the cut was never built, and remains the cure.
- **`churn.json` at a tenth is no better than at `ac67605f`.** It had 11,745 late answers under load and 7,013 after it, and a longest failover of 34 s, against up to 20,508 in all and 39 s. [An earlier run of version 13](bug-restarts-burn-the-machine.md#the-long-failovers-traced), on the Xeon, had 969 under load. We do not know whether the machine or the build makes that difference.
