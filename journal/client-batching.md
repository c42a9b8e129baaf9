# Batching in the client library

**Problem.** One process must make 400,000 attempts a second and leave the machine to the nodes. A
gRPC message, or waking a thread, costs far more than encoding a call.

**Measured.** One thread called `EscrowClient.attempt` at a fixed rate, with 32-character IDs,
against the tests' `AgreeableNode` in the same JVM, over loopback without TLS. The figure is the
process's CPU per call, both ends, without the calling thread. Each is a 3 s window after two
windows of warm-up, in two runs of a throw-away driver on a busy machine.

| Calls a second | Send as soon as possible | **At most one batch a millisecond** |
|---|---|---|
| 33,000 | 34.9, 34.1 µs | 8.0, 11.7 µs |
| 400,000 | 3.1, 3.5 µs | 1.0, 1.1 µs |
| 2,000,000 | 0.9, 1.1 µs | 0.8, 0.9 µs |

Both kept up at every rate. Pacing cuts the cost to about a third at the rates that matter, and adds
up to a millisecond to a commit that takes several. A call after a quiet spell leaves at once. While
calls keep coming, the client's thread collects them once a batch and callers never wake it. A quicker pace for nodes with processors
to spare [cost too much CPU](cpu-per-redemption.md#at-33000-a-second).

A site that answers slowly is sent [fewer batches](fan-out.md#where-the-wait-went), down to one in 8 ms.

**Argued, not measured.**
- Replies that are a first yes from this site travel as two packed lists of numbers. Calls stay one
  message each, which stock clients find easier to write, and whose cost is mostly their two strings.
- Open attempts live in a ring indexed by tag, and a run of tags shares one timer. A heap by deadline
  would keep every finished attempt that is younger than one slow attempt.
- Each stream has its own gRPC channel. A shared one redials on its own back-off, which starts at a
  second and which the simulator could not run.
