# Recovering on one core

**The problem.** `workloads/wipe.json` on 26 one-core machines, with real power loss and packets really dropped,
keeps every promise but the one about time. A site that comes back meets all its callers' retries at once, in cold code, on
the core that also compiles it. At worst it never gets out from under them. **It has recovered in every run since `dd2dc3b`, but `late` is never zero.**

Each figure is one run of the same workload and seed. Nothing was overspent, lost, charged twice or wrongly refused in any.
These machines vary: `6836501` had 52,000 to 215,000 late answers on one set, and 861,000 on another. So only rows of one set compare.

| What changed | Late, of 7.2 million requests | `unsettled` |
|---|--:|--:|
| The baseline, a few commits early | 4,631,794 | 0 |
| Relays; shedding at the door | 608,702; 876,007 | Some: [a throttled backlog](fan-out.md) |
| More patience after a brief reign; no optimising compiler | 2,010,637; 219,788 | 0 |
| The load sent from two machines: it never recovered | 23,870,605; 23,822,424 | 5,223; 10,358 |
| From here with TLS. [Windows](overload.md), and [fronts](fan-out.md) | 334,264 | 0 |
| The same with the optimising compiler | 12,092,827 | 1,265 |
| One entry in flight, and a touched heap that was free to shrink | 14,586,009 | 12,854 |
| Three in flight; entries sized by time | 952,161; 584,557 | 0 |
| `c639c53`: a partition met the backlog | 11,665,042 | 4,151 |
| `dd2dc3b`, five runs | 51,635 to 214,694 | 0 |
| **A slower set:** `6836501` | 861,261 | 0 |
| [Fewer packets](fan-out.md), but no start-up cache; with longer gaps too | 1,717,728; 1,199,555 | 0 |
| The same, with the optimiser for the ledger alone; for all our code | 2,414,299; 2,953,956 | 0 |
| The cache again, a window between sites, callers before IDs | 859,117 | 0 |
| The optimiser as `SCHED_IDLE` | 670,700 | 149* |
| The optimiser at nice 10 (shipped) | 706,318 | 0 |
| **A faster set:** the same, with a first heap of 768 MiB | 199,450 | 0 |

\* And 83 in a run on two cores: a balance was called incomplete because IDs trailed its poll. Reads now wait for them.
About `05ff1e4`, two cores had 459 late answers and four had 2,113; two had 959 about `8348e87`. [Later runs](after-an-outage.md) were traced answer by answer.

**The backlog is above capacity.** The site is without power for 12 s and takes 9 to 12 s more to start. Requests with minted IDs cannot go
elsewhere, so about 250,000 are then waiting. Each is retried every 3 s, and with the new calls that offers over 100,000 a second.
A cold one-core leader serves about half of that, and every refused attempt counts as late. No pacing can change when the workload retries.
With two cores, or a quicker one, the same site may serve nearly all of the backlog in time.

**Where a start goes.** 3 to 6 s pass before the ports open, over a third of it in the quick compiler. Replaying the log takes 2 to 9 s more, while the
door answers retries on the same core, and a site waits for its slowest node. We removed what was plainly waste: reading every command's options, stretching
the password of a key store in memory (0.4 s), and half of the handshakes. It hardly shows. Even an instant start would leave 170,000 waiting.

**For its first seconds a new leader served almost nobody,** though it was fully busy. Reading its traffic and the code gave three causes. They were not measured apart.
- Other sites passed on retries with no window, and sent each again after 100 ms. It took in 8 MB a second in order to refuse them.
- Each entry took 6,000 of the IDs that other sites had saved up, and so had room for only 1,000 requests. IDs now get [what fresh calls leave](fresh-calls-first.md).
- Six of the nine wiped nodes copied from one relay, the first to report, at 75 MB a second. Every commit needed that node. Sources now take turns.

**A partition that met a backlog** sank `c639c53`. A partitioned site told a caller to retry after 150 ms, while windows let a call wait for 250 ms or more.
So calls were committed, answered `unavailable` and sent again: in `FloodedSiteTest`, not one of 320,000 got a yes. A call that waits only for the site's
own backlog now waits on. That costs such calls their 200 ms, which an overloaded site misses anyway.

**A node with one core** differs in two ways. Its fixed young generation, which spares it the first touch of new pages, is now [every node's](cold-starts.md#memory).
- Its optimising compiler runs at nice 10. At full priority it took 25 to 45% of a cold node. Without it, a warm node's loop took nearly twice as much,
  and 60 nodes could not carry 100,000. As `SCHED_IDLE` the loop stalled for up to 800 ms in arbitrary places, presumably spinning on something that the starved compiler held.
- It rests after each step of background work. That is argued from profiles; its gain was lost in the noise.

Followers wait longer for a leader that is overworked, which they tell from a dead one by [its pulse](failover.md).
