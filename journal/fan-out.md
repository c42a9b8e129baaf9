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

**Fronts.** At 20 nodes with TLS the door took 35% of the leader's core and its loop 22%, and 100,000 a second collapsed to about 50,000. So from 8 nodes up clients call the last four nodes
of the list, whichever has the fewest calls open. These read, check and fingerprint the calls, and pass them on at a pace that the leader sets. The same machines then carried 100,000.
It costs a hop. Spreading calls over all followers was argued away: a packet costs these machines up to 100 µs, and the leader would answer 59 nodes after each entry.

**Entries in flight.** With one at a time, a backlog was worked on by leader, relays and followers in turn, at 35,000 to 55,000 a second in `wipe`. A full entry now goes at once,
up to three, which gave 50,000 to 73,000. One at a time is `27c97bb`.

**Where it stands: the targets are missed.** `workloads/one-site.json` with TLS, one run a row. No rate that was tried kept p99.9 within 50 ms, so there is no plot of the highest that does.

| Nodes | A second | p50 | p99 | p99.9 ms | `late` | Build |
|--:|--:|--:|--:|--:|--:|---|
| 3 | 10,000 | 13 | 74 | 240 | 8,125 | `c05cf02`, whose window [refused too readily](overload.md) |
| 3 | 25,000 | 10 | 55 | 268 | 371 | Just before it |
| 3 | 50,000 | 38 | 174 | 210 | 1,075 | The same |
| 20 | 25,000 | 18 | 34 | 59 | 0 | `3a1f4a0` |
| 20 | 25,000 | 29; 27 | 75; 107 | 235; 260 | 0; 0 | Just before `c05cf02`, on the same machines; `c05cf02` on others |
| 20 | 50,000 | 24 | 68 | 127 | 0 | Just before `c05cf02` |
| 20 | 100,000 | 21 | 158 | 556 | 24,333 | `3a1f4a0` |
| 60 | 25,000 | 29 | 147 | 256 | 0 | Just before `c05cf02` |
| 60 | 50,000 | 75; 35 | 302; 162 | 449; 290 | 13,674; 978 | Between the two; `c639c53` on fresh machines |
| 60 | 100,000 | 34; 67 | 187; 251 | 279; 364 | 2,078; 113,613 | Two of six runs. In the other four, retries piled up |

Every other counter was zero in the runs that were let finish. At 100,000 the outcome hangs on which machine leads: applying a request took 1.3 µs on some and 4 on others, and a slow leader carries
85,000 to 100,000. Before fronts, and without TLS, 60 nodes gave 10, 61 and 89 ms at 50,000 on other machines. So the later steps may have lengthened ordinary waits, as the two rows for 20 nodes at 25,000 also
suggest; the machines' own drift was as large, and we could not tell the two apart. All nodes writing their first table of IDs at once was suspected of the old collapse. It lengthens commits, but the
limit was the door and the size of entries.

Not run: 40 nodes, a relay's or leader's death at 60, and the whole customer, since its largest site does not hold its share.
