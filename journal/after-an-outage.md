# The first seconds after an outage

**The problem.** `workloads/wipe.json` had 106,208 late answers on one-core machines, 6,486 on two cores and 103 on four. We had put them down to
[a backlog above capacity](one-core.md). That did not explain the four cores, so we ran builds that print each late answer, and four times a second what each leader
took in, how long it queued, committed and applied, and every gap in another site's heartbeats.

**It still misses: by a handful on quick machines, and by as much as ever on slow ones.** These are all the runs, with one core unless said otherwise. Every other counter was zero in each.
Rows of one set ran on the same machines, two or three at once. A node of the quick set restarted in 3 to 10 s, and one of the slow set in 6 to 14.

| Set | Build | `late`, of 7.2 million | With another flag for the JVM |
|---|---|--:|---|
| Quick | `1834556`, before any cure | 123 | 1,666,688 compiling eagerly† |
| | The first node back leads | 23 | 1,188 in huge pages |
| | Copies wait; no BBR | 10; 284 | |
| | `e06bf7b` | 111,224† | 5 in huge pages, with a first heap of 768 MiB |
| Slow | `e541786`, with every cure | 111,064†; 210,370 without the printing | 143,164† in huge pages; 662,146† without trained profiles |
| | The same on two cores | 21,146† | Not compiling eagerly: the load never began, as the accounts opened 3 s too late |

† The load machine fell behind too, and sent what it owed in bursts. In the quick set's 111,224 it stood still for up to 700 ms while its heap grew; the slow set's had a fixed heap.

So the quick set was near zero before any cure, and the last three cures ran only on the slow one. The counts cannot show what each gained. The traces show what it removed.

**What the late answers had waited for.**

| Seen | Cause | Cure |
|---|---|---|
| `unavailable` at 470 ms, in the audit or on a detour, with no machine busy | **TCP's BBR.** Every ten seconds it allows only four packets in flight, to measure the route. A link of 236 ms has twelve heartbeats on their way, so it fell silent for 175 ms, which passed for a brief cut | Peers' connections choose CUBIC, or Reno without privileges. Gaps of over 100 ms with no fault: 27 and 26 a run before, and none in the next two |
| In the run with 106,208, the leader after each outage was among the last nodes to start | The roll call ends when the last is back, and that one knows so first. The others had spent the wait compiling | A node holds back for up to 300 ms, less the longer it has waited. On the quick set the slowest then led after 1 of 12 outages |
| Commits of over 100 ms under a leader that was half idle; other sites took it for cut off | All 11 nodes with data were needed for each commit, and the slowest spent a third of its core on a copy for a wiped node | Copies wait for 4 s after an outage, unless no commit is possible without them. Commits still reach 138 ms on the quick set |
| `unavailable` at 465 ms for calls that had 668 | A busy leader's heartbeats have gaps of 50 to 70 ms, which passed for brief cuts | A short gap counts only if neither leader has paused in the last 750 ms |
| Stalls of 200 ms while a steward took in IDs | We infer the first touch of a new table of 44 MB: a worker spent 150 ms in the kernel then, and there was no collection | Tables take their memory a page at a time |
| The same few retries were told to retry again, in every run | We infer from their pauses that they came back for [a kept refusal](room-for-bursts.md) after more than 12 s, having tried the site that was down | It is kept for a minute |

Making the wiped nodes wait has a price: they are ready about 4 s later, and until then the site can lose no other node.

**Tried, and no better.**
- *Compiling at once what training found hot,* as larger machines do. The ledger then stays in the interpreter until the starved optimiser reaches it: a replay took up to 14 s, not 3.
  On two cores it seems to cost too: a first start took 8 to 9 s with it and 4 without. [Loaded runs later agreed](cold-starts.md), so it now takes four cores.
- *A connection of their own for a backlog of IDs* (`005500c`), since a heartbeat had once waited 194 ms behind them. We ran two one-node sites over real TCP, 168 ms apart, and healed a cut with 3.2 MB
  waiting. The slowest call afterwards took 275 and 235 ms without it (packets of 1,500 and 60,000 bytes), and 387 and 217 with it. The IDs took 2 to 2.7 s either way: TCP's slow start sets the pace, and our window takes it for a queue.

**Argued away.**
- *Serving before saying "ready", or warming up for longer.* The first only moves answers to where the contract excuses them. The second lengthens the outage and its backlog.
- *Wiped nodes copy while the site waits for its slowest.* A node that is loading a copy answers no roll call, so with a large ledger the outage could grow by that long.
  The slow set says that we weighed this wrongly: see below.
- *A cold leader hands over at once.* A node whose log is the longest must lead, however slow: that was the one of 12. But its successor would not know that the site had been away,
  and would skip the wait in which other sites can say that it has gone back in time.

**What is left.** The late retries of `RecoveryTest`'s outage [were later cured](bug-slow-leader-after-an-outage.md).
- **The slowest node sets the pace.** In the slow run that we traced, the site waited 7 s for it, and then needed it for every commit while it was still cold. Commits took 130 to 450 ms, while the leader spent
  a sixth of its time applying. The site served 70,000 a second of the 100,000 offered, for 3 s. We would next let wiped nodes copy during that wait, so that a majority need not include the slowest.
- **A refusal may have to wait for all the IDs** that other sites saved up for their steward, since any could be a duplicate. About 450,000 take one core 2 to 5 s beside its callers.
  We put one or two late answers in most runs down to that, and know no cure: the contract gives one second.
- **Pauses of 50 to 250 ms** in a partition cost every call that they catch its 200 ms: from none to 10,000 a run.
- **A closing audit** had about 2,300 late answers in two of the slow set's runs, and a detour had 40 to 60 in two. We did not trace these.
