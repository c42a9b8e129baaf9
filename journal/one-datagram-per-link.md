# One datagram per link

**Decision.** Two leaders exchange one sealed datagram at least every 40 ms. It carries the heartbeat, the beacon, receipts, calls, answers and the frames that fit.
The connection takes what does not fit, what is relayed, and everything while datagrams are not known to arrive. A brief cut is known by the datagrams that it lost.
This replaces [the race between datagrams and the connection](round-a-stall.md) (`Express`), and [the timing of gaps](cut-or-hiccup.md) (`Hiccups`).

## The problem
A small leader spends its core on packets. Each of its 11 links cost it 70 packets a second each way before any call: a TCP heartbeat every 20 ms, and a beacon every 50.
And `node` kept four sets of ages of the same links, in `Reachability`, `Lookout`, `Hiccups` and `Express`.

## How a link sends (`Link`)
| What | When and how |
|---|---|
| Urgent frames, calls and answers | In one datagram if they fit in 1,050 bytes. Otherwise all on the connection, where one write is cheaper than several datagrams |
| Request IDs | In the same datagram if they fit too. Otherwise on the connection, every 100 ms, or at once if a caller waits for that site or a backlog remains |
| A beacon alone | To one of the far site's followers every 100 ms, so that the site still hears this one if its leader dies. The follower passes it on only if that leader may be missing the others |
| For 2 s after a silence, a loss or a stall | A datagram every 20 ms. Each repeats up to 2 KB of unconfirmed urgent frames, and a load of up to four datagrams avoids the connection |
| Without word that datagrams arrive | Heartbeats also go on the connection after about 80 ms, and loads after about 240 |

[Three more cases use the connection](when-only-some-packets-pass.md), on paths that drop some kinds of packets and pass others.

Frames can now overtake each other, so the receiver holds up to 64 that come early. A frame is sent again when a later packet on its own channel has been echoed,
or when datagrams have overtaken it on the connection by 100 ms. Calls needed no change: [each is repeated until it is answered, and decided once](sending-twice.md).

**Brief cuts.** Datagrams are numbered. A cut loses some, while a step in delay and a busy leader lose none, so nothing has to be inferred from the length of a gap.
The loss of one empty heartbeat does not count, and nor does a gap that opens because a delay has ended.
Nor does one that follows a datagram that another node passed on: after a handover the first direct one overtakes those, and that made a call late with no fault (seed 7).

## Results
"Before" is `6555540`, and "after" is that commit with this change. All figures are simulated.

    ./escrow simulate workloads/peak.json --nodes 3 --scale 0.1 --machine one-core

| One run each | Before | After |
|---|--:|--:|
| The busiest leader's packets a second; how busy it is | 3,937; 68% | 3,217; 60% |
| WAN bytes per request | 46.3 | 29.5 |
| p50, p99 and p99.9 in ms, of calls that do not wait on the WAN | 11.1, 17.8, 35.5 | 10.3, 15.3, 29.7 |
| `late` | 1 | 0 |
| Packets a second that a quiet link sends | 70 | 37 |

At this scale most IDs fit in the datagrams. At the full rate they go on the connection, which adds 10 packets a second to a link, and their receipts. That was not run.
`faults` with `--nodes 3 --scale 0.02 --machine one-core` had no wrong answer, and went from 4 late answers to 2 and from 189 WAN bytes per request to 147. Its slowest call, retried through a fault, took 39 s against 33.

| Scenarios with | Before | After |
|---|--:|--:|
| Seeds 1 to 15,000: a wrong answer | 0 | 0 |
| A late answer with no fault, which fails the seed | 6 | 5 |
| Any late answer | 2,098 | 1,932 |
| **A late answer that is no proven limit** | **438** | **451** |
| `CrowdedFaults.scenario` 1 to 12,000 (before: `6394f50`): a late answer that is no proven limit | 4,984 | 4,897 |
| Seeds 1 to 600 with `--block-udp` (before: `6394f50`; after: a build shortly before the last): the same | 277 | 286 |
| `CrowdedFaults.lossySteps` 1 to 6,000 (before: `94ab497`): **a wrong `cut_off`** | **153** | **0** |
| The same: a late answer, mostly 500 to 550 ms just after the fault ends | 301 | 937 |

The fourth row is 3% worse. In blocks of seeds it went from 85 to 97, 89 to 90, 78 to 81 and 186 to 183. Any change of timing moves dozens of seeds in and out of that count,
so 13 is about what chance gives, but a small real loss is not ruled out. The cure below accounts for 3 of the first 6,000.
A build just before `0065950`, with other changes and the final limit of four datagrams, had 86 in the third block, and no wrong answer in those 3,000 seeds, 4,000 crowded scenarios or 2,000 lossy steps.

With a temporary change to the simulator, 3% of datagrams between sites were lost, 10% repeated and 20% held back by up to 40 ms, always and unknown to the checks.
Of 1,500 seeds and 2,000 crowded scenarios, none overspent, lost, charged twice or wrongly refused. Many were late, and 8 seeds were `unsettled`. In the three that we read, a far call was told
`unavailable` at 460 ms on every try, since some link had always just broken. [The guarantees](../docs/guarantees.md) state that limit.

## A wrong `cut_off` that was there before
One crowded scenario in 12,000 failed, with a step of 569 ms and 28% loss. Scenarios made of just that (`lossySteps`) showed that the earlier design failed too: 153 of 6,000, and this one at first 49.
The step and three lost beacons make a silence of 700 ms, which the far site truly reports. Its report is delayed by the same step, so it came just as the grace after a silence ran out.
That grace now lasts for the step and 350 ms more, which left 2 of 4,000. The wait for a cut that cannot be dated went from 700 to 800 ms, which left none of 6,000. A long enough run of losses can still pass for a cut.

## Other options
| Option | Outcome |
|---|---|
| Only slow the TCP heartbeats to 40 ms, and widen the thresholds of `Hiccups`, `Express` and `Window` to match | Seeds 1 to 3,000: 89 with a late answer that is no limit, against 90. But a far site's backlog made a refusal take 623 ms (`BacklogTest`), and no mechanism went |
| No repeats after trouble | Crowded scenarios 1 to 4,000: 1,745 late beyond the limits, against 1,665 before and 1,629 with repeats. When a delay ends, new frames waited a round trip for the old ones |
| Repeat under any added delay too | No gain in 3,000 seeds, and the repeats filled a slow link (`BackgroundTrafficTest`) |
| After trouble, up to 32 KB at once in datagrams (the build of the results above) | The retries saved up in an outage cost the returning leader too many packets: fresh calls waited 233 ms (`RecoveryTest`) |
| Count a delay's end as a break | Forwarded calls with time to spare were told to retry at 460 ms |
| Silent after 155 ms, to make up for the slower heartbeat | No gain: 178 of 6,000 seeds either way |
| Derive "up" from the beacons' table alone (argued) | The two ends must agree that they are apart, or a steward could refuse a purchase that it has not heard of. That needs the explicit word in `Packet.Hearing`. Routes must also be chosen where UDP is blocked and the table is empty. We estimated 90 lines fewer |

So two sets of ages remain, with one reader. `Reachability` has a row for each site (`PeerLiveness`), with the age of its packets by any route, and that row asks `Lookout` for proof of a cut.
`node` lost 173 lines, where we had hoped for 400 to 500. Choosing between two channels costs nearly what racing them did.

## What we got wrong
- **Slower heartbeats looked like a queue.** `Congestion` allowed 100 ms for a frame and its receipt, which now each wait up to 40. Stewards held loans back, and `peak` made 325 transfers per 1,000 instead of 19. It now allows 140.
- **So did late receipts, to the IDs' window.** Allowing more noise there let a slow link queue for 270 ms. A receipt sent at once covered only a burst's first frame, and cost a backlog a round trip. Frames on the connection now get their receipt at the next tick.
- **The metric of WAN bytes counted only connections.** It now counts datagrams too, so earlier figures from separate machines that rest on it are too low by the beacons.
