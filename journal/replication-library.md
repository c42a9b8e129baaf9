# MicroRaft, driven from outside

**Problem.** A site needs a log in which up to 60 nodes vote, that fails over within 500 ms and runs unchanged in the simulator. We did not want to write consensus.

**The library.** The prototype's figures, p50 / p99 ms until 31 of 60 machines had synced, at 100 batches a second: MicroRaft 0.9 5.9 / 43, SOFAJRaft 1.4.1 42 / 93,
Apache Ratis 3.3.0 474 / 616. We did not repeat them. MicroRaft is also the one whose executor, clock, store and transport all plug in.

**How to hold it.** Only the second way was built; the case against the first comes from reading MicroRaft's source.
1. Use its `RaftNode` interface alone, with a clock 40 times fast, and correct it by forging and dropping messages. But it allows one request in flight per follower and
   resends it on a timer, so a slow disk looks like silence and draws copies of a megabyte. Its election noise is a constant. A leader counts itself as soon as `flush` returns.
   Its match index never falls, and it probes back one entry per round trip.
2. Treat it as a passive object. Its timers are dropped, and one class (`Consensus`) calls public methods of its implementation: campaign, take this message, these indexes are synced.

MicroRaft still grants and counts votes, matches and truncates logs, applies the commit rule and switches members. We own the timing, the flow of entries, and which
acknowledgements it hears of. **The price:** `Consensus` depends on `io.microraft.impl`, so a new version needs that class read again. The jar is unmodified.

**What follows.**
- An entry is encoded once and the same bytes go to every follower, without waiting for the last. Nothing is broadcast after a commit. Relays can go into `Peers.sendAll`.
- Timeouts count 25 ms ticks, and a stall of the node's own loop is one tick. A whole site paused for 2 s keeps its leader.
- MicroRaft swallows exceptions, so its callbacks only take notes. Entries are applied after it returns, and each call ends by checking that it agrees with our copy of the log.
- Two more traps. It learns no term from a refused pre-vote, so the best log could be refused for ever (found by reading). And it shuts down on replaying its own removal,
  even if it has been added again since (found by random faults).

**Measured.** From a leader's kill until entries commit again.

| | 3 nodes, median / worst ms | 20 nodes |
|---|---|---|
| Simulated, 31 kills at 200 entries a second | 281 / 366 | 245 / 261 |
| Real processes, longest gap between yeses over HTTP, 10 kills, light load, on a very busy machine (load average 130 on 32 cores) | 390 / 844 | 354 / 667 |

An entry of 100 bytes costs a whole simulated site 5.9 µs of CPU with 3 nodes and 47 µs with 20, the simulated disks and wires included (one run, on a busy machine).
