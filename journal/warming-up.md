# Warming up every role in spare time

Status: current, but a restarted node now [waits for five minutes first](bug-restarts-burn-the-machine.md), and [real load ends the warm-up](the-stumble.md#the-warm-up).

**Decision.** Once a node is ready, a background thread loads a small cluster of real nodes in memory (`WarmUp`). The JVM then optimises the code of a leader, a front, a relay, a steward and the index before the node needs it.
The thread works only while 30% of the machine is idle (`SpareTime`), so it does not delay a restart or a site's return. Training plays the same load, so that its profiles cover both kinds of host.

## The problem

`peak.json` had 34 to 417 late answers at `ee897709`, and 5,500 to 129,000 at `654d4914`, nearly all in the first seconds. On real one-core machines the compilers took a third of the core when the load began, and again for each new role.

We sampled every thread's time on a core and in a run queue, for the first seconds of `peak.json` on 36 nodes and a 32-core virtual machine. Each row is one run, and none went on to its audit.

| Build | Late | The optimiser's cores in the first 2 s | The host's delay, CPU s |
|---|--:|--:|--:|
| `ee897709` | 39 | 6.1 | 52 |
| `d33c359e` | 151,622 | 10.1 | 38 |
| `d33c359e`, with a profiler attached | 20,204 | 7.5 | 8 |
| `d33c359e`, with a young generation that may grow | 80,566 | 10.7 | 3 |
| `d33c359e` | 19,128 | 9.5 | 1 |
| `ee897709` | 10 | 6.6 | 1 |

**The fixed young generation was not the cause.** The newer build compiles about half as much again at its first redemptions. That is only half a second for each node, but all 36 do it at once.
The worst loops then ran for 15% of the first second, and waited for a core for 82%. We did not find which commits added the work.

The start-up cache holds profiles, but no machine code. A method that training found hot is optimised after about 2,000 calls, so nothing that only redemptions use is ready before them. `AOTCompileEagerly` left `Redemptions.redeem` in the quick compiler's code too.

## What the warm-up gains

These runs had 910,000 accounts, and 8 s at about half the peak's rate before the peak. They are of one build on the 32-core machine, with the warm-up switched off and on.

| | Late in the first 8 s | Longest local wait then, ms | The optimiser's cores in the first second | The host's delay, CPU s |
|---|--:|--:|--:|--:|
| Off, nodes at the driver's priority | 218,621 | 4,328 | 13.9 | 963 |
| Off | 1,245 | 569 | 10.0 | 37 |
| **On** | **0** | 131 | 2.5 | 1 |
| On, nodes at the driver's priority | 0 | 148 | 2.6 | 1 |

The host was busier for the first two rows, so compare the optimiser's cores more than the late answers. Two more runs with the warm-up passed their time limit, when the host's delay was 1,351 and 1,797 s.

The next runs had two sites of three nodes on four cores, without eager compiling, as on small machines. The load of 16,000 calls a second began 40 s after the opening, and both leaders were killed 10 s later. Each row is one run.

| The optimiser's CPU seconds on six nodes | In the load's first 10 s | In the 10 s after the kill |
|---|--:|--:|
| No warm-up | 19.2 | 11.8 |
| **With it** | 7.8 | 7.1 |
| With it, and no queued compilation ever dropped (`TieredCompileTaskTimeout`, not kept) | 8.0 | 5.8 |

What remains is mostly Netty, gRPC, TLS and files, which a cluster in memory does not use.

## What it costs

The thread takes about 6 CPU seconds, and the compiling that it brings forward about 7 more. It holds up to 65 MB of heap for a small site and 130 MB for a large one, until it ends. A machine that is never 30% idle never finishes, and keeps that memory.

**It may lengthen the tail while it runs.** In [one run of `one-site`](benchmarks-before-1-1.md#one-site-beside-its-peers), a light load followed floods that had begun as the nodes started. For those 16 s the three nodes took about 40 CPU seconds more than the previous release's, and p99.9 was 72 to 83 ms against 12 to 16.
Three warm-ups cost about that much, so we infer that they ran then. Repeat that run once the nodes have logged the warm-up's end. If the warm-up is the cause, look first at the collector's pauses.

## Not chosen

- **Warming up before serving** would add those seconds to every restart.
- **Running `Training` inside a node** would cover the sockets too. But a production node would then open ports and sync files that are no part of its work.
- **Nodes at the benchmark driver's priority.** We guessed that Linux stacked the nodes' threads on a few cores because of their niceness. They waited just as long without it.
