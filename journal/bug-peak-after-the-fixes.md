# `peak` was late after the fixes, and once did not finish

**How it showed.** In [the comparison of `d763660c` with `07b9ba7`](../BENCHMARKS.md#what-the-fixes-for-correctness-cost), two runs had 7,455 and 11,923 late answers, and a third was stopped after 600 s. Its output was not kept.

**It is open.** We looked for the causes with smaller workloads, and found no lasting collapse and no work that grows with the square of the load. What follows is all that we learnt.

## The late answers were not shown to be the hot account's

`bench` prints one example for each cause, and takes it from the first group that has any. In `peak` that is the hot account. In our runs it was the example even when every group was equally late.
Nor does an example date the rest. The count includes the closing audit, which drains 10,000 accounts a second at any scale, in code that is still cold.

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

- **Nearly all late answers came in the audit, with the cores full,** and the fixes made that worse. Leaders then fall silent in turn, and refusals wait for them. In the simulator the same audit has no late answer on two-core machines, and a profile of it showed no new hot spot.
- **The start of the load is a burst of compiling in both builds,** with about 20 compiled methods thrown away on each node. We saw no difference in that.
- **No overload lasted.** We gave the cores to busy loops for 4 s, at a load that already nearly filled them. Five sites of one node were prompt again 2 s later. Three sites of three, under `nice` as in the full run, took 6 s.

So the late answers are most likely those of [a leader with too little processor time](slack-on-small-machines.md#what-the-tests-show), on a machine that was nearly full before the fixes added a tenth. `PeakOnOneCoreTest.noAnswerIsLateAtThePeak` is expected to fail for that.

## The run that did not finish

It averaged 17 of the 32 cores, so it cannot have been in a collapse that filled them throughout. We have three suspects, and evidence for none.

- **A full disk.** Every site now keeps every purchase, and a run that fails keeps its data. This was the sixth run on its machine, after five that failed on `late`. We extrapolate 8 GB for each of the old build's and 14 for the new.
- **A slow opening.** The opening halves its window whenever a purchase takes over 500 ms, and with two witnesses the farthest are near that.
- **A long audit.** It looks up every ID that is in doubt, and gives each 10 s.

The progress that `bench` prints each second would tell these apart, so keep it.

## After a steward's leader was killed

[An independent check](../check/RESULTS.md) saw answers of up to 1.8 s for 6 s after that, in its run 42005. Its record shows that calls which the site decided alone were prompt throughout. All the late ones needed another site, and the slowest were that site's purchases. The site had been cut off four times in the six seconds before.

We ran that seed again at `f10f16a6`, and another with more short cuts. After five such kills no call that was sent after the kill took over 725 ms, so **it was not reproduced.**
Short cuts did leave some idle connections with a slow-start threshold of two segments, which a new leader could inherit. Our attempt to force that failed, so it is only a guess.
