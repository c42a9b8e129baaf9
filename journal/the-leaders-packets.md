# Cutting the packets of a large site's leader

Status: current.

**Decision.** While a large site's leader has under half a processor idle, it is *busy*. The duplicate index's hops, and the calls of nodes that are not fronts, are then *piggybacked* on the relays' messages (`Outboxes`).
Its links to other sites gather more (`Thrift`). In every site, entries are about a quarter smaller (`RequestCodec`).

**An entry is no cheaper for a follower than it was,** and the gap between entries is unchanged. [The last section](#what-an-entry-costs) says where that time goes.

## The problem

On [real one-core machines](one-core-machines.md), the leader of 60 handled 5,000 packets a second at any load. We counted its packets by kind and peer in the simulator, which had matched the real totals.
The load is 107,000 calls a second of the peak's mix, on `one-core` machines. The last column is the steward `iad` among 12 sites of 20. Each cell is one second of one run, before and after piggybacking, which here includes the two smaller cures below.

    testing/tools/peak-on-sites target/iad --sites iad --nodes 60 --rates 107000 --warmup 12 --peak 6 --accounts 0.05
    ./escrow simulate target/iad/peak.json --scale 0.1 --weight 10 --clients 6 --machine one-core
    ./escrow simulate workloads/peak.json --excerpt 3 --accounts 500 --scale 0.2 --weight 5 --clients 10 --full-store --machine one-core --nodes 20

| The leader's packets with data, a second | 20 nodes | 60 nodes | 20 nodes, 12 sites |
|---|--:|--:|--:|
| Entries and reports, with relays | 813; 921 | 1,264; 1,458 | 686; 881 |
| Calls, answers and hops, with fronts | 1,055; 1,083 | 1,119; 1,414 | 1,165; 1,008 |
| The index's hops, with other nodes | 514; 0 | 694; 3 | 906; 2 |
| The leader's own lookups | 485; 0 | 510; 0 | 242; 4 |
| Probes of the direct link | 74; 35 | 271; 131 | 66; 39 |
| Other sites | | | 1,934; 1,999 |

Bare acknowledgements add a quarter to a third, since nearly every packet to or from a node without a duty causes one. A weight of 10 hides nine tenths of the calls that are pinned to such nodes. At the full rate those are 200 a second, and each cost four packets with data.

**The floor** is two packets for each relay and each front in each entry, and one for each further 60 KB. At 110 entries a second that is about 1,800 for 20 nodes and 2,700 for 60, before acknowledgements. It grows with the number of relays and fronts, and no longer with the other nodes.

## What each change gains

Each row is one run, and includes the rows above it.

| | 60 nodes: leader's packets; busy | Its busiest relay | p50 / p99.9, ms | 20 nodes: packets; busy | p50 / p99.9 | 12 sites: busiest leader | WAN waits: p50 / longest |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 5,395; 86% | 92% | 60 / 100 | 3,982; 73% | 49 / 75 | 6,499; 87% | 388 / 480 |
| Piggybacks, with fewer lookups and probes | 3,667; 76% | 93% | 47 / 93 | 2,674; 64% | 41 / 68 | 4,855; 77% | 380 / 482 |
| Smaller entries | 3,623; 74% | 84% | 42 / 70 | 2,567; 62% | 39 / 69 | 4,721; 76% | 378 / 467 |

The leader gains less than its packets suggest, since it spends part of its new idle time on more entries.

**On real machines,** a one-core site of 60 was the steward among 12 sites. Piggybacks alone took its leader from 5,700 packets a second to 4,200. It then barely carried 160,000 calls a second in all, at which it had sunk.
With all of these changes, and with others to its resends, its lookups and its warm-up, it carried 240,000. That is 60% of the peak, so **the target is still missed on one core.**

### Piggybacks

| Option | Verdict |
|---|---|
| Wider spacing between direct packets | It saves packets in proportion to the delay, and far refusals have 20 ms to spare (argued) |
| A front passes other nodes' calls on | It adds the least delay, but only moves the packets to nodes that are nearly as busy (argued) |
| **The log's messages carry them** | It costs no packet. A message waits for the next entry, or goes directly after 30 ms |

Only a busy leader asks for it, since a quiet site has no next entry to wait for. The log treats the bytes as a lossy network would, so its safety argument is untouched. A call that is lost with its relay is found by the existing probe after 60 ms, which goes directly.

A rare call used to ask for the leader's clock first. Entries now keep an earlier answer's reading fresh, but cannot revive a stale one: after a pause they may have lain in a socket, and would cut deadlines short. We also ran the tests of suspended machines and drifting clocks with this forced on in sites of three, and they passed.

**The first version caused storms of refetches.** A direct hop can overtake those that a relay holds, and a gap makes a replica fetch all its streams again. We waited 40 ms for the earlier hop, but an overloaded relay is often later, and the late hop then passed for a second gap.
A real leader sent 15 to 25 MB a second to its replicas, partly for this reason. With the simulator's stalls, waits of 40, 250 and 1,000 ms gave 58, 3 and 4 gaps. A hop now waits a second, and one that comes later is dropped (`Hops`).

That wait is harmless only if a slice's other replicas have another relay. In a site of 20 they did not, since slices went by a node's number modulo 6, and groups modulo 3. Groups now shift every few rounds. A first shift left two groups of seven, and made commits 3 ms slower.

### Two smaller cures

- The leader looked up the ID of every ask that the index had matched, and held the report back for an entry meanwhile. Nearly all such matches are of a grant's own charge, and need no lookup. A match now says whether a caller of this site awaits it.
  The leader could not just skip them, since every replica takes an entry's IDs as looked up.
- A follower without a duty tests its direct link to a busy leader every 3 s in a site of 60, instead of every 0.4 s. So it may take 4.5 s, instead of 1.5, to say that it is not ready. Its calls go by its relay meanwhile, and fronts test as before.

Fronts also ask one owner 16 times in a row, so that each question acknowledges the last reply. We did not measure that apart. Together with the rest, a front of 60 asked 6% more questions with 4% more packets, so the gain is small.

### Smaller entries

The feed's labels had doubled a call to about 68 bytes, which a relay of 60 sends 11 times. A redemption now refers to an earlier one for its account's key and name, and drops the four unused bytes of its ID's key. By our count that leaves about 50.

Sharing any length of a label broke `FeedTest`. With long, similar IDs an entry was a tenth of its events, and a node judges its disk's growth by its log. At most 20 bytes are shared.

### Links to other sites

Once the site's own packets were cut, most of a real leader's were with other sites. Two rules apply while either end is a busy leader of a large site. These runs had the wider gap below.

| 12 sites, at `iad` | Datagrams a second | Packets on connections | Leader's packets; busy | WAN waits: p50 / longest, ms |
|---|--:|--:|--:|--:|
| Neither | 1,660 | 210 | 4,646; 76% | 379 / 476 |
| IDs that nobody awaits do not leave with each urgent packet | 1,630 | 170 | 4,543; 75% | 379 / 472 |
| A short link gathers for up to 30 ms | 1,390 | 210 | 4,406; 74% | 383 / 468 |
| **Both** | 1,340 | 170 | 4,269; 73% | 385 / 491 |

A link gathers for a quarter of what it is shorter than its sites' longest links, and not at all during a cut. The longest links have no time to spare, and still send a datagram for nearly every entry.

## Tried and not kept

| Idea | Result |
|---|---|
| A gap that widens from 75% or 62% busy, instead of 87% | The first changed nothing at 74%. The second saved the leader 4 points, and raised p50 from 42 to 49 ms. In `PacingTest` the first made fronts' calls 10 ms slower than the leader's, instead of 4 |
| [Heartbeats through the relays between entries, and fewer to a lone silent node](the-leaders-packets-heartbeats.patch) | 144 direct heartbeats a second against 145, on `shared-one-core`. The two runs had different leaders |
| [A relay that reports when most of its group has advanced](the-leaders-packets-relay-reports.patch), instead of counting reports | p50 was 43 ms against 42 |
| Four entries in flight, or counting a front's late timer as part of its trip | No steady gain in `PacingTest` |

The last two rows were attempts on a state that we still cannot explain. When relays are nearly full, a front's calls sometimes take 8 ms longer for half a second on end.

## What an entry costs

A real one-core follower without a duty, at a light load and 73 entries a second, spent 11 to 15% of its core on its loop, 6 to 8% on the tunnel, and 3 to 4% on syncs and the kernel's workers.
Nine processes on four cores, with TLS at 8,000 calls a second and about 170 entries, gave this profile of such a follower. It used 0.63 ms for each entry, which held about 47 calls.

| Where | % |
|---|--:|
| Applying the entry, with the index | 32 |
| Writing and syncing the log, on two threads | 16 |
| Sockets and TLS | 11 |
| Background writes | 6 |
| Ticks and status | 5 |
| Answering lookups | 2 |
| MicroRaft | 1 |

An entry takes about ten system calls, and wakes the loop twice and the sync thread four times. Only one hand-over each way could go, with io_uring, which [was bounded at 3.5%](cost-of-an-entry.md#what-we-did-not-build-and-its-bound).
No Java method has 1%, and the JVM's stub for interface calls has 6%. We take that for cache misses in code that runs once for each wake-up, but the machine had no counters to show it. If so, only fewer entries or much less code on the path would help.

Attaching a profiler to a running node throws its compiled code away. Load it with `-agentpath` instead.
