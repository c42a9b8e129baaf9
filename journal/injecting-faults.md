# Injecting delays and faults into real processes

**Problem.** `demo` and `bench` must delay, cut and break real nodes from outside their code, on a laptop or in a
container, with no root. Every figure here was taken on a 32-core machine that other work kept busy; its load average is given.

## The network: a proxy with a port for each ordered pair of nodes

| Option | Verdict (argued; only the last was built) |
|---|---|
| `tc netem` in network namespaces | True packet loss, but needs root and Linux |
| Hooks in the node's transport | Tests code that production does not run |
| A proxy that reads who is talking from the handshake | Blind once peers use TLS |
| **A proxy where the port dialled tells sender and receiver** | Needs only a cluster file for each node; 1,260 ports for 36 nodes |

On an 11 ms link, a byte arrived later than asked by 0.74 ms at the median and 7.3 ms at p99 with epoll, and by 0.96 and 9.1 ms
with the portable selector (800 samples each, load 130).

Where it differs from a real network:
- A cut holds bytes, up to 4 MiB a connection, and hides a close. But the proxy's own kernel acknowledges them, so a node's
  `TCP_USER_TIMEOUT` does not fire, and a heal delivers the stale bytes at once. **Redialling after a cut needs separate machines to test.**
- A one-way cut stops one direction's bytes. In reality the other direction would soon stall too, for want of acknowledgements.
- Datagrams are delayed and dropped as their link says. Until `1b95e20` they were not carried at all, so earlier runs had no beacons.
- On a connection, loss is a stall of a round trip, or of a timeout if the repair is lost too. No congestion window shrinks.
- The 2 ms inside a site is added between nodes only when the workload unplugs some, and never for clients.

## Disks and clocks: a preloaded shim

`shim.c` is compiled on demand, and only for workloads that need it; with no compiler, the report names those faults as not injected.
It offsets the wall clock and slows syncs. For `power_loss` it remembers what each write destroyed until a sync covers it, puts all
that back on a signal, and freezes the process so that connections hang. It does not undo renames or tear writes; the simulator covers those.
FUSE and device-mapper would do more, and need privileges (argued).

An old disk is copied while the node runs, and what changed is copied again while it is frozen. That took 59 to 114 ms (load about 90).
The report lists these freezes, and no check excuses them.

## Processes

A shell that holds a pipe from the demo kills the nodes when the pipe closes, so not even a paused node outlives a demo killed outright.
A lone node was ready in 1.6 s for 2.8 CPU seconds; in 1.2 s for 1.7 with the quick compiler alone, which the demo uses; and in 0.9 s for 1.7
to 1.8 with a class archive (single runs, load 60). Nodes now have [such an archive](cold-starts.md).

## What we got wrong

- **Watching disturbed the run.** Asking every node four times a second who leads, and every 2 s for its counters, put bursts of work on
  cold JVMs. On two shared cores `smoke` then used 1.65 cores and had 18 late answers (load 35 to 45). Nodes are now asked only just before a fault.
  With that and the next change it had 2, of 503 and 509 ms in the first two seconds, and still used 1.64 cores (load 60 to 70).
  **It has not yet been run on two idle cores.**
- **Every change of a link woke every connection.** Cutting 12 sites apart is 132 changes, and in `racers` the far sites then noticed the cut
  some 140 ms late, as if packets from before it had been held up. A new cut now wakes none. The next run had no late answer there.
- **The network queued behind the nodes.** In a burst the proxy's threads waited for a core 40% of the time, a delay that no network adds.
  With more nodes than cores, nodes under load now run with `nice -n 10`.
- **Optimising compilers on a small machine.** At 300 requests a second they took 0.67 of the nodes' 2.4 cores, and 0.32 in the generator.
  They are off where cores are few.

## The generator's ceiling

Against a stub that answers from one counter in memory, over gRPC, the generator sent and checked all 53 million requests of `peak`.
It held 400,000 a second for the last 29 s, with each second's slowest wait under 50 ms, and reached 1.0 to 1.1 million a second while catching up.
Earlier in that run it had fallen up to 44 s behind, as the load average passed 50; the report said that the rate was not reached. We did not isolate the cause.
A shorter run cost about 11 µs of CPU a request, so the peak needs some 5 idle cores.
