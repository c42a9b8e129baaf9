# A storm of elections

**The problem.** `faults` on 436 one-core machines, at a quarter of its rate, kept up until the cut between the Americas and the rest healed, at 142 s. Ten sites then changed
leader every second or two, and the run never settled. The simulator had passed the same file on the same nodes, because its packets cost nothing.

**Now they can** ([`./escrow simulate --machine one-core`](charging-for-work.md); the figures here are from its forerunner, which charged for packets alone). A packet costs these machines 65 µs at best, and about 150 on a full one, acknowledgements and tunnels included.
At `5424f84`, which has the cost and no cure, stall the leaders of twelve sites of 20 for 600 ms, with no load at all. The busiest node goes from 1,900 packets a second to 9,000,
and is still there ten seconds later, after seven elections. At 65 µs, sites of 9 get over it in four seconds.

## The circle

We had guessed that a site's first nodes drowned, being gateways, spokesmen and relays at once. They did, but what kept it going ran between the sites:

1. A leader that is 55 ms late is doubted, and its five spokesmen each told three gateways of every other site, twice, every 10 ms.
2. The gateways passed it all on. So one site in doubt cost **every other leader 3,000 packets a second**, where its heartbeats had cost 70.
3. Two or three such sites filled the other leaders, who were doubted next.

In a simulated storm on all 436 nodes, a leader took in 7,200 such packets a second, and only 60 from other leaders. A gateway took in 2,700, sent 4,800, and relayed no entry.

Other work grew with doubt too. Each of these now has a bound:

| When | It used to | Now |
|---|---|---|
| A leader is doubted | As above | One spokesman, every 20 ms, through one gateway in turn: 100 a second for each leader |
| A leader is new | Send and get everything four times, for 1.5 s | Until it has been heard first-hand |
| A site is out of reach | Dial 25 more of its nodes a second, each a TLS handshake at the heal | One a second |
| A leader is behind with its reading | Find all 59 followers silent, and ask each directly, every tick | Twelve a tick |
| A cut heals | Copy the backlog in datagrams for 2 s, up to 1,400 a second to a steward | Small copies share a datagram, IDs get one, and it ends after 0.3 s |

Relays now come from the middle of a site, away from its gateways and fronts. `SmallMachinesTest` holds all this at 260 µs a packet: the busiest node rises to 3,150 a second, for two seconds, and nobody is replaced.

## Patience

**That was not enough on real machines.** The storm no longer spread, but iad still held 21 elections in the 25 s after the heal. Each succeeded at once, and the winner then fell silent, some within 0.3 s.
We had assumed that a busy leader has [a pulse](failover.md). We infer that these got none out, since it waits in the same full tunnel as everything else.

| Who is given longer | Outcome |
|---|---|
| A leader with a pulse, after brief reigns (`801d2cf`) | Those 21 elections |
| Any leader after a brief reign | [Rejected before](failover.md): two deaths in a row take too long |
| **Any leader, after the site has replaced one that was alive** (`612a6f2`) | One election at iad, after the same heal |

A leader that loses its place against its will says so, which a dead one cannot. Each such mistake lengthens the silence that the site sits out: by 0.2, 0.6, 1.4 and then 3 s. One is forgotten every 10 s.
Deaths in a row are as quick as ever. At first every leader that came back counted, and a review found that four long pauses made the next failover take 3.3 s. So one that had lost its majority,
or whose loop stood still for 750 ms, does not count; **that rule has not been run on the 436.** **The price:** after two mistakes a failover takes nearly the contract's second, and after more it takes longer.

## Fewer packets in calm

| A leader of 20, among twelve sites | Packets a second, idle | At 5,000 calls a second | Its core, at that rate |
|---|--:|--:|--:|
| Before (`1834556`) | 3,800 | 5,100 | 82% |
| Sites share one connection, so that answers carry the acknowledgements; a relay reports once an entry | 1,750 | 3,700 | 77% |
| And entries up to 16 ms apart while commits queue | 1,900 | 2,800 | 55% |

The last adds about 5 ms to the median wait, so it now happens only [while the leader is that busy](pacing-a-site.md). That run also allowed the fronts four messages an entry for six, which was not kept. What is left is mostly heartbeats and beacons, 1,550 a second, on which the 200 ms depend.
A follower could keep the links instead. That was argued away: its death would silence the site for longer than makes callers retry, and a follower's death must go unnoticed.

## Every run

With TLS, at 100,000 a second. `testing/tools/machines`, or in the first run of `faults` its forerunner, played the faults. Nothing was overspent, lost, charged twice or wrongly refused in any.

| | Commit, or near it | Elections under load | p50 ms | `late` | `unsettled` |
|---|---|--:|--:|--:|--:|
| A rehearsal: 110 s of faults on 97 machines, in sites of 40, 20, 10 and 3 | `1834556` | 16 | 43 | 1,831,240 | 0 |
| | `8e4828a` | 7 | 24 | 567,449 | 0 |
| | That, with entries further apart, and other work on backlogs | 8 | 29 | 315,811 | 0 |
| `faults` on 436 | `5682082` | 289 | 5,919 | 17,400,644 | **23,278** |
| | `1129d2a` | 64 | Not kept | 4,716,884 | 0 |
| | `612a6f2` | 29 | 38 | 6,148,198 | 0 |

About ten of those elections are the file's own doing. In the second run of `faults`, two machines could not reach some others, and logs were copied off all of them once.

**It now settles, but it still misses badly on `late`, and patience made that no better.** The longest spells began at fra, whose leaders stayed full: for 24 s after a failover, and for most of 100 s after a heal.
What we know of it:
- Retries go to any node, and the full leader took in 3,800 packets a second, twice its usual. `Forwarding` counts only the followers heard in the last tick, so 53 of them
  are paced as if they were a quarter as many (argued). Pacing them truly would hold a call for 140 ms.
- Twice a leader handed over for a slow disk that had no fault, and was probably only short of its core.
- A leader dials 500 times a second during a wide cut.
- The load machines fell behind too, once by 13 s.

**In the simulator** `faults` on all 436 nodes, at scale 0.002, has every counter zero. At 130 µs a packet it has 12 late, not traced; the first is as gru wakes from its pause.

**What we got wrong.** IDs that wait for proof of their loss at a change of route spare a swamped leader, but made racers late: 203 of 2,000 seeds, for 196. A few now go at once (191).
