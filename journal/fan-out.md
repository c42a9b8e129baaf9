# Getting entries to a large site

**The problem.** In the first run of `wipe` on separate one-core machines, the leader of 20 was at 97%
of its core while serving 20,000 a second, and a commit took about 80 ms. It made up to 600 entries a
second and sent each to 19 nodes. These machines talk through tunnels that use the same core, so a
packet costs more than on a real network. Each figure here is one run.

**Chosen.** From 8 nodes up, the followers form groups: three at 20 nodes, and five at 60. The leader
sends to one relay in each, which passes the entry on and gathers the group's reports (`FanOut`,
`Relay`). Entries were then 0.3 ms apart for each node, up to 6 ms; they now [follow the leader's idle time](pacing-a-site.md). Relays change no message, so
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
  bytes that its relays needed. It now keeps its relay, and resends at most 512 KiB a tick.
- *That a backlog's window could follow the link's measured speed.* A cut looked like a slow link, and
  ten seconds' worth of IDs then took over 20 s to cross, which failed the audit. A gap in the receipts now
  resets the estimate. Doubling the window whenever the link seemed calm also failed: it overshot a slow link.
- *That a heartbeat may name any entry a tick old.* It overtook large ones, the followers said that they lacked them, and an overloaded leader
  sent 33 MB/s where its relays needed 13. Large entries are now given longer.
- *That a new leader can send its uncommitted entries to everyone.* With 59 copies of three large ones, a site went through 18 terms in 7 s. They now go through the relays.
- *That a fixed size suits every entry.* Opening an account takes five times as long as a redemption, and three such entries in a row cost a leader its
  place. An entry is now as large as can be applied in 25 ms (`EntrySize`).
- *That the kernel's acknowledgements were half of the packets, and could be delayed.* `TCP_QUICKACK` saved about a tenth, and was dropped.

**Fronts.** At 20 nodes with TLS the door took 35% of the leader's core and its loop 22%, and 100,000 a second collapsed to about 50,000. So from 8 nodes up clients call the last few working followers
of the list, whichever has the fewest calls open. These read, check and fingerprint the calls, and pass them on at a pace that the leader sets. The same machines then carried 100,000.
It costs a hop. Spreading calls over all followers was argued away: a packet costs these machines up to 100 µs, and the leader would answer 59 nodes after each entry.

**Relays and fronts are different nodes,** though clients and the leader exchange no list. Relays come from the first half of the followers that take entries, and a group with none there borrows one.
Fronts are the last followers that answer the client: four, or the square root of the site's size if that is more, so seven at 60. A front that fails or leads is replaced by the next node down.
While a majority works the two sets cannot meet, and six followers or fewer are served directly (`FanOutTest`, `LargeSiteTest`). A front relays only if no node of the first half keeps up, since commits come first.

**Entries in flight.** With one at a time, a backlog was worked on by leader, relays and followers in turn, at 35,000 to 55,000 a second in `wipe`. A full entry now goes at once,
up to three, which gave 50,000 to 73,000. One at a time is `27c97bb`.

## Where the wait went

Sites of 60 then had a p99.9 of 290 ms at 50,000 a second, and mostly collapsed at 100,000. We timed each stage inside the nodes, with a watchdog that took the loop's
stack whenever it stalled, and ran five variants at once on five sites of 20. Each row is one run at 50,000 a second, on machines of its own.

| | Leader's packets a second | Its core | Queue; commit, ms | p50 | p99 | p99.9 ms |
|---|--:|--:|--:|--:|--:|--:|
| A connection each way | 3,200 | 66% | 11; 11 | 35 | 91 | 220 |
| One shared connection | 2,000 | 65% | 15; 11 | 38 | 319 | 668 |
| And clients that pace themselves | 1,300 | 52% | 11; 10 | 39 | 209 | 332 |
| And entries 6 ms apart that overlap | 2,100 | 72% | 3; 9 | 31 | 138 | 221 |
| No overlap, but the optimising compiler | 1,800 | 50% | 7; 8 | 31 | 117 | 268 |

**A packet costs these machines about 65 µs, and a byte 7 to 14 ns,** which was more of the leader than all its own work. Half of the packets were bare acknowledgements,
since each connection carried one direction; `TCP_QUICKACK` cannot stop those, but an answer on the same connection does. A client now sends eight batches in the time of the site's quickest answer,
and each front [one message for each entry](pacing-a-site.md#fronts-batches). The leader has fewer relays than they have followers, since it has more else to do.

**The median is travel.** A round trip takes 1 to 1.4 ms here, a call makes four, and a commit took 8 ms even with the leader half idle. So up to three entries are now out at once.

**The tail was none of those:** it was the same in every row. The watchdog found the loop allocating a table of 44 MB, for 100 to 300 ms, because the spare had been made too small.
Next came buffers of 4 MB for checkpoints, now 256 KiB, and collections that such arrays set off. With those mended and a heap that was touched in advance, the slow set of machines
went from 35, 118 and 233 ms at 100,000 a second to 25, 67 and 90. What remains is mostly a lone stall of the leader or a front, some of it the host's: a bare loop on these machines stalls for over 10 ms every few seconds.

**Tried, and no better.** Huge pages without touching them. The serial collector, which paused for up to 200 ms.

**Not built.** *The fastest machine leads:* one machine's speed changed twofold between runs, so the lead would keep moving. *Naming an account by its row in an entry* would take it from 35 bytes to 22, and by our estimate save a leader of 60 an eighth of its core.

## Where it stands

[past-benchmarks.md](past-benchmarks.md) has the figures. One site of 60 now carries 200,000 a second, at which its leader sends 39 MB a second and a relay 76. At 300,000 every size collapses.

**Twelve sites cost a leader a third of its core before any call does.** It was half, and under faults it led to [a storm of elections](election-storm.md), where the cures are.
