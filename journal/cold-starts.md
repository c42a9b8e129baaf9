# Cold starts

**The problem.** Late answers gathered in the first seconds of load and in the closing audit, and a restart under load took 6 to 17 s.
We blamed the loading of classes. CPU by thread showed that **the optimising compiler took half of the machine** for the first
half minute, 18 CPU seconds a node, and the serving threads queued behind it.

**What a node does.**
- It starts from the JVM's ahead-of-time cache (JEP 483 and 515), if `./escrow train` has made one. `Training` runs a real cluster
  in one JVM for that, in 20 to 35 s. The ports opened after 2.0 s and 5.8 CPU seconds, instead of 3.4 and 9.1 (two runs each, busy machine).
  Only a local `bench` trains by itself: a node that is being restarted should not wait for it.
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

Lowering the compiler's priority, our first idea, hardly helped, and could starve it on a node that is full because its code is slow (argued).
The last row may well be better than what we ship, but it changed four things at once, and huge pages
[lengthen the collector's pauses](cpu-per-redemption.md) unless the heap is touched first.

**Entries cost more than redemptions.** `racers` sends 1,800 calls a second and kept 19 of 32 cores busy: over loopback a small site
could commit an entry every millisecond, and each is a sync and some wake-ups at every node. They are now 2 ms apart, as they already
were from 10 nodes up. That saved only 6% there (beacons began to cross the injector in the same step), so most of it is something else, probably the links between 12 sites.

**What is left.** The audit gathers 10,000 whole balances in a second, with about 50 ms to spare for each. It was on time in some runs and had up to
5,226 late answers in others, most of them `unavailable` after 462 ms: the burst makes a link falter, and callers are then told to retry.
Its profile is flat. It was worst after restarts and light load, so cold code is the likely cause. Training now calls for help too;
in the one undisturbed run since, the audit was on time. On a machine whose host takes a seventh of its CPU, nothing here is enough.
