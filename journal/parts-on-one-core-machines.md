# Parts on one-core machines

Status: current.

**Result.** A site of 60 one-core machines carries its share of the peak with four parts, but misses the targets for slack and waits.

## The questions

Processes on one machine share a kernel, a disk and a cheap network, and 60 of them do not get a core each. So these need separate machines. Each was written down before its run.

1. Is a primary's share of a one-core machine the 60% that [the design](shared-log.md) computed? The smallest cluster that answers this has iad's 60 nodes as a steward, one larger machine in place of each other site, and the load machines. It runs four parts, with two thirds of the nodes running all of them.
2. What does that site cost with teams of ten, eight parts, one beat and relays in two levels? The simulator did not fit the run into 5 GB.
3. What does a lone site of 60 carry, against one of 3? This needs 63 one-core machines, and runs beside question 2.
4. Where do a local call's 55 ms go, and which messages make a front's 3,000 packets? Do four parts suit the customer better than eight? This needs the cluster of question 2 twice, with timers in the build, and dxb's 20 nodes in place of one stand-in.
5. With four parts and the cures of question 4, do answers resume within 500 ms when iad's primaries and sequencer are killed at the peak? The lone sites run again beside it.

## How it was run

The method is that of [the whole customer](whole-customer.md#how-it-was-run). Every figure is one run, on new machines that differed twofold in speed and lost up to 40% of their time to their hosts. Stores were nearly empty.
Stand-ins had four cores. From question 2 on, their build kept a gap of 16 ms, as a site of small machines does. With their own gap of 1 ms, each load machine had traded 40,000 to 50,000 packets a second.
Shares are percentages of one core, and include what the host took. Packets are those of the busiest device, which counts about a tenth more than the node sees.

Between two idle machines a round trip took 1.5 to 2.6 ms, or 1.7 to 3.0 with 80 KB. A sync of 80 KB took 0.3 to 0.7 ms.

## On one machine the disk is the limit

`site-scaling 24 4` gave **a ratio of 0.88,** with two thirds of the nodes running every part: 228,000 a second on three nodes, and 200,000 on 24. No node's core was over 72% busy, the primaries' were at 33 to 40%, and the load's were nearly idle. Builds took some of the cores meanwhile.
Every node syncs every byte of the log, and here all 24 do so on one disk, which writes about 1 GB a second. The target of 684,000 a second would need 24 times 70 bytes for each call, or 1.15 GB a second, before any store is written (computed). The tool was not run again with teams.

## A primary's cost is its packets

**The first run failed.** iad served 52,000 of its 80,000 a second, its parts changed primaries 49 times, and the run was stopped. At half of the peak its primaries were already 90 to 100% busy.
Applying records was about 6 points of that. The rest was 4,400 to 4,900 packets a second, at about 100 µs each in the tunnel and the kernel, and the fifth that a host takes from any full machine. The design had counted 2,500, having left out acknowledgements, five of the seven fronts and most of the index's hops.

| iad at the peak | Primaries | Their packets | Fronts | Sequencer | Busiest relay | A call's mean time in its front, ms |
|---|--:|--:|--:|--:|--:|--:|
| Two thirds run all four parts; at half of the peak | 90–100 | 4,400–4,900 | 56–99 | 59 | 83 | 64–585 |
| Teams, eight parts, two fronts, one beat and two levels | 50–81 | 3,100–3,300 | 61–92 | 74 | 80 | 53–136 |
| The same with four parts, and no warm-up on the sequencer and relays | 65–87 | 3,500–4,100 | 53–78 | 46 | 56 | 52–59 |

Rows two and three are from the calm last half-minute of their runs. The changes of a row were measured only together.

### One beat

A call used to wait for its primary's gap, and then for the sequencer's, each of 8 ms and out of step. One gap of 16 ms that both keep has the same mean wait, and halves every packet that goes with an entry (`Metronome`).
The sequencer tells each primary when its records should leave, by that primary's clock, and the primary already told its fronts. An entry leaves once all busy parts have offered, or a quarter of a gap late. The gap follows the least idle of the sequencer and the primaries, so idle machines keep a short one.

| Option | Verdict |
|---|---|
| Each primary makes a record when its last is committed | It needs no clocks, but a stall then holds up the next record too, and fronts cannot tell when to send (argued) |
| Slots by the wall clock | Nothing else needs the clocks to agree to a millisecond (argued) |
| **The sequencer's slots** | The site made 58 to 61 entries a second, and a record waited 4 to 5 ms at the sequencer |

Clients send to every part, so each part asks them for half of its gap between batches. That also keeps each client on one front.

### Relays in two levels

The shared log is 5 MB a second at iad's peak, and a byte costs its sender about 5 ns. A relay of eleven would spend over a quarter of its core on bytes, and a third on their packets (computed). With three relays that each serve four more (`Branches`), no node sends over four copies, and a relay with no part was 31 to 56% busy.
The price is two more hops, and a quarter of the site in each commit's path. Letting the relays take turns, entry by entry, would add no hop, but every stall of any node would then hold up a group (argued). Primaries and fronts now relay only if no other node can.

### Smaller cures

| What the counts showed | Cure |
|---|---|
| Retries bring every node a stray call now and then, and it then asked a front of that part for its clock 20 times a second, for 30 s. That was 400 packets a second on every node, and 2,300 on one front | A node asks only for 150 ms after a call |
| A commit took two to four gaps, and a primary allowed only three records in flight. So its records began 4 to 9 ms late | It allows six |
| The sequencer sent 98 direct heartbeats a second to followers that were one tick late | It waits for two |
| A node with no part applies no calls, so its warm-up never ended. That took 10 to 24% of the sequencer's and the relays' cores under load | It goes by the entries |
| Training and the warm-up played only undivided clusters | They play the node's kind. The gain was not measured |
| A trained install that was moved to another folder could not start | `ClassInitializer` finds the jars by their resources |
| `bench` took a failover for over once any part said yes | It times each part |

## Eight parts sink a small site

A primary costs about 60% of a core whatever its load, since it talks to eleven sites. dxb has 20 nodes and only 8,000 calls a second, and is a steward.

| Parts | dxb | iad |
|--:|---|---|
| 4 | Its primaries were 65% busy, and its fronts 57 to 78% | The enterprise account's primary was full for 80 s on a slow machine. The site then caught up |
| 8 | **It collapsed, and never recovered.** Every node was full, at 5,500 to 7,700 packets a second, and it made five entries a second | Its primaries were full, and the run ended with 2.6 million calls unanswered |

The collapse feeds itself. Backups that miss their primary for 55 ms speak for it to every other site, busy nodes send beacons for each of their parts, replicas fetch their streams again, and clients probe. One node sent 2,400 beacons a second within its own site.
So `init` gives each part at least five nodes of the smallest site. None of those four causes has been changed.

