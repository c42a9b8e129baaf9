# Charging for packets and work in the simulator

**Decision.** `./escrow simulate --machine one-core` or `two-core` makes every node pay for its packets, TCP's acknowledgements, bytes, wake-ups, syncs and work, in workloads and seeds alike.
`Hardware` holds what a machine charges, and `Work` what the node's code costs. The default, `instant`, charges nothing. A story passes a `Hardware` to its `Story`.

## The problem
The simulator passed workloads that real small machines failed, and a real run takes hundreds of machines. Its first charge, a fixed time for each message, matched a leader's packets but not its waits, and seeds could not use it.

## The model
| What | Costs | Where the figure comes from |
|---|--:|---|
| A packet, in or out | 100 µs | 65 to 150 µs were measured, tunnels included |
| A byte | 4 ns | Relays against plain followers |
| Waking an idle loop; a sync | 100; 400 µs | [130 µs](simulating-at-full-scale.md#an-idle-node) was measured; the sync is a guess |
| A call at a door, and its admission | 4 + 1.5 µs | The door and loop of a front |
| Applying an entry; a redemption or a reported ID; any other request | 200; 1.7; 10 µs | A follower's loop. A leader pays 1.5 times as much |
| Writing and merging IDs | 45% more, off the loop | A follower's background threads |
| The slowest machine against the fastest | Twice | Observed |
| A stall of the whole machine | 5 to 200 ms, every 3 s | One in 16 is over 20 ms. A guess, from [a bare loop](fan-out.md#where-the-wait-went) |

Messages on one connection share a packet until the loop has run the tasks that were queued, as in the server. A receiver acknowledges every second packet that no answer follows, and every packet if it has not been answering.
With two cores, packets, doors and syncs leave the loop's core. Work shows on the loop's clock at once, so code that times itself, such as `EntrySize`, reacts to it.

The report's `utilization` tells roles by what the nodes did in each second, and gives the busiest node of each. `wait_ms.local` leaves out the calls that waited on the WAN. `bench` cannot tell those apart, since a reply does not say.

## Prediction against measurement
Each is one run. The simulated ones are at about `05e5330`, and last 10 to 12 s at the workload's final rate, with a tenth or a twentieth of the accounts. Each cell gives real / simulated.
**The constants were fitted to the first row,** a run of `6394f50`. The others are earlier runs, the prototype's or [the journal's](fan-out.md), which had guided only a first guess.

| Run | The leader's packets a second | Its busy share | p50 ms | p99 ms |
|---|---|---|---|---|
| `peak`; iad of 20 one-core machines, and a quick single node at each other site | 3,600 / 3,300 | 55% (a quick machine) / 67% | 6.5 / 6.8 | 74 / 77 |
| Half of `peak`; 12 sites of 20 one-core machines | Over 3,000 / 2,500 to 3,700 | 78 to 82% / 48 to 74% | 35 / 26 | 722 / 122 |
| One site of 20 one-core machines at 50,000 a second | 1,800 to 2,100 / 1,700 | 50 to 72% / 59% | 31 / 28 | 117 to 138 / 119 |
| One site of 60 at 100,000 a second | Not kept / 2,000 | Not kept / 56% | 18 / 38 | 34 / 67 |
| `peak`; 12 sites of two-core machines, 10 to 20 really and 12 here | Not kept / 2,800 | Not kept / 59% | 28 / 26 | 73 / 188 |

| In the first run | Packets a second | Busy |
|---|---|---|
| Relays | 990 to 1,290 / 950 to 1,280 | 50 to 61% / 40 to 54% |
| Fronts | 1,090 / 440 | 60 to 69% / 38 to 64% |
| Plain followers | 254 / 210 | 45% at the median / 26 to 52% |

**Where it is wrong.**
- **Tails cannot be trusted.** In so short a run one stall sets the p99, as it seems to have in the last row. They are mostly too short: the first run's p99.9 was 195 ms, against 91. Real runs had stalls of seconds, and cold code at their start. Neither is modelled, nor are handshakes, checkpoints, collections that grow with the load, or the time a process takes to start.
- **A front's packets are too few,** since each site has one client here and had several there.
- **A site of 60 is too slow:** its busiest relay is 90% busy, where real ones carried twice the load. Those machines may have been quicker, and few hot accounts are cheaper to apply than many.
- **Beyond its capacity a single core is too unfair.** Packets and doors always go ahead of the loop, where a real scheduler shares the core, and the simulated door turns nobody away.

Our first constants (140 µs a packet, 10 ns a byte, no background work) fitted the site of 20 as well, but made the site of 60 collapse at 100,000 a second.

## The bottleneck
**A leader is bound by packets.** At half of `peak`, jnb's leader handled 3,500 a second for 4,000 calls, and iad's 2,800 for 40,000. Packets took about 30% of each core, and waking for them more. Plain followers were 15 to 32% busy.
**At the full rate, applying comes next:** every node of iad spends about 30% of its core on 107,000 IDs a second, whatever its role. In a site of 60 the relays fill first.

## In the seeds
    ./escrow simulate --seeds 1500 --from 10000 --machine one-core
    ./escrow simulate --seeds 1500 --from 20000 --machine two-core

At about `fbb22fa`, none of these 3,000 had a wrong answer, with or without operations. Ten fail on `late` with no fault near, against one of 1,200 uncharged seeds.
At `88ba026`, 2,000 more had no wrong answer either, and six fail on `late`.
A machine's stall is no fault to the check, and can make an answer late; we did not trace them. [Elections without a fault](busy-leaders.md) are counted too.
