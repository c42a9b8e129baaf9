# Recovering on one core

**The problem.** `workloads/wipe.json` on 26 one-core machines, with real power loss and packets dropped by the kernel,
keeps every promise but the one about time. A site that comes back meets all its callers' retries at once, in cold code, on
the core that also compiles it. At worst it never gets out from under them. **It has recovered in the last five runs, but `late` is never zero.**

Each row is one run of the same workload and seed. Nothing was overspent, lost, charged twice or wrongly refused in any.
These machines vary: one build's median wait at 3 nodes went from 3 to 11 ms within an hour, so small steps prove nothing.

| What changed | Late, of 7.2 million requests | `unsettled` | After the total loss of power |
|---|--:|--:|---|
| The baseline, a few commits early | 4,631,794 | 0 | |
| Relays; shedding at the door | 608,702; 876,007 | Some: [a throttled backlog](fan-out.md) | |
| That mended; a rehearsal at start; more patience after a brief reign | 2,010,637 | 0 | |
| No optimising compiler | 219,788 | 0 | Not repeatable |
| `3300ba6`, with the load sent from two machines | 23,870,605 | 5,223 | Leaders changed without end |
| Patience lasts while the new leader is overworked | 23,822,424 | 10,358 | One leader, overloaded to the end |
| From here with TLS. [Windows](overload.md), and [fronts](fan-out.md) | 334,264 | 0 | Backlog gone 10 s after the election |
| The same with the optimising compiler | 12,092,827 | 1,265 | Overloaded to the end |
| Three entries in flight, a start-up cache, 4 ms between entries | 321,062 in one sender's half | 0 | 12 s, and two more elections |
| One in flight; a heap that is touched in advance | 14,586,009 | 12,854 | Overloaded to the end |
| Three in flight, the heap as shipped; 60 other machines busy | 952,161 | 0 | 14 s |
| Entries sized by time | 584,557 | 0 | 11 s |
| `c639c53`, on fresh and slower machines | **11,665,042** | **4,151** | Five elections. Nearly clear when the next cut came, then overloaded to the end |
| `dd2dc3b`, five runs | 195,710; 117,599; 192,634; 51,635; 214,694 | 0 | Backlog gone 14 to 16 s after power returned |

The independent check recorded beside the last twelve. In two of the last five it reported one yes without a majority. Each came from a node 10 or 17 ms
after that node was listed as frozen, and its clock was 25 ms behind the recorder's; both yeses replayed after the power loss. Two readers put them down to the clocks,
which were set right for the last two runs. It found nothing else wrong.

**A partition that met a backlog** was what sank `c639c53`. A partitioned site told a caller to retry after 150 ms, while windows let a call wait for 250 ms or more.
So calls were committed, answered `unavailable` and sent again. `FloodedSiteTest` showed it: of 320,000 calls in a second, not one got a yes. A call that waits only for the site's
own backlog now waits on, and over 150,000 do. That costs such calls their 200 ms, which an overloaded site misses anyway. The five runs since had no backlog left at the cut, perhaps
because the machines were faster, so they do not test this.

**Even the good runs have a backlog above capacity.** The site is without power for 12 s and takes 9 to 17 s more to start. Requests with minted IDs cannot go
elsewhere, so 220,000 to 280,000 are then waiting. Each is retried every 3 s, and with the new calls that offers 95,000 to 115,000 a second.
A cold one-core leader of 20 serves 50,000 to 70,000. Every refused attempt counts as late, and no pacing can change that: the
workload fixes when retries come. It would take a leader twice as fast. The rest, from a few dozen to some thousands in a run, came while a link fell silent
for a moment, or a small site's leader had no idle time. We saw no stall of our own at the silences that we looked into, and suspect the tunnels between these machines.

**A node with one core** therefore differs in three ways.
- It does without the optimising compiler, which took 25 to 45% of every node for minutes. So handles and capturing lambdas are dear on its hot paths.
  A node that runs for days would presumably gain from the optimiser; that was not measured.
- It keeps a young heap of 64 MiB and gives no memory back, since the first touch of a page cost these machines 3.6 s a GiB. Touching the heap in advance was the
  wrong cure: it shrank, grew again inside a pause, and stopped nodes for up to 2.5 s.
- It rests after each step of background work. That is argued from profiles, in which writing a table of IDs doubled the time of a commit; its gain was lost in the noise.

Followers wait longer for a leader that is overworked, which they tell from a dead one by [its pulse](failover.md).
