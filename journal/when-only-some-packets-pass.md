# When only some packets pass

**Decision.** A link uses its connection in three more cases, a packet on the connection alone voids a proof of a cut, and no datagram exceeds an MTU of 1,280.

## The problem
The seeds' faults treat all packets alike, but a firewall, a tunnel or one bad route does not. While the connection carried everything, that cost little.
Since [datagrams carry most traffic](one-datagram-per-link.md), each fault below broke a promise. Each has a story in `DatagramsTest` that failed before its cure.

| Fault | What happened | Cure |
|---|---|---|
| UDP is blocked on a link whose round trip is 740 ms or more | **A wrong `cut_off`.** Moving the heartbeats to the connection takes a round trip, and so long a silence passed for a cut | Heartbeats also go on the connection while their echo takes 500 ms |
| UDP is blocked on a link of 340 ms, and a leader dies 500 to 650 ms later | **A wrong `cut_off`** for half a second. The missing beacons counted as proof, although the connection was bringing packets | Such a packet voids the proof for 700 ms. This also cured an older wrong `cut_off`, when UDP was blocked on a slow link during a handover |
| Datagrams reach a far site's followers, but not its leader | All of 300 forwarded calls were told `unavailable`, with no alarm. The followers passed beacons on, so datagrams seemed to arrive | Each packet says whether its sender has had no datagram at first hand for 1.5 s. Then the other end uses the connection |
| The path drops long datagrams and passes short ones | The lane sent the same frame in datagrams for ever, so no rights moved | After eight round trips in a row have lost a frame, loads stay on the connection for a minute |
| The path's MTU is 1,280, and it drops fragments | With 12 sites and most links cut, 2% of datagrams were longer than that | A datagram holds 1,200 bytes, not 1,300 |

## The seeds
"Before" is `c62930a`. No scenario had a wrong answer.

| Scenarios with | Before | After |
|---|--:|--:|
| `./escrow simulate --seeds 1500 --from 701`: any late answer | 184 | 195 |
| The same: one that is no proven limit | 46 | 47 |
| The same: one with no fault, which fails the seed | 2 | 3 |
| `CrowdedFaults.scenario` 1 to 1,500: any late answer | 734 | 735 |
| `CrowdedFaults.lossySteps` 1 to 1,000: any late answer | 154 | 150 |

The rise in the first row is in races that a cut caught, from 148 to 161. We take it for chance, but have not shown that. The third failing seed is 1643, whose one late attempt was late before too, under another cause.
It looks like [a stale attempt that is sent again](final-refusals.md). `Stragglers` drops every packet with a chosen record for a second, so in about a fifth of the seeds some link moves its loads to the connection.

## Other options (argued, not built)
- **Heartbeats on the connection of every far link** would give back much of what the datagrams saved.
- **A copy of every load on the connection after trouble.** A troubled link repeats up to 2 KB every 20 ms, which could fill a lossy connection.
- **Padded probes, as in QUIC's path discovery,** would find a low MTU before any load is lost. One a second would add about a quarter to a quiet link's bytes.

## What remained
Both have [since been cured](bug-half-open-links.md), by probes like those above.
On a path that drops datagrams of under 1,280 bytes, rights took 4 to 7 s to move again in our stories, and they stall again after each minute.
Only frames show that fault. A batch of forwarded calls that is too long is lost on every try, and its callers are told `unavailable`. [The operating guide](../docs/operating.md) therefore requires that size.
