# Without UDP, a cut gets no verdict for 10 s (open)

**How it shows.** While UDP is blocked, which raises an alarm, callers who need a site that is cut off are told `unavailable` for 10 s, and not for one. `testing/blackbox/spot cut_without_udp` shows it, and so does `DatagramsTest.withoutUdpACutGetsItsVerdictAfterItsFirstSecond`, which is expected to fail.

**The cause.** A connection that loses one packet twice is silent for seconds, exactly as in a cut. [Shorter waits were tried](cut-or-hiccup.md), and gave wrong refusals, which are worse than late ones.

**It is not shown to be impossible**. The first packet of a new connection is as independent as a datagram, so a silent site could be dialled afresh every few tens of milliseconds.
But a handshake shows only a round trip to one kernel. It says nothing of the far site's majority, of one direction, or of third sites' links, all of which the proof of a cut needs.

**An attempt that is not in this code.** That objection falls if the fresh connection carries the datagram itself, since the proof of a cut then stays as it is. We modelled this in the simulator: each datagram between sites first made a handshake, either packet of which could be lost.
Between two sites of three nodes, with faults that were the same both ways, the result was as follows.

| Case, for iad with fra and with sin | Result |
|---|---|
| A cut, asked after 1.2 s | `cut_off` in 2 ms |
| Loss of 10 to 30% for a minute; jumps in delay of up to 800 ms; for sin, 40 jumps of 400 or 600 ms with 10% loss | No wrong refusal |
| A heal | No `cut_off` after 170 ms |
| A jump of 1 s, for sin | 13 wrong refusals, where a site without UDP now waits 10 s and gives none |

So the bug is curable, at the price of the wrong refusals that [any prompt verdict risks](bug-slowness-taken-for-a-cut.md#what-no-design-can-cure). We did not build it for real hosts.
A leader would open 25 connections a second or more to each other site, and we have not measured what that does to its loop, or to the firewall that is blocking UDP. One-way faults, detours and elections were not modelled.
A busy node's [notes](bug-slowness-taken-for-a-cut.md#a-busy-site-without-udp) already travel in this way, once a second.
