# Giving a large site's duties to its fastest machines

Status: current, except that [speed is now measured over seconds, and fronts keep their role longer](one-core-machines.md#what-was-changed), and that [roles now count cores](whole-customer.md#only-the-leader-is-full).

**Decision.** In a site of eight or more small machines, each node reports its speed to the leader. The fastest leads, the next relay, and those after them are the fronts (`Roles`). Nodes that hold a duplicate index count as half as fast. Nothing is logged. The relays still have one level, and followers still apply an entry in one piece.

## The problem

Every node applies every entry, and machines of one kind differ twofold in speed. At 200,000 calls a second, applying takes 35% of a fast core and 70% of a slow one. Fronts and relays were chosen by their place in the list, and the leader by chance. So some slow machine nearly always had a duty, and it limited the site.

All figures here are [simulated](measuring-capacity.md), on one-core machines with ten clients and minted IDs. They have a weight of 20, with the limits on entries and windows divided by 20 to match. At 20 nodes that gave the same waits as simulating every call: 52 and 78 ms at p50 and p99.9, against 51 and 74.

## What each role gains

These runs came before the lookups were sliced, so each node was charged an even share of them instead. The network is plain. Each cell is the capacity in thousands a second, as the median and the range of three seeds.

| Chosen by speed | 20 nodes | 60 nodes | What fills |
|---|--:|--:|---|
| Nothing | 162 (157–191) | 202 (185–213) | A slow front or relay |
| The leader | 174 (157–191) | 185 (185–202) | The same |
| And the fronts | 225 (213–253) | 185 (185–253) | A slow relay |
| And the relays | 239 (239–253) | 253 (253–267) | The slowest follower |

The leader's move gains nothing by itself, since a front fills first. It matters once the others have moved. At 230,000 a second, two of four sites had elected a slow leader. Without the move one of them collapsed, and the other had a p50 of 76 ms against 49.

**Relays choose before fronts.** On the costly network that raised the median capacity of 60 nodes from 166,000 to 178,000, though one seed fell from 161,000 to 150,000. On the plain one it leaves the fronts of 20 nodes as the limit. With sliced lookups, four, five and six fronts there carried 210,000, 220,000 and 210,000. A sixth front is too slow a machine, and clients give it nearly an even share.

**Sparing the index's nodes.** In `peak`, a replica of the duplicate index takes 35 to 85% of its core. On the plain network, roles by place left such work on all five stewards' leaders, and ord's relay was 100% busy. With roles by speed and those nodes spared, no leader, relay or front was over 39% busy, and the local p99.9 fell from 59 ms to 26. These two changes were measured only together.

**With the lookups really sliced,** roles by place carried 165,000 at 20 nodes and 197,000 at 60. Roles by speed carry 220,000 and 245,000, [with every call simulated](benchmarks-before-1-1.md#small-machines-simulated). Sixty nodes are then limited by their slowest follower, which spends about 90% of its core on applying entries and writing IDs. No choice of roles helps that: only nodes that do not run the ledger would.

## On real processes

Both runs had one site on four shared cores, with TLS, each node told that it had one processor, and 4,000 calls a second. The machines were equal, so these runs test the mechanism and show no gain. Neither had a wrong answer.

- Twelve nodes had two leaders killed and two nodes paused. No lead moved for speed, and no answer was late under load. The closing audit had 2,000 late answers.
- Ten nodes had their leader paused six times. One new leader handed over for speed after 5 s, presumably since it held the duplicate index. Its successor led 18 ms later, and the slowest call of that second took 79 ms. No answer was late until the last seconds, when other work was started on the same cores by mistake, and 21,766 were.

## Measuring speed

| Option | Verdict |
|---|---|
| The time to apply entries | It is free, but an idle site has no figure, and a leader does more in the same step |
| Idle time | It depends on the role, so roles would chase their own load |
| A loop in Java | Its figure shows whether the optimising compiler has got to it, which may take minutes on one core |
| **Processor time to compress 8 KB with zlib** | It is native, and takes about 0.2 ms. Four medians of 31 samples on a busy machine were 191 to 202 µs, while single samples were 135 to 364 |

A node samples once a second, and reports the median of the last minute (`MachineSpeed`). The figure moves only when it is 15% off. The simulated machines misjudge themselves by up to a tenth. We have not checked how well zlib's speed predicts the ledger's, which depends more on memory.

## Why nothing is logged

A logged table would survive elections. But a wrong role costs only time, and a new leader has every report after one round trip, so it comes to the same choice. The fronts travel with each relayed entry, and from any node to its clients with each reply. A client of an older release still calls the last nodes of the list, which works.

[An earlier entry](fan-out.md) rejected a fastest leader, because the lead would keep moving. Four rules bound that.

- The successor must be a quarter faster, by a minute's median.
- A node that has led is not chosen for its speed for ten minutes. A fast machine with a slow disk would otherwise get the lead back again and again.
- A node has no figure in its first minute, while its code is cold.
- A machine with four or more processors reports no figure, since it has time to spare.

A relay that fails its group ranks last for 30 s, for the same reason.

## A deeper tree: built, and not kept

In [the patch](roles-by-speed-deeper-tree.patch) the leader has three relays, and a relay with more than six followers passes the entry through four of them.

| 60 nodes | One level | Two levels | One level, six relays instead of five |
|---|--:|--:|--:|
| Costly network: capacity in thousands | 178 (150–184) | 204 (166–218) | 204 (135–204) |
| The same at 80,000 a second, 100 clients: busiest relay; p50 | 69%; 35 ms | 52%; 36 ms | |
| Plain network at 230,000: p50 | 49 and 45 ms | 46 and 44 ms | |
| Plain network at 40,000: p50 | 13 ms | 16 ms | |

The tree gains 15% of capacity on the costly network, at more than twice the customer's busiest rate. At ordinary loads it adds two hops and 3 ms to every commit, and a refusal that needs other sites waits for several commits. It also makes a quarter of the site's nodes matter to each commit. So it was left out.

## Applying in pieces: not built

At 220,000 a second a commit first took 80 ms, though no node was over 80% busy. That looked like the case for applying an entry in pieces. It had three other causes.

| 20 nodes, plain network, every call simulated | Commit | p50 |
|---|--:|--:|
| At first | 85 ms | 294 ms |
| The simulator's background work yields after each time slice, as on Linux | 68 ms | 153 ms |
| And its timers come after its sockets, as in the server | 39 ms | 99 ms |
| And the leader makes no background search for each entry | 14 ms | 51 ms |

The first two were faults of the simulator, so **their gain is no gain of the product.** The last came with sliced lookups. What is left is about 9 ms over an idle commit. Pieces could save part of it, but findings name a state between two entries, so no lookup could be answered in the middle of one.

Smaller entries are pieces too. With 1,024 calls in each and 12 in flight, p50 was 33 ms before the lookups were sliced. With them, a gap of 5 ms gave 49 ms against 47.
