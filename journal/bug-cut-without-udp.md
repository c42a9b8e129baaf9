# Without UDP, a cut gets no verdict for 10 s (open)

**How it shows.** While UDP is blocked, which raises an alarm, callers who need a site that is cut off are told `unavailable` for 10 s, and not for one. `check/spot cut_without_udp` shows it, and so does `DatagramsTest.withoutUdpACutGetsItsVerdictAfterItsFirstSecond`, which is expected to fail.

**The cause.** A connection that loses one packet twice is silent for seconds, exactly as in a cut. [Shorter waits were tried](cut-or-hiccup.md), and gave wrong refusals, which are worse than late ones.

**It is not shown to be impossible** (argued, not built). The first packet of a new connection is as independent as a datagram, so a silent site could be dialled afresh every few tens of milliseconds.
But a handshake shows only a round trip to one kernel. It says nothing of the far site's majority, of one direction, or of third sites' links, all of which the proof of a cut needs.
