# A starved door thread makes callers wait instead of turning them away (open)

**Problem.** `NodeIT.aFloodedNodeTurnsCallsAwayUnchargedAndRecovers` floods one node and waits for
an HTTP 429. It passed on 32 cores and failed when node and flood shared two.

**Measured,** on a busy machine, with 32,000 calls kept open on each stream:

| Cores | Flood | Seen |
|---|---|---|
| 32 | 8 streams of local reads | No `overloaded` at all, at 200,000 to 330,000 answers a second |
| 32 | 16 streams of redemptions | `overloaded` in every second |
| 2 | 16 streams of redemptions | None once warm. Five HTTP calls took 1.6 to 3.3 s, and all got 200. At most 67,000 calls were open inside the node |

The test first used the reads, and was changed to redemptions on the belief that reads were too
cheap to overload a node. The two-core run suggests that both failures have one cause.

**Argued.** The node sheds by the calls open in the lobby and by the age of the leader's queue. When
the door thread is the bottleneck, the backlog lies before both, in the streams' buffers. The door
could shed by how late its own timers run, or per stream by a batch's age. Neither has been tried.
