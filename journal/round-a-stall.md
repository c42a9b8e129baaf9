# A way round a stalled connection

**Replaced, except for the IDs' window.** Datagrams no longer race the connection: they [carry everything that fits](one-datagram-per-link.md). This entry describes the earlier design.

**The problem.** TCP holds everything behind one lost packet, and needs two round trips to come back after a cut. At `6836501`, 65 of 10,000 seeds were late for a stall that had
outlasted its fault, and `testing/blackbox/run` on six sites had 16 forwarded calls told `unavailable` too late after a heal. Beacons showed all the while that the network worked.

**Datagrams beside the connection** (`Express`). Packets between sites already stand loss and repeats, so a copy can go by UDP. Each is [sealed](security.md).
The question was when to send them.

| Option | Outcome |
|---|---|
| Always | Doubles the bytes. Not built |
| Reconnect when beacons show that the link works | The two round trips are most of the stall. Not built |
| Whenever the round trip is long | On a full link that adds to the queue that set it off. Not built |
| Race heartbeats for 2 s after a slow echo, and copy while they lead by 40 ms, through relays too (`841696d`) | 65 stalled seeds became 16. But a busy leader reads its UDP first, which looks like a lead: on one-core machines it sent 800 datagrams a second for good |
| That, and repeat the urgent lane under any added delay, in case the delay ends | 17, against 16 |
| **Race only while the echo is overdue, and copy once the connection is silent** (`126a990`) | 64 late of 493 lossy seeds, against 63. A leader that stalls once a second draws under 50 datagrams in 10 s, against 949 |

A lane sends at most 32 KB of copies in a round trip, and [IDs fewer](election-storm.md), so at full load they keep a site up but do not carry its traffic. When an added delay ends, what is sent next still waits behind
what was sent before, for about a round trip.

`testing/blackbox/run` has since had no wrong answer. On five cores of a busy machine:

| Commit | Shape | Late while connected |
|---|---|---|
| `08a4389` | 3 sites of 3 | 6. Of the four looked at, one met the start of a cut, and three met handovers, whose cures followed |
| `97839bf` | 6 sites of 3, at two thirds of the rate | 1, with no fault near |
| `63d605b` | 3 sites of 3 | 9: four while the machine stalled for 180 ms, three in one handover to a node that had just restarted, and two soon after heals. The last five were not traced |

**The IDs' window** (`Window`). Both lanes share the connection, and the IDs' lane used to send a megabyte before it noticed a queue. On a link of 50 KB/s, 13 requests were late
in the first 5 s, which the test skipped. It now starts at 8 KB and follows the delay of its own frames. The test skips nothing, and another slows the link under load.

**What we got wrong.** Doubling from 8 KB, and starting over after every lull, was too slow. On separate machines the audit's own burst of IDs trailed its reads, which answered
`complete: false`: 83 accounts `unsettled`. On a far link a burst trailed by over a second. Now the window grows by the rate that a burst shows, which halves that, and starts over only after a cut.
A read also waits a second for IDs that its poll has overtaken.

A link that slows down with a large window already in flight must still drain that once.
