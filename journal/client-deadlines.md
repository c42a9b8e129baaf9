# When may the client library retry?

**Problem.** A refusal is not remembered. If a retry is refused while an earlier attempt still sits
in a paused node's socket, that attempt can be charged after the caller was told no. So an attempt
needs a deadline that a paused node will honour, and a retry must wait for it. But then a lost
attempt costs its whole timeout, and a failover should cost little more than the election.

## Stating the deadline (all argued)

| Option | Verdict |
|---|---|
| A timeout, as in gRPC's own deadlines | It starts when the node reads the call, which a pause postpones. Kept only for stock clients |
| A wall-clock time | The contract allows clocks to be an hour wrong |
| **A time on the node's monotonic clock** | Chosen. Each batch of replies carries a reading; the reading plus the time since is a lower bound |

The client keeps the best bound seen, since a reading that waited behind other replies would cut
deadlines short, and lets it decay by a fifth, [since clocks are slewed](bug-slewed-clocks.md). A date is never [over 200 ms past the last reading](bug-suspended-machines.md#a-date-from-after-the-waking). An idle stream is probed every
200 ms to keep it fresh. `FaultsIT` pauses real nodes to check that nothing enters late.

## How long an attempt gets

| Option | A lost attempt costs | A fetch of rights that takes 480 ms |
|---|---|---|
| One long timeout, say 550 ms (argued) | 550 ms, however quick the election | Answered in 480 ms |
| 250 ms, doubling (built first) | 250 ms | About 730 ms (argued) |
| Retry at once, and distrust only refusals (argued) | Nothing | 480 ms, but two attempts are live at once |
| **250 ms to enter the log, 700 ms to be answered** | 250 ms | 480 ms |

The wrong guess behind the first build was that a retry would join the request already parked.
Reading the ledger showed that it asks the steward afresh, as it must: a refusal proven before the
retry was sent is not an answer to it. So entering and answering now have separate limits. A node
gives a write that has entered 600 ms whatever its deadline, and the client waits on only while the
node keeps responding to probes.

During an election the client holds new calls for up to a second instead of sending them to a
follower that may still believe in the old leader. In `RetrierTest`, on scripted nodes with a 300 ms
election and a call every millisecond, no call waits over 330 ms, be the leader killed or paused.
A follower that still names that leader after it would have noticed a death [is believed](bug-lost-route-to-the-leader.md).

**What it still costs.** After a node's own `unavailable` the client also waits out the deadline,
because a forwarded copy may be on its way. While partitioned that delays a retry by about 80 ms.
