# Getting entries to a large site

**The problem.** In the first run of `wipe` on separate one-core machines, the leader of 20 was at 97%
of its core while serving 20,000 a second, and a commit took about 80 ms. It made up to 600 entries a
second and sent each to 19 nodes. These machines talk through tunnels that use the same core, so a
packet costs more than on a real network. Each figure here is one run.

**Chosen.** From 8 nodes up, the followers form about as many groups as each has members. The leader
sends to one relay in each, which passes the entry on and gathers the group's reports (`FanOut`,
`Relay`). Entries are at least 0.2 ms apart for each node, up to 4 ms. Relays change no message, so
the log's safety argument is untouched. Direct fan-out is the commit tagged `baseline`.

| 20 one-core nodes | Rate | The leader's core | Waits |
|---|---|---|---|
| Direct, 1.6 ms between entries (`wipe`, late in the run) | 20,000/s and its retries | 97% | Local reads took about 85 ms, and it never recovered from the retries |
| Relays, 4 ms between entries (`one-site`, scale 0.5) | 50,000/s | 56% | The slowest of each second was mostly under 20 ms |

The two rows are different workloads, and relays and pacing were not measured apart. The first also
suffered from [a quadratic map at the door](overload.md), found later.

**Wrong guesses.**
- *That the leader should send directly when no relay looks fit.* None looks fit when the leader
  itself has stalled. A site of 60 went through 12 terms while opening its accounts, and its leader sent about twice the
  bytes that its relays needed. It now keeps its relay, resends at most 512 KiB a tick, and makes smaller entries.
- *That a backlog's window could follow the link's measured speed.* A cut looked like a slow link, and
  ten seconds' worth of IDs then took over 20 s to cross, which failed the audit. A gap in the receipts now
  resets the estimate. Doubling the window whenever the link seemed calm also failed: it overshot a slow link.

**Where it stands with 60 nodes.** 50,000 a second passed with p50, p99 and p99.9 of 10, 61 and 89 ms, and the
leader 83% busy, half of that outside the JVM. At 100,000 it kept up for 3 s, then met a stall, and the retries
held it over its capacity. The stall came at about 1.2 million IDs in two runs, so we suspect that all nodes write
their first table of IDs at once. Next: stagger that, shrink the entries, and move the door's work to the followers.
