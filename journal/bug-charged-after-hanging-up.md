# An ID was charged after its caller had hung up and been refused

**Partly superseded** by [asking only the caller](only-the-caller-revives.md): a door no longer vouches for its caller.

**How it showed.** A caller timed out at a paused node, was told `insufficient` or 404 by another, and topped up. The first attempt was charged when the node woke.
An independent check found 76 such IDs in 20 runs of ordinary pauses and kills.

**Cause.** [A refusal was final](final-refusals.md) only for attempts that a node had told `unavailable`. A node took every caller to be waiting as it read the call, and promised the log that it would wait for 150 or 186 ms more.

**Fix.** No caller is assumed to wait any more, and the promise is gone.
- Every redemption carries the earliest time at which it can have reached its node. Each door thread goes round its sockets every 20 ms, and what it reads came after it last found that socket, or its port's queue of connections, empty (`Arrivals`).
  The client library's batches carry their own date.
- The ledger calls an attempt *stale* if a refusal or a lookup of its ID may have come since then (`RecentRefusals`), and does not charge it.
- The leader asks the node that took the call whether the caller still waits (`StaleAttempts`). The door first [makes a round trip to the caller](bug-lost-hang-up.md), and reads what its sockets hold. It says yes only if the connection or call is open and, on a stream, the call's timeout cannot have ended.
  A yes dates the attempt by the question. [A parked attempt keeps its place meanwhile](bug-stale-forward.md).

**Tests.** `FinalRefusalsTest` has a paused node, a far attempt, a random game of callers who hang up, and again the broken connection that an earlier change had taken out. `PausedDoorsTest` has real sockets.
The workloads' `charged_twice` no longer excuses an attempt that timed out.
On real processes, `testing/blackbox/spot paused_node_charges_after_a_refusal grpc_deadline_then_404` now holds.
`testing/blackbox/run --seed 7101 --sites iad,fra,sin --duration 110 --rate 30 --faults pause_follower,pause_leader,pause_half,kill_leader,short_cuts` had 85 timeouts and broken connections in 35,567 calls, and no wrong answer.

**Cost.** A byte for each redemption in the log, and a search of the recent refusals. Each door thread wakes 50 times a second. A retry within about 20 ms of its refusal, or a round trip if it is forwarded, waits for one question to its node.
A caller that shuts its side of the connection after sending looks like one that has hung up, so if its attempt is stale it gets `unavailable`. The ledger's rules, the briefing and the peers' frames have new versions.

**What went wrong first.** We took a port's queue for empty when a trip had accepted fewer than 16 connections, but Netty on epoll accepts one a trip. `PausedDoorsTest` found that.

**An independent attempt to break it** ran `PausedDoorsTest` with TLS too, and hung up behind a full pipeline. Both held. It found three bugs, which are fixed.
- Netty read at most 4,096 sockets on a trip. So after a pause, a hang-up on any other could be missed, and its call dated too late. A trip now reaches more sockets than the ports admit (`ArrivalsTest`).
- The date of an undated stream stood still while the stream was held back, so that after 3 s its redemptions could all be stale and seem given up. A batch is now dated by the flow-control window that let it in (`KeptBatches`, `PausedDoorsTest`).
  That window is therefore fixed at 1 MiB, where gRPC used to widen it for a far caller.
- A session kept the times of its largest burst, which no limit on memory counted (`TicketsTest`).

**A hang-up behind unread bytes was still missed.** The door said yes after one trip round its sockets, whatever that trip had left unread. We reproduced four cases on real sockets.

| Case | Fix |
|---|---|
| A gRPC call is cancelled behind more than one trip reads | The door waits until the socket has been found empty. After a backlog it waits 100 ms more, for what its closed window has held back (`Arrivals.awaitRead`) |
| An HTTP caller closes behind more pipelined requests than the node will read, so that its close never arrives | The door does not vouch for a connection that it is not reading |
| Without epoll, a close behind a full pipeline is not reported | A full pipeline reads on for 64 KiB without decoding |
| Without epoll, a trip reaches only about 1,000 sockets | A sweep makes one trip for each 256 sockets |

A pipeline that is always full is now dated by the size of its buffers, as a stream is (`BufferAge`). Otherwise all its calls would be stale after 3 s, and none could be confirmed.
The tests are in `PausedDoorsTest`, `ArrivalsTest` and `WithoutEpollTest`, and each case failed before. None was run on a cluster.

That has a cost. A caller with over 256 requests and 64 KiB more unanswered on one connection gets `unavailable` for a stale attempt.
An HTTP socket's receive buffer is fixed at 128 KiB, and a full pipeline holds up to 64 KiB more.

**An independent attempt to break it,** by reading only, found no way to a wrong yes. A connection that has a backlog in every 100 ms gets no confirmation while that lasts, so its stale attempts are `unavailable`.

## What cannot be cured
A proxy, or the network, may hold a request that has no date until its caller has timed out, been refused and topped up. Plain HTTP requests have none, and nor do unary gRPC calls, whose deadline is a duration, or batches without `sent_node_nanos`.
It takes no proxy: after an outage, TCP resends what was not acknowledged, even from a socket that has been closed, and a gRPC connection outlives its calls. An independent tester saw that hundreds of times under load.
The node then gets the same bytes, at the same time, as it would from a caller who retries after that top-up, and the contract requires that retry to work.
No design can treat the two differently. We tried to refute this with a probe, since a closed socket answers `100 Continue` with a reset. But a proxy that holds the request acknowledges the probe itself, and since any request may have been held, every one would need a probe. A token that each retry must carry would work, and is a date by another name, which plain callers do not send.
The client library dates its attempts and waits out their deadlines, so it has no such limit.
`FinalRefusalsTest.anUndatedAttemptThatAProxyHeldUntilAfterATopUpIsNotCharged` shows it, and is expected to fail.
