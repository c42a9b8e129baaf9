# Parts on one-core machines

Status: stands. [Later runs](a-late-relay-in-a-flood.md) have newer figures.

**Result. Parts miss every target that was measured.** With teams, one beat and relays in two levels, a steward of 60 one-core machines serves its share of the peak, where an undivided one served 60% of it at best.
But its primaries have no slack, so one of them fills up on a slow machine, and 2 to 3.5% of all answers are late. No run that reached its audit had a wrong answer.

| Check | Target | Measured |
|---|---|---|
| A site of 24 against one of 3, on one machine | 3 times | 0.88, before teams |
| A site of 60 against one of 3, on one-core machines | 4 times | 1.6 and 1.3 |
| A primary or the sequencer is killed at the peak | 500 ms, and the checks find nothing | 501, 616, 659 and 624 ms. 23,000 late per million, and 23 calls of the audit unsettled |
| The busiest node at the peak | 65% | 86% in a calm spell at iad, and otherwise full |
| `peak.json` on 436 machines, and `growth.json` | | Not run, since the site among stand-ins did not pass |

## The questions

Processes on one machine share a kernel, a disk and a cheap network, and 60 of them do not get a core each. So these need separate machines. Each was written down before its run.

1. Is a primary's share of a one-core machine the 60% that [the design](shared-log.md) computed? The smallest cluster that answers this has iad's 60 nodes as a steward, one larger machine in place of each other site, and the load machines. It runs four parts, with two thirds of the nodes running all of them.
2. What does that site cost with teams of ten, eight parts, one beat and relays in two levels? The simulator did not fit the run into 5 GB.
3. What does a lone site of 60 carry, against one of 3? This needs 63 one-core machines, and runs beside question 2.
4. Where do a local call's 55 ms go, and which messages make a front's 3,000 packets? Do four parts suit the customer better than eight? This needs the cluster of question 2 twice, with timers in the build, and dxb's 20 nodes in place of one stand-in.
5. With four parts and the cures of question 4, do answers resume within 500 ms when iad's primaries and sequencer are killed at the peak? The lone sites run again beside it.
   Its first start was given up before any load, since the accounts could not be opened by the agreed time.
6. Do the primaries keep some slack if they go to the fastest machines of their teams? That depends on real machines' speeds, and needs the cluster of question 5 without the lone sites.

## How it was run

The method is that of [the whole customer](whole-customer.md#how-it-was-run). Every figure is one run, on new machines that differed twofold in speed and lost up to 40% of their time to their hosts. Stores were nearly empty.
The last build was `2b12803d` without that hour's changes to the ledger, the store and the vault, with timers, and with hails that ended after 100 ms.
Stand-ins had four cores. From question 2 on, their build kept a gap of 16 ms, as a site of small machines does. With their own gap of 1 ms, each load machine had traded 40,000 to 50,000 packets a second.
Shares are percentages of one core, and include what the host took. Packets are those of the busiest device, which counts about a tenth more than the node sees.

Between two idle machines a round trip took 1.5 to 2.6 ms, or 1.7 to 3.0 with 80 KB. A sync of 80 KB took 0.3 to 0.7 ms.

## On one machine the disk is the limit

`site-scaling 24 4` gave **a ratio of 0.88,** with two thirds of the nodes running every part: 228,000 a second on three nodes, and 200,000 on 24. No node's core was over 72% busy, the primaries' were at 33 to 40%, and the load's were nearly idle. Builds took some of the cores meanwhile.
Every node syncs every byte of the log, and here all 24 do so on one disk, which writes about 1 GB a second. The target of 684,000 a second would need 24 times 70 bytes for each call, or 1.15 GB a second, before any store is written (computed). The tool was not run again with teams.

## A primary's cost is its packets

**The first run failed.** iad served 52,000 of its 80,000 a second, its parts changed primaries about 60 times from their start, and the run was stopped. Its check listed two wrong refusals, which the checker of that time also gave an ideal counter in stopped runs. They were not traced.
At half of the peak its primaries were already 90 to 100% busy.
Applying records was about 6 points of that. The rest was 4,400 to 4,900 packets a second, at about 100 µs each in the tunnel and the kernel, and the fifth that a host takes from any full machine. The design had counted 2,500, having left out acknowledgements, five of the seven fronts and most of the index's hops.

| iad at the peak | Primaries | Their packets | Fronts | Sequencer | Busiest relay | A call's mean time in its front, ms |
|---|--:|--:|--:|--:|--:|--:|
| Two thirds run all four parts; at half of the peak | 90–100 | 4,400–4,900 | 56–99 | 59 | 83 | 64–585 |
| Teams, eight parts, two fronts, one beat and two levels | 50–81 | 3,100–3,300 | 61–92 | 74 | 80 | 53–136 |
| The same with four parts, and no warm-up on the sequencer and relays | 65–87 | 3,500–4,100 | 53–78 | 46 | 56 | 52–59 |

Rows two and three are from the calm last half-minute of their runs. The changes of a row were measured only together, and row three has [dxb](#eight-parts-sink-a-small-site) at full size.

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

From version 14, small machines have them only for a heavy log: see [the peak on 436 machines](the-peak-on-436-machines.md#what-each-change-gains-by-itself).

The shared log is 5 MB a second at iad's peak, and a byte costs its sender about 5 ns. A relay of eleven would spend over a quarter of its core on bytes, and a third on their packets (computed). With three relays that each serve four more (`Branches`), no node sends over four copies, and a relay with no part was 31 to 56% busy.
The price is two more hops, and a quarter of the site in each commit's path. Letting the relays take turns, entry by entry, would add no hop, but every stall of any node would then hold up a group (argued). Primaries and fronts now relay only if no other node can.

### Smaller cures

The first three took a follower from about 1,400 packets a second to 700, a front from 2,500 or more to 1,500, and the sequencer from 3,000 to 1,700. A primary kept 3,000.

| What the counts showed | Cure |
|---|---|
| Retries bring every node a stray call now and then, and it then asked a front of that part for its clock 20 times a second, for 30 s. That was 400 packets a second on every node, and 2,300 on one front | A node asks only for 150 ms after a call |
| A commit took two to four gaps, and a primary allowed only three records in flight. So its records began 4 to 9 ms late | It allows six |
| The sequencer sent 98 direct heartbeats a second to followers that were one tick late | It waits for two |
| A node with no part applies no calls, so its warm-up never ended. That took 10 to 24% of the sequencer's and the relays' cores under load | It goes by the entries |
| Training and the warm-up played only undivided clusters | They play the node's kind. The gain was not measured, and the training's part was [taken back](training-one-kind.md) |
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

## A lone site

The load is the peak's mix on 200,000 accounts, rising by a step every 15 s. A step counts as carried if it was served and its median second's slowest call took under 500 ms, as in [the earlier runs](one-core-machines.md#what-a-site-carries).

| Build | 60 nodes and eight parts | 3 nodes | Ratio | The step at which the 60 fell behind for good |
|---|--:|--:|--:|--:|
| Question 3 | 150,000 | 95,000 | 1.6 | 200,000 |
| Question 4 | 180,000, with many late answers | Not run | | 220,000 |
| Question 5 | 140,000 | 110,000 | 1.3 | 220,000 |

**The log's bytes fill the site first.** A call is about 47 bytes on every node. At 220,000 a second the sequencer and the relays moved 50 MB a second each and were full, while most primaries had time left in the second run. A commit then took 76 ms or more.
In the last run the sequencer also spent a fifth of its bytes on resends and on direct messages, and one relay was spreading 14 MB a second into the vault. Four times a small site would need fewer bytes for each call, a third level, or a log that not every node gets.

## Where the time goes

This is the largest run, that of question 5: `peak.json` at its full 400,000 a second, on 80 one-core machines at iad and dxb and ten stand-ins, with four parts. One load machine lost half of its time to its host, so `bench` marked the waits as partly its own.

| | The limit | Measured |
|---|---|---|
| A local yes, for any design | 4.5 ms: four hops of 1 ms, to the deciding node, to a majority and back, and one sync | |
| The same for this design | 26 ms: 14 hops, the sync, half a beat and half of the client's gap | 73 ms on average in iad's fronts, in seconds 35 to 45 |
| iad's processor time | 3.9 cores: 32 µs a call, as measured on one machine, on a primary, nine backups and a front, and 59 copies of 4.4 MB a second at 5 ns a byte | 29.8 cores of 60 |

| All 53 million calls, of which 78% went to stand-ins | Typical, ms | Slowest 1% | Slowest 0.1% |
|---|--:|--:|--:|
| With no wait for another site | 29 | 1,586 | 46,301 |
| With one | 351 | 24,478 | 47,186 |

Opening the accounts took 151 s. These are mean shares in seconds 35 to 45, which were calm and came before any kill. *Computing* is the node's own threads, with their system calls. *Sending* is the tunnel's and the kernel's threads. *Disk* is the thread that syncs, and idle time with a write outstanding.

| Role | Machines | Computing | Of that, compiling | Sending | Disk | Taken by the host | Waiting | Packets a second | The busiest, in all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| iad's primaries | 4 | 40 | 4 | 30 | 2 | 6 | 19 | 2,950 | 86 |
| Fronts | 9 | 33 | 4 | 16 | 3 | 7 | 39 | 1,500 | 89 |
| The sequencer | 1 | 22 | 1 | 18 | 2 | 0 | 48 | 1,740 | 52 |
| Relays | 15 | 17 | 1 | 15 | 3 | 4 | 59 | 1,370 | 67 |
| The rest | 31 | 22 | 2 | 10 | 4 | 11 | 51 | 700 | 88 |
| dxb's primaries | 4 | 39 | 5 | 30 | 3 | 6 | 22 | 3,010 | 86 |
| Its fronts | 9 | 45 | 10 | 18 | 3 | 6 | 26 | 1,620 | 96 |

Half of the 80 machines were under 52% busy, and nine in ten under 88%. A call at iad waited for these, by timers in the same seconds.

| Stage | Mean, ms |
|---|--:|
| The front's next batch | 8 (computed) |
| Its lookups at the slices' owners | 3 to 8 |
| The primary's slot | 5 to 6 |
| The way to the sequencer and back, and the primary's own queue | 4 to 18 |
| The other parts' records | 3.5 |
| The relays, the syncs and the reports | 19 |
| Applying the record | 1.5 |

**The slowest calls were those of one part, whose primary was full.** In second 50 the sequencer replaced part 3's silent primary with node 3, which then had no idle time and lost a fifth of its core to its host.
Its tunnel's threads queued for the core behind its loop, so its records took 317 ms to come back while the site committed in 21. Its packets rose to 4,550 a second. Its two successors were cold, and met the backlog. That part was behind for most of the next 100 s, and the others were not.
The load's first ten seconds were late too. The sequencer moved five of the two sites' eight primaries just then, having taken the pause after the opening for a quiet time.

The first and third kills hit a primary, and its successor led after 350 and 195 ms. After the other two a new sequencer led within 330 ms. The rest of each gap was not traced, and may include part 3's own silences.

## Primaries by speed: tried, and not kept

[The patch](parts-on-one-core-machines-by-speed.patch) ranks a team's nodes by their speed, with 15% for each part or index that they run. It has no tests. Question 5's run was repeated with it, on other machines.
Each machine had to train the patched build, and the 24 slowest did not finish in five minutes, so they ran the build without it. Only a sequencer uses the rule, and both sites' sequencers had it until the first kill of one.

| | iad's primaries in seconds 35 to 45 | dxb's | The four failovers, ms | Late per million | Unsettled | p50, ms |
|---|--:|--:|--:|--:|--:|--:|
| By number | 71–86 | 65–86 | 501, 616, 659, 624 | 23,000 | 23 | 29 |
| By speed | 82–86 | 66–100 | 698, 510, 306, 546 | 32,000 | 0 | 45 |

So the guess that fast machines would give the primaries slack was not borne out. Four primaries fell behind during the opening and handed over, and one part at dxb ended on a machine that lost a third of its time. That part was then behind for a minute. A speed that is measured before the load says too little of what a host will take under it.

## What stands in the way

1. **Two thirds of a primary's packets are with other sites,** and do not follow the load: about 1,400 datagrams a second, and 600 segments on connections. The index's hops are another 600. Sharing heartbeats would save at most the 550 that are heartbeats, so the links need a node of their own, or fewer and larger packets.
2. **Primaries are chosen by their number, not their speed.** With equal loads they were 50% busy on fast machines and 81% on slow ones. `Casting` lets only a node with as few duties take over, and never from a busy part. [Choosing by speed](#primaries-by-speed-tried-and-not-kept) did not help in one run.
3. A full node gets more packets, not fewer. That is what sank dxb, and what kept part 3 behind.
4. Nodes still spent 4 to 10% of their cores on compiling, minutes after their start, and more after each change of role.
