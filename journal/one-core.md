# A new leader on one core

**The problem.** `workloads/wipe.json` on 26 one-core machines, with real power loss and packets
dropped by the kernel, kept every promise but the one about time. Nearly all late answers came in the
ten seconds after a change of leader. A follower has never run the door's or the leader's code. It
gets all the callers and their retries at once, while the JVM profiles and compiles that code on the
same core. The workload and its seed were the same in every run, and each row is one run.

| What changed | Late, of 7.2 million | After the leader was killed | Other counters |
|---|---|---|---|
| The baseline, a few commits early | 4,631,794 | One election | Zero |
| Relays; shedding at the door | 608,702, and 876,007 when run again | Nine terms in 7 s; then one | **The audit failed** both times: [a throttled backlog](fan-out.md) |
| That mended; a rehearsal at start; more patience after a brief reign | 2,010,637 | 10 s of `overloaded` | Zero |
| **No optimising compiler** (`-XX:TieredStopAtLevel=1`) | **219,788** | 2 late answers | Zero |
| `3300ba6`, on fresh machines, with the load sent from two | 23,870,605, counting retries | | **5,223 unsettled**; leaders changed without end after the power loss |
| Patience lasts while the new leader is overworked | 23,822,424 | | **10,358 unsettled**; one leader from 101 s on, but overloaded to the end |

**Chosen.** A node with one core does without the optimising compiler. It was expected to cost CPU and
did not, over these three minutes: 119 s a million against 149. A site was serving 7 s after a total
loss of power instead of 13. A node that runs for days would presumably gain from the optimiser, so
its highest rate is probably lower this way. That was not measured.

Giving *every* new leader more patience was tried first, and broke the 500 ms failover when leaders
were killed in quick succession. Only the successor of a brief reign gets it.

**What is left.** The best row was not repeatable. In it, all but about 900 of the late answers were the 4 s
in which a restarted site turned away 19 s of retries. In the last two rows the site never got out from
under them: refusing a call costs a one-core leader so much that the retries alone keep it full. Nothing was
overspent, lost, charged twice or wrongly refused, but **this is an open failure**. Both the code and the
senders differed from the best row, and which of them mattered is not known. Next to try: refusing at the
followers, or a longer wait in the refusal, so that the leader pays nothing for a call that it will not serve.
