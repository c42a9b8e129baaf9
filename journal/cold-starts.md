# Cold starts

**Decision.** A restart does only what it must before it serves, and no node waits for its memory.
- A node that has the start-up cache and a log skips `Rehearsal`. Machines with four or more cores compiled everything that training found hot at once, [until that proved harmful](bug-restarts-burn-the-machine.md).
- A checkpoint comes after log of half the image's size (8 to 32 MiB, plus up to half as much again), which bounds the replay. Catching up fetches the next entries while it applies these.
- The heap has its full size from the start, in huge pages, with a young generation of 64 MiB a core (at most 256). `HeapPrefault` touches it in the background, 64 MiB ahead of its use.

So a node needs no `ESCROW_JAVA_OPTS`. A site of three now has a leader about 6 s after all its nodes start. **A node that starts more slowly than its site's majority still misses the 8 s.**

## How we measured

One site of three two-core machines with 8 GiB, with TLS, and load from a fourth (`./escrow bench --cluster`). The load had `peak`'s mix at 90,000 a second from its first instant, on 800,000 accounts, whose image is 40 MB.
A follower was killed at 18 s and started at 20. All were killed at 38 s and started at 40, with callers retrying. The page cache was dropped before each start, and every node had a trained cache.
We stopped each run before its audit. The machines' speed varied threefold, between them and over time.

Runs alternated between `6394f50` and a build with the changes of `1b9b1d4`, which also had the other work up to that commit. Times are seconds from the start of the process to "is ready".

| | Before | After |
|---|--:|--:|
| A follower under load | 4.3\*, 12.5, 3.7\*; earlier 13.2 and 10.0 | 5.2, 4.5, 6.2 |
| The whole site, until it has a ready leader | 8.4, 9.4, 9.4 | 5.8, 5.5, 6.0 |
| The whole site, its last node | 17.0, 18.9, 19.0 | **12.1**, 5.6, **12.2** |
| The longest young collection under load, on the two slower machines, ms | 106, 45, 36 | 16, 10, 13 |
| The longest wait in the first half second of load, with a slower machine leading, ms | 179, 70, 36; earlier 348 | 69 (one run) |
| The same with the fast machine leading | 23 | 27, 21, 32 |
| 2 million accounts, one run: follower; leader; last node | 5.7\*; 8.7; 8.8 | 6.0; 6.3; 6.4 |
| One core (`taskset`), 45,000 a second on 400,000 accounts: leader; last node | 10.9; 18.7 | 7.1; 13.4 and 7.9; 8.0 |

\* On the machine that was then about three times as fast as the others. Every follower of the other column was a slower one.

Two of six starts of load before the change had late answers in their first second: 7,916, and 19,435 on 2 million accounts. None of five after it had any.
But the fast machine led in four of those five, and we lost it before we could even that out. **So the cure of the first second's burst is likely, but not shown.**

## Where a start went

A start is bound by CPU: it took 14 to 22 CPU seconds, of which the compilers had about half. These are starts without load on 2 million accounts, on three machines, in seconds until the log was replayed.

| | Main begins | Rehearsed | TLS ready | Checkpoint loaded | Log replayed |
|---|--:|--:|--:|--:|--:|
| Before (six starts) | 0.7–1.4 | 1.9–4.8 | 2.3–5.8 | 4.0–8.7 | 7.7–12.2 |
| No eager compiling (six) | 0.9–1.4 | 2.2–3.3 | 2.6–4.0 | 3.6–6.4 | 7.0–9.0 |
| Nor a rehearsal (five) | 0.8–1.1 | | 1.5–2.2 | 2.3–4.0 | 5.4–7.6 |
| No cache and no rehearsal (four) | 0.6–1.1 | | 1.6–3.0 | 2.9–5.6 | 6.4–9.1 |

- **Compiling eagerly** (`AOTCompileEagerly` with `SkipTier2IfPossible`) optimises 1,700 methods at the start, not 340. On two cores it halves the speed of everything else, and leaves the ledger in the interpreter until its turn comes.
  Without the second flag it gave the best first half second in one run on three sites (a mean wait of 13 ms, against 15). But it then kept the quick compiler busy for 14 s on a slow machine, whose follower took 16.8 s. Larger machines keep both flags, for [their earlier gain](room-for-bursts.md); we did not measure that again.
- **The rehearsal** costs about 1.5 CPU seconds. With the cache and without the rehearsal, a node of `smoke` still generated about 20 small classes after it was ready, so a restart can do without.
  A new node keeps it, since it has no log to warm it: without it the first half second's mean wait was 19 to 27 ms on three sites, against 15 with it, and 73 and 86 ms on one site.
- **Replay** took 1.3 to 1.5 s for 2 to 7 MB and 2.4 s for 24 MB, so the old bound of 96 MiB allowed about 7 s (extrapolated). A checkpoint costs about 0.4 CPU seconds for 60 MB, so halving the interval costs a busy node 2 to 3% of a core (computed). A 40 MB image loads in under a second, so we left the rebuilding of its index alone.
- **Catching up** left the loop idle half of the time, waiting for the next slice. Asking ahead took 1.8 s to catch up on 6.7 s of load, against 2.2 s for 5.9 (one run each).
- **After a whole site's restart, 3 s are `StaleFileCheck`'s,** which [listens for a newer cluster file](stale-cluster-files.md) before any roll call ends. The replay runs inside that wait. So answering the roll call before replaying would gain little, and we did not build it.

## Memory

The first touch of a page cost these machines 3.4 to 4.1 s a GiB, and 0.3 to 0.4 in huge pages. Under load, G1 grew a heap that held 0.7 GB to 4.6 GB, moving its young generation to new pages each time. Page faults took up to two thirds of a core, and the loop stalled for 100 to 500 ms.

| Three sites of one node, 100,000 a second; one run each | Mean young collection on each node, ms | Cost |
|---|--:|---|
| Before | 15, 9, 14 | |
| A heap of fixed size in huge pages, a young generation of 96 MiB, tenuring at the second collection | 12, 19, 26 | |
| **The same, touched in the background** (four runs) | 4 to 8 | Up to a third of a core for two seconds, then 2% |
| The same with 2 GiB, touched at the start (`AlwaysPreTouch`) | 4, 5, 6 | 2 to 3 s more for every start |

So huge pages and fixed sizes alone did not shorten pauses: the faults inside a pause did not go until something took them earlier. Early tenuring was not measured apart.
Touching the whole heap in the background would be simpler, but would take 75% of any machine on which somebody tries a node.

## Tried, and no better

- *No uncommon traps* (`PerMethodTrapLimit=0`), since up to 20 compiled methods are thrown away as the load begins. The first half second's longest wait was 155 ms, against 108.
- *One core without `demote_optimiser`.* A follower was ready after 11.2 s instead of 7.9, and the site after 11.2 instead of 7.7 (one run each). It stays.
- *Huge pages for `malloc`* (`glibc.malloc.hugetlb=1`) made no difference that stood out from the noise.

## What is left

- A node that is not among the first majority after an outage falls behind, and [copies then wait for 4 s](after-an-outage.md) so that callers come first. Those are the 12 s above. Its site serves meanwhile.
- We had four machines, so the burst in the first 4 s of `peak` on 144 was not reproduced. On three sites of one node no build had a late answer.
- Filters for a day of IDs load after the start, and were small here.
- In one run after the change, calls stopped reaching the leader for about 2 s with no fault, while it had idle CPU and kept its followers; 271,000 waited over 500 ms. In one run before it, a leader lost its majority for 2.5 s. We suspect the machines' network, and traced neither.

## Earlier: the compilers of a crowded machine

**The problem.** Late answers gathered in the first seconds of load and in the closing audit, and a restart under load took 6 to 17 s.
We blamed the loading of classes. CPU by thread showed that **the optimising compiler took half of the machine** for the first
half minute, 18 CPU seconds a node, and the serving threads queued behind it.

**What we did then.** `./escrow train` makes the JVM's ahead-of-time cache (JEP 483 and 515), by running a real cluster in one JVM (`Training`). The ports opened after 2.0 s and 5.8 CPU seconds,
instead of 3.4 and 9.1 (two runs each, busy machine). Only a local `bench` trains by itself: a node that is being restarted should not wait for it.
Nodes inline less (`FreqInlineSize=120`, `InlineSmallCode=1000`, `MaxInlineLevel=9`), which on one site cost nothing that we could measure: 178,000 and 218,000 a second, against 223,000 and 210,000.
On two busy cores `smoke` had 0 and 14 late answers with neither `Rehearsal` nor `DoorRehearsal`, and at most 1 in five runs with both.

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
