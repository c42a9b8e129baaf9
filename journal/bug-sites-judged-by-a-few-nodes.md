# A few nodes' faults cut a whole site off

**How it showed.** `cut_off` or a lasting `unavailable` while the sites were connected: when a leader alone lost a wide-area route, in either direction or to one site;
and after an election when the first few nodes of two sites were down, or were newcomers that had not started.

**The cause.** Only a leader spoke for its site. It looked for the far leader among three gateways, and then among the cluster file's members in order, one a second.
Between leaders, only the file's first five members spoke, and only to those gateways.

**The fix.** A packet may leave its site by any follower, and enter the other at any node (`Path`, `Parcel`). Every packet still goes straight.
- While a site does not hear this one, each datagram has a copy that takes a random path (`Couriers`). Retired nodes count until they have departed. After 2 s connections try a random path each second too, for when UDP is blocked.
- Each packet says by which path its sender hears the receiver, which then copies everything to that path until the straight one works again (`FarLeader`). Each direction has its own.
- On a link whose round trip is 500 ms or more, beacons always take random paths, since news of a lost route would come too late.
- Spokesmen are the log's first five members. If none of them asks, the other members stand in, in turn. Every second word of theirs takes a random path.

**An option that lost.** A leader that hears no site could hand over. But it cannot tell its own fault from its site's, so an isolated site would change leaders for ever. And no successor helps if each node lacks some route.

**Tests.** `LeaderWithoutUplinkTest`, `HalfLostRoutesTest`, `GatewaysDownTest` and `NewcomersNotYetStartedTest` fail without the fix, as does `LostRoutesGameTest`, which draws such faults at every site at once.
That game also passed 500 further seeds. On real processes, `testing/blackbox/spot leader_off_the_wan` now holds.

**What it cost.** Packets have one more field, and two kinds are new. A carried packet takes one or two more hops inside the sites, and is sent twice. While a site is cut off, its followers pass on about 75 small datagrams a second for each link between them.

Where all of a site's gateways were down, a far spokesman could pick dead nodes for over 140 ms, and waiting callers were then told `unavailable`. Two of three such words now go to the node that it last heard from, which is mostly the leader.
We first sent those as well as the others, which was too much for one-core machines (`SmallMachinesTest`). `LostRoutesGameTest.aSiteIsHeardEachTimeItsLeaderIsBusyThoughTheFarGatewaysAreDown` failed before.

The first small frame of a cut's backlog could be looked up with an entry, and so hold callers up. `BacklogLookupsTest` had passed by the order in which frames happened to arrive. After a cut such frames are now looked up in the background.

**An independent attempt to break it** killed, stalled or slowed the busiest follower, or passed the lead, in 150 simulated runs, and sent 300,000 mangled packets from a fenced site. None gave a wrong refusal. That and a reading found these, all now fixed:
- A follower that grew slow won the traffic back with its late packets, again and again, and callers were told `unavailable` (12 runs). Only a packet that none has overtaken now chooses a path (`LostRoutesGameTest`).
- A retired node could have a follower send anything to another site for as long as that follower still heard it, and so stop that site. Followers now refuse that. A leader also refuses a retired node's packet that a follower has let in (`StolenNodeTest`).
- A packet of the greatest length stopped the follower that wrapped it for its leader. It is now refused (`StolenNodeTest`).
- A fenced site's nodes could each keep a megabyte of pieces in every node's memory, and relay packets by way of a follower that did not know of the fence. Both are now dropped; neither has a test.
- A leader that had lost a route raised no alarm. It now does after 10 s (`LostRoutesGameTest`).
