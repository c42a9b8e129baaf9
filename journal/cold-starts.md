# Cold starts

**The problem.** Late answers gathered in the first seconds of load and in the closing audit, and a restart under load took 6 to 17 s.
We blamed the loading of classes. CPU by thread showed that **the optimising compiler took half of the machine** for the first
half minute, 18 CPU seconds a node, and the serving threads queued behind it.

**What a node does.**
- It starts from the JVM's ahead-of-time cache (JEP 483 and 515), if `./escrow train` has made one. `Training` runs a real cluster
  in one JVM for that, in 20 to 35 s. The ports opened after 2.0 s and 5.8 CPU seconds, instead of 3.4 and 9.1 (two runs each, busy machine).
  Only a local `bench` trains by itself: a node that is being restarted should not wait for it.
- With more than one core it compiles what training found hot at once (`AOTCompileEagerly`). That costs some 10 CPU seconds a start, and
  [halves the compiler's share of a burst](room-for-bursts.md).
- It inlines less (`FreqInlineSize=120`, `InlineSmallCode=1000`, `MaxInlineLevel=9`). On one site that cost nothing that we could
  measure: 178,000 and 218,000 a second, against 223,000 and 210,000, on a busy machine.
- `Rehearsal` and `DoorRehearsal` still run before it is ready, since the cache initialises no classes and may be missing.
  On two busy cores `smoke` had 0 and 14 late answers with neither, and at most 1 in five runs with both.

Each row is one run. On the left is a quarter of `peak` for 20 s, on 3 sites of 3 and 8 busy cores. On the right is all of `peak`
for 36 s, on 12 sites of 3 and 32 otherwise idle cores.

| | Late in load; in the audit | Compiler's CPU s | Late | p99.9 ms |
|---|--:|--:|--:|--:|
| Before | 47,355 in 4 s; not comparable | | | |
| The cache | 24; 1,600 | 160 | 7,893* | 135 |
| The cache, and the compiler at nice 10 | 6; 3,762 | 154 | | |
| The cache, and less inlining | 2; 2,670 | 68 | | |
| **The same on a later build (shipped)** | 0; 0 | 72 | 3 | 99 |
| Half as much inlining again | 0; 0 | 45 | | |
| Shipped, with the compiler as `SCHED_IDLE` | 0; 0 | 72 | | |
| Shipped, with a touched heap in huge pages and early tenuring | 0; 0 | 71 | 0 (also `SCHED_IDLE`) | 46 |

\* The host took 176 CPU seconds from this run, and 74 and 9 from the two below it, which flatters them.

**The last row's changes, apart.** These are single runs on 36 processes.

| | Result | Kept |
|---|---|---|
| A touched heap | In `peak`'s first 12 s, 97 pauses and none over 29 ms, against 452 and 97 ms (that run also had no uncommon traps) | By `bench`, for a node's first life. With 12 touching theirs at once under load, the driver stalled for 886 ms |
| In huge pages | Touching 36 heaps no longer added 8 s to the start. One run had pauses of 47 and 69 ms | Likewise |
| The compiler as `SCHED_IDLE` (`d5cf375`) | `peak`'s start was on time in three of four. But **`churn` at scale 0.1 collapsed**: 646,466 late, 24,022 unsettled, pauses of 308 ms. Without it: 3,826, none, 39 ms. We infer that restarted nodes' compilers starved | No |
| Early tenuring | Not tried alone | No |
| No uncommon traps (`PerMethodTrapLimit=0`) | No clear gain for nodes | Only for the bench's own JVM |

**The driver was cold too.** It took 2 cores instead of 1.3 in `peak`'s first second, and three such starts had 14,000 to 28,000 late answers. We infer that it sent what it owed in one burst.
It now plays the load's start against made-up answers first (`DryRun`); the seven starts since had 0 to 39.

**What is left.** About 20 compiled methods a node are still thrown away as the load begins, at branches that training never took, and loops stall for up to 90 ms then.
