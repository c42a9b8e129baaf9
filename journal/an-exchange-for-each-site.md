# An exchange for each site

Status: stands, from protocol version 14.

**Decision.** In a busy site of small machines, the primaries hand their datagrams to one node that leads nothing, once for each beat. That node trades one datagram for each beat with each other site's, as long as they fit in one. Nothing is read or merged on the way.

## The problem

On the customer's machines a steward's primary used 67% of its core for 2,000 calls a second, and 69% for 17,000. It had 3,100 packets a second, two thirds of them with the eleven other sites, and a packet cost about 75 µs. Four parts each kept their own links, while most nodes waited for half of their time.

## The options

| Option | Result |
|---|---|
| One link for each pair of sites, whose heartbeat speaks for all parts | Not built. It changes the proof of a cut: a part's `backed`, top-ups and echoes would each need their own age inside a shared packet, and the keeper's failover would join that proof |
| Longer gaps on each link, of 30 ms, and IDs gathered for 300 | fra's primaries went from about 3,300 packets to 3,130. Heartbeats cannot be rarer without slowing the proof of a cut |
| The sequencer as the carrier, since primaries talk to it anyway | Not built. An exchange takes half of a core, and the sequencer's stalls hold up every part |
| **Bundling below the links** | A steward's primary went from 3,835 packets and 74% to 2,430 and 64%, and its host took 4% instead of 12. Other primaries went from 2,909 and 64% to 1,705 and 48%. The exchange itself is half busy |

We chose the last because the links' protocol does not change. To a part it is a network that is up to two beats slower, which the models already allow, so no model changed. A part's datagram still carries its own clock, echo and `backed`, and `ExchangesTest` silences one part while the other's heartbeats pass.

## How it stays out of the way

- A datagram goes through the exchanges only while every hop has just been shown to work both ways. Otherwise it goes straight, and so it does in a cut, in a quiet site, and where long datagrams are lost.
- The exchange drops what has waited for 200 ms, since a late heartbeat could hide a cut.
- Only datagrams are bundled. Connections, which carry the IDs, and the beacons to followers still go straight. So a dead exchange cannot prove a cut.

## What it costs

- A far call makes two more hops each way, and may wait for a beat. Its median was 464 ms with the exchange and 554 without, at stewards in run 3, because the primaries had time again. On unloaded machines it would be slower, which is why they do not use it.
- **When an exchange dies, its site's links lose packets for a round trip and about 130 ms,** and calls that need another site are late meanwhile. Before, only a primary's death did that. The simulator shows that no cut follows. We have not killed one on real machines.
- Of those 130 ms, 120 are patience. It was 70 at first, which the hosts' stalls often outlast.

A second reader found [three faults](bug-the-first-exchange.md) in the first version, and none in the claims about cuts or about rolling upgrades.
