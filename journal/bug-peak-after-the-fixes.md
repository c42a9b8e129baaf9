# `peak` was late after the fixes, and once did not finish

**How it showed.** In [the comparison of `d763660c` with `07b9ba7`](past-benchmarks.md#what-the-fixes-for-correctness-cost), two runs had 7,455 and 11,923 late answers, and a third was stopped after 600 s. Its output was not kept.

**The late answers are open.** They come in the first three seconds of load on cold nodes. The run that did not finish most likely filled its disk. We found no lasting collapse, and no work that grows with the square of the load.

## When they come

A second comparison, of `97a2d1ec` with `07b9ba7` in the same way, kept each second's progress. All six runs finished.

| Build | Opening, s | Answers a second in the first second, of 171,000 | Late in the first 3 s | In the rest of the load | In the audit | Data at the end, GB |
|---|--:|--:|--:|--:|--:|--:|
| `07b9ba7` | About 14 | 153,000; 125,000; 150,000 | 3; 3; 0 | 0 | 0 | 11 |
| `97a2d1ec` | About 40 | 98,000; 102,000; 90,000 | 113,680; 82,187; 104,495 | 5; 1,848; 253 | 0 | 24 |

So the cold start is much worse than at `d763660c`, and is over within 4 s. We have not found which of the fixes slows it, and have tried no cure.

## The late answers were not shown to be the hot account's

`bench` prints one example for each cause, and takes it from the first group that has any. In `peak` that is the hot account. In our runs it was the example even when every group was equally late.

## Smaller runs

These have `peak`'s mix with shorter phases, one node to a site, and seven cores of a busy machine. Each is one run. "After" is `a842324b` with some printing, and in the last two pairs with [the fixes for a steward's relapses](bug-steward-collapse.md#the-relapses).

| Sites | Scale | Build | Opening, s | Late in the load | Late in the audit | Data at the end, GB |
|--:|--:|---|--:|--:|--:|--:|
| 5 | 0.25 | `07b9ba7` | 8 | 0 | 0 | |
| | | After | 13 | 0 | 868 | |
| 12 | 0.15 | `07b9ba7` | 18 | 3 | 12,126 | |
| | | After | 27 | 23 | 21,331 | |
| 12 | 0.4 | `07b9ba7` | 17 | 4 | 19,132 | 0.5 |
| | | After | 37 | 155 | 34,885 | 1.8 |

- **These do not reproduce the full run.** Nearly all of their late answers came in the audit, which drains 10,000 accounts a second at any scale and so fills seven cores. The fixes made that worse too. Leaders then fall silent in turn, and refusals wait for them. In the simulator the same audit has no late answer on two-core machines, and a profile of it showed no new hot spot.
- **The start of the load is a burst of compiling in both builds,** with about 20 compiled methods thrown away on each node. The one lead is that after the fixes those included `MessageCodec.decode`, 12 times on 12 nodes, and `Charges.find`, 8 times. In the old build neither was among the commonest.
- **No overload lasted.** We gave the cores to busy loops for 4 s, at a load that already nearly filled them. Five sites of one node were prompt again 2 s later. Three sites of three, under `nice` as in the full run, took 6 s. With all the fixes those took 3 s, and twelve sites of one node 13 s.

So the late answers are most likely those of [a leader with too little processor time](slack-on-small-machines.md#what-the-tests-show), on a machine that was nearly full before the fixes added a tenth. `PeakOnOneCoreTest.noAnswerIsLateAtThePeak` is expected to fail for that.

## The run that did not finish

**Most likely the disk was full.** A run that fails keeps its data, and this was the sixth on its machine, after five that failed on `late`. Such a machine has 80 GB free.
The three old runs had left 11 GB each, so three new ones fill it if each needs over 16 GB. `97a2d1ec` needs 24. We did not measure `d763660c` at full size, but it already kept every purchase at every site.
Sites with full disks turn callers away, and the audit then gives each ID that is in doubt 10 s. That also fits an average of 17 of the 32 cores.

The second comparison removed each run's data, and all of its runs finished. That is an inference, since the first run's output is lost. **Remove the folder that a failed run names before you start the next.**

## After a steward's leader was killed

[An independent check](checks-before-the-new-ledger.md) saw answers of up to 1.8 s for 6 s after that, in its run 42005. Its record shows that calls which the site decided alone were prompt throughout. All the late ones needed another site, and the slowest were that site's purchases. The site had been cut off four times in the six seconds before.

We ran that seed again at `f10f16a6`, and another with more short cuts. After five such kills no call that was sent after the kill took over 725 ms, so **it was not reproduced.**
Short cuts did leave some idle connections with a slow-start threshold of two segments, which a new leader could inherit. Our attempt to force that failed, so it is only a guess. [A simulated slow connection](bug-traced-late-answers.md#a-slow-connection-after-a-failover) gives like answers.

## Stalls under steady load

In [the latest comparison](past-benchmarks.md#what-the-fixes-for-correctness-cost), all three runs of `79e5c438` had late answers from 106 s on, and one had 711,687. That is not traced, and no test in the build shows it.
That they all began at that time suggests periodic work, such as a merge of the store. [A smaller share for the backlog](bug-late-behind-a-backlog.md) came just before that commit, and could lengthen such a stall.
