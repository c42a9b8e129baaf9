# Tests give their nodes ports below the ephemeral range

**The decision.** A test that starts real nodes takes their ports from `FreePorts`, between 20,000 and 32,000. The bench already stayed below the ephemeral range.

**The problem.** `MembersIT` once gave up waiting for its site to grow from 3 nodes to 20, and kept no logs. It had asked the system for 60 ports, closed them, and started 17 of the nodes
several seconds later. Meanwhile the system could give those ports to any process that asked for one. Every starting node asks, for `DoorRehearsal`, and here Linux chose among only about 7,000.
A node whose port was taken exited with "Address already in use", as it should, and the test waited for it in vain.

**How we knew.** We ran the test repeatedly on a busy machine, alone in a network namespace (`unshare -n`), and kept the logs. A narrow `net.ipv4.ip_local_port_range` makes the collision frequent.

| Ports from | Ephemeral range | Runs | Failed |
|---|---|--:|--:|
| The system | 32768 to 60999 | 28 | 1 |
| The system | 40000 to 42999 | 6 | 3 |
| `FreePorts` | 40000 to 42999 | 34 | 0 |

In every failed run a new node had exited for that reason. The first failure left no log, so we only infer that it had the same cause.

**Wrong guesses.** We suspected the recent changes to catching up, to the choice of relays and to the heap. No run pointed to any of them.

**Why the test changed and the node did not.** A rehearsal without a port would remove one taker, but any other process on the machine could still take the port. The test's load, limits and checks are
as they were. It now also fails at once, with the node's log, if a node that should be a member exits.
