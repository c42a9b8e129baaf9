# One site on real one-core machines

Status: a record. [The whole customer](whole-customer.md) has since run, and answers question 7. [BENCHMARKS.md](benchmarks-before-1-1.md#one-site-of-one-core-machines) has later figures.

**Result.** A site of real one-core machines does not carry the busiest site's 107,000 calls a second with slack, and 60 nodes carry no more than 3. So the whole customer was not run.
The leader of a large site is filled by packets, and cold code can sink a site when its load rises. No check found a wrong answer.

## The questions

The new ledger, [sliced IDs](sliced-ids.md), [roles by speed](roles-by-speed.md) and [paced clients](pacing-clients.md) have been measured only in the simulator, and with processes that shared one machine.
Such processes share a kernel, a disk and a clock speed, and 60 of them do not get a core each. So these questions need separate machines.

1. Does a site of 3, 20 or 60 one-core machines carry the busiest site's share of the peak, about 107,000 calls a second, with a p50 of 40 ms and a p99.9 of 150? How much more does it carry, with minted IDs and with the peak's mix?
2. How much of its core does each role use, and on what? What does a packet cost a front?
3. Is a machine's speed steady for minutes, and do the roles go to the machines that are really faster?
4. What does the leader pay to apply a call, against a follower?
5. How long are the real tails, with collections, cold code and checkpoints? How long does a start take?
6. Does a site of 20 give a wrong answer when slices' owners and the leader are killed, paused and deprived of power under load?
7. Does the busiest steward keep up when eleven other sites send it their IDs over real round trips?

The smallest cluster that answers them has 60 one-core machines, and a few larger ones for the load and the other sites.

## How it was run

The virtual machines had 4 GiB each, and talked through tunnels that used their own cores. Every run had TLS, and a store of at most a few minutes' IDs, so **a full day's lookups come on top of every figure here.**
`testing/tools/peak-on-sites` made the workloads, `testing/tools/machines/play` ran the nodes, and `watch` and `shares` beside it measured them. Two to six machines of four cores sent the load, and `escrow bench --merge` made one check of their answers.
Several trials were stopped before their check had ended, among them the rising mix on 60 nodes. Their figures are of speed only.

Machines differed about twofold in speed, and one about fivefold. Some load machines lost a third or more of their time to their hosts, which added about 10 ms to their median wait.
The sizes ran side by side on different machines of one set. Each figure is one run, so differences of a step mean little.

## What a site carries

These runs are of about `116ebd57`. The load rose by a step every 15 s. A step counts as carried if 99% of its rate was served, and the slowest call of its median second took under 500 ms. That is far looser than the target.

| Nodes | Carried with minted IDs | With the peak's mix | Minted, at 50,000: p50 / p99.9 ms | The mix, at 50,000 | A new site is ready after |
|--:|--:|--:|--:|--:|--:|
| 3 | 95,000, though it fell 5 s behind at 80,000 | 65,000 | 19 / 115 | 29 / 116 | 9 s |
| 20 | 110,000 | 80,000 | 38 / 187 | 54 / 252 | 13 s |
| 60 | 80,000 | 65,000 | 45 / 372 | 93 / 6,590 | 20 to 23 s |

The mix at 50,000 was each site's first load, after 45 s at 21,000. On an earlier and quicker set, before the log carried the IDs' text for the feed, 20 nodes served 107,000 minted IDs a second at 55 / 214 ms. One of three more such sites fell minutes behind.
Past its capacity a site serves less than before, and recovers only when the load falls. Offered 130,000, the 60 left 191 requests without a final answer 10 s after the load.
Every run had late answers. The closing audit alone made over 20,000, since a one-core site cannot refuse 10,000 accounts a second.

**A packet costs 65 to 70 µs in the tunnel alone,** and most packets do not follow the load.

| The mix | Leader's packets a second | Leader busy, % | Its tunnel | Its loop |
|---|--:|--:|--:|--:|
| 60 nodes at 11,000 | 5,500 | 73 | 28 | 21 |
| 60 nodes at 80,000 | 5,200 | 89 | 27 | 31 |
| 20 nodes at 25,000 | 4,100 | 74 | 24 | 26 |
| 20 nodes at 80,000 | 3,200 | 86 | 20 | 34 |

In an overloaded site of 60, about half of the leader's packets were with nodes that were neither relays nor fronts. Such nodes get direct heartbeats, forward calls that were pinned to them, and report for the duplicate index.
A pinned call costs four messages, since its node first asks for the leader's clock. The index adds about 1,000 packets a second at 20 nodes.

**Profiles are flat.** Applying entries took 41% of a leader's loop, 56% of a front's and 66% of a follower's. The leader paid about what the mean follower did for it.
The largest single item, about 15% of a follower's loop, was cache misses in the accounts' tables.

**Cold code takes a third of the core.** In the first 15 s of load the compilers used 4.3 to 4.9 s on the median node, and after 45 s about 4%. A node that gets a new role compiles again.

**Speed is not steady.** Hosts stole 0 to 60% of a machine's working time, in spells of 20 to 100 s. Any machine with no idle time also lost 10 to 20%, presumably because its host's work for it counts against the same core.
So a compiler that only uses idle time still costs a node a sixth of its core.

## What was changed

| Change | What it gains by itself |
|---|---|
| On one core, the threads that write IDs and touch the heap run at a lower priority (`BackgroundPriority`) | Two sites switched priorities every 10 s for 200 s. The median second's slowest call fell from 152 to 124 ms, and from 181 to 148. That was at a niceness of 15, for the optimiser too. We ship 8, so that IDs are still written on a full core, and did not measure it apart |
| A large site calls the roll less often, and redials less often | 60 nodes were ready after 20 and 23 s, against 40 on the same machines. With a very slow machine among them they took 60 s, where they had not started in 150 s |
| A machine's speed counts stolen time, over 8 s instead of a minute (`MachineSpeed`) | Not measured apart. A new site has its roles before its load comes |
| A front stays until another machine is a quarter faster, even under a new leader (`Roles`) | Not measured apart. Fronts still change every 5 to 20 s |
| A front sweeps its sent calls once a second, and searches start at the newest mark | They were 7% and 2% of an overloaded loop's profile |

The failed start was a livelock. Each waiting node traded 2,350 packets a second with the others, and all of them dialled the slowest ten times a second. That one had 860 connections open, and its loop was busy dialling more.

**Counting all stolen time was a mistake.** Whoever led was full, lost a fifth of its time, and handed over: a site of 60 had ten leaders in 100 s, each with cold code. Now only theft beyond a quarter of the work counts.
A second move within ten minutes must also gain 60%. The lead still moved more than once in some runs.

## What was tried and not kept

A trial build switched between variants by the clock, within one run. Figures are medians over those turns.

| Variant | Nodes; rate | Mean wait, ms | Leader busy, % | Followers busy, % |
|---|---|--:|--:|--:|
| **Entries 8 ms apart, 3 in flight** | 20; 50,000 and 60,000 | 35 and 54 | 77 and 82 | 62 and 67 |
| 6 in flight | | 37 and 53 | 76 and 83 | 62 and 67 |
| 14 ms apart | | 40 and 50 | 71 and 79 | 55 and 59 |
| 22 ms apart | | 46 and 61 | 57 and 71 | 48 and 57 |
| **One level of relays** | 60; 60,000 | 128 | 94 | 54 |
| Direct heartbeats after 3 to 5 silent ticks, instead of 1 to 3 | | 109 | 91 | 51 |
| [The deeper tree](roles-by-speed-deeper-tree.patch) | | 114 | 89 | 52 |
| Both | | 112 | 91 | 56 |

So an entry costs every node about 2 ms, whatever it holds. Wider gaps buy slack with time that far refusals do not have. The last three rows leave the leader full, and two of them would find a dead relay later.

- `SCHED_IDLE` for background threads was no better than a niceness of 15. Lowering the loop below the tunnel brought the old tails back.
- `AOTCompileEagerly` on one core made a site of 20 finish opening its accounts over 40 s later than its neighbour.
- Training the JVM on a site of nine, with sliced IDs, saved no compiling. Half of each site's nodes had that cache, and they compiled for 13 to 24% longer in the first 45 s.

## The simulator

Its packets are right, but it stalls far too seldom. The median real node logged a stall of 30 ms or more every 5 s, and a simulated one has one every two minutes. `--machine shared-one-core` stalls as often as the real ones.
`one-core` is unchanged, since many seeds are pinned to it. Neither models cold code, and both charge too little for an entry.

| 50,000 minted IDs a second; 20 and 60 nodes | p50, ms | p99.9, ms | Leader's packets a second | Leader busy, % |
|---|--:|--:|--:|--:|
| `one-core` | 23 and 27 | 37 and 42 | 3,100 and 3,700 | 50 and 63 |
| `shared-one-core` | 33 and 36 | 77 and 134 | 2,700 and 4,000 | 53 and 57 |
| Real | 38 and 45 | 187 and 372 | 2,700 and 4,000 | 68 and 75 |

## Faults

A site of 20 took the load of `workloads/slice-owners.json` for 200 s. Pairs of nodes were killed, paused, emptied and rolled back. The leader was paused, killed and deprived of power, and at last nine nodes lost power together.
Of 3.76 million requests, none was overspent, lost, charged twice, wrongly refused or left unsettled. The p50 was 41 ms and the p99.9 732. About 1,700 answers were late under load, and failovers took up to 612 ms.
A second run, at `ada12b32` and on other machines, had no wrong or unsettled answer either. Its p99.9 was 593 ms, 308 answers were late under load, and failovers took up to 544 ms. The audits added 42,000 and 49,000 late answers.

## An overloaded site passes its lead around

By `ada12b32` a leader that is kept from its processor hands over. In the rising mix on 60 nodes, that build was ready after 14 s and again carried 65,000 a second. Past that, the rule moved the lead five times in 18 s.
Offered 95,000 a second, the site served 37,000, where the earlier build had served 87,000 on other machines. It left 24,807 requests unsettled.

This looks like the mistake above: a full machine loses time to its host, so the condition follows the role. [No leader now hands over for this reason](slow-machines.md) while another node has led lately. That has not run on real machines.

## Twelve sites

`play` delays each node's packets by `wan-12.json` itself, for 3 to 4% of a leader's core, so any flat network will do. The load machines have no delay, and so are local to every site.
Opening the accounts takes an unpredictable time on cold nodes, and several runs missed their agreed start. So shards now agree on it through the cluster (`Rendezvous`).

A rehearsal at `ada12b32` had nine nodes at iad, three at each other site, and a tenth of the peak's rate. Its p50 was 19 ms and its p99.9 352, with no wrong answer and 1,300 late under load.
Every leader was at least 62% busy, and opening 111,000 accounts took 27 s.

## What to try next

1. Stop the lead from moving under overload. Then let only relays and fronts talk to the leader. Index reports and pinned calls could travel with the relays' messages.
2. Find the 2 ms that an entry costs each node. At 110 entries a second, that is over a fifth of the core.
3. Have nodes compile their hot code before they take a role, or raise a new site's load over minutes.
4. Then run the busiest steward with stand-ins for the other sites, which is question 7 and is still open.
