# Slowness was taken for a cut

**How it showed.** `cut_off` while connected: 0.9 s after a majority of a site's loops became busy; 10 s after its leader began to stall for 650 ms at a time; and when a link's delay jumped by 900 ms.

**The causes and the fixes.**
- *Busy loops send no beacons.* Now another thread of each node sends a short one every 200 ms while its loop is stuck, to a few nodes of each other site. That marks the link as working, for detours too (`Spokesman.standBy`, `Pulse`).
- *A stalling leader has a pulse,* so it kept its place, yet never ran for long enough to meet the other sites. It now hands over after three such stalls in a row (`Leader`).
- *The first refusal came about 900 ms into a silence,* although a call that comes after a cut's first second may wait 200 ms. The ledger still learns of the cut then, and starts to borrow.
  But the leader holds its refusals until 1,170 ms after the last packet left that crossed straight. If another comes meanwhile, they become `unavailable` (`Ticketing`).
  A call that is owed that refusal waits for it for up to 172 ms and a tick, at a follower too (`Attempts.hold`).
  `BenchIT` has since seen one more answer after 206 ms, in one of its runs on a machine that was crowded with other work. A call that comes just after the first second has about 30 ms to spare.
  At first we allowed 186 ms, which held calls that were not owed it yet, and `BenchIT` saw one answered after 204 ms (`SlownessIsNoCutTest.aCallThatIsNotYetOwed…`). After a detour or an election the cut's beginning is only estimated, so they are held for up to 150 ms, and until 1,090 ms after that estimate.

**An option that lost.** Declaring the cut itself later is simpler. But borrowing then starts later too, and 12 of 300 seeds had a late answer that is no proven limit, against 10.

**Tests.** `SlownessIsNoCutTest`, the two stories of stalls in `TimeBoundsTest`, and `AdmittedLinkLimitsTest.aLinkThatOnlyGrowsSlowerIsNoCut`. We ran none of this on real processes.

**What it cost.** Each node has one more thread, which wakes five times a second. A cut's first refusals come up to 300 ms later, and the first that is owed has 20 to 70 ms to spare.

**An independent attempt to break it** found two faults, each now with a story in `SlownessIsNoCutTest` that fails without its fix.
A handover while refusals were held let them go, so a jump of 900 ms gave `cut_off` after all. The briefing now carries the time for which they are held.
And a survivor whose loop stalled lifted its site's cut however long that had been down. The count of nodes, below, cures that.
True cuts between two sites, one way or both, still got their verdict within 200 ms from their first second on, unless a handover or a second cut had just come.

## Counting a busy site's nodes
**How it showed.** One busy node spoke for its whole site, for 10 s. So a site that was busy for longer was called cut, and one that had lost its majority was not.

**The fix.** A busy node's beacon now names it, and the other sites count: a link works while a majority of the site's nodes has been heard in the last 700 ms (`Lookout.sawPresence`).
The beacon also goes to the node's own site. If those that run there are no majority, their leader or first spokesman then names them too (`Spokesman.joinBusyNodes`).
At first each named itself, and twelve sites of slow machines then kept each other busy for ever (`SmallMachinesTest`).
While any site is known to be busy, by its own word or a third's, no silence grows into a cut after 10 s, since the busy one may be the only relay.

A loop that hangs would so keep the others waiting for ever, and nothing can tell it from a slow one. So a node halts once its loop has not turned for a minute (`Pulse`). Then it really is down, and `cut_off` is right.

**Tests.** Five stories of `SlownessIsNoCutTest`, two of which had been expected to fail, and `PulseTest`. We ran none of this on real processes.

**What it cost.** Beacons have a new format. A busy node sends one datagram more to each node of its site, five times a second. A site whose loops hang gives the others `unavailable` for a minute, not 10 s.
The beacons are datagrams, so where UDP was blocked a site that was busy for 10 s was still called cut. That is [cured below](#a-busy-site-without-udp).

**An independent attempt to break it** found that a bare majority was called cut for as long as it was busy, if one of its nodes had chosen three far nodes that were dead and the far leader failed too. With 9 of 20 dead at both sites, that was 6 runs of 8.
A busy node now tells three groups of three in turn, in as many datagrams as before, and none of those runs fails. `aBareMajorityThatIsBusyIsHeardThoughTheFarNodesThatItTellsFirstAreDead` failed before.
A site of 19 nodes or more could still lose all nine, so the three groups now hold half of each site, rounded up, of which one node is in any majority. `andThoughTenOfThemAre` and `orNearlyHalfOfALargeSite` failed before.
That takes a ninth more datagrams at 20 nodes, and over three times as many at 60. Fewer had already overwhelmed slow machines, so the first beacon of a stall still goes to only three.
570 random games of busy and dead nodes, with failovers at either site and with stalls in series, found nothing else.

In a real process with only a loop and its datagrams, a hung loop halted after a minute, and a process that was stopped for 65 s went on. By reading, a node that is starting or copying a checkpoint does not halt. But the loop writes to files, so storage that hung for a minute halted every node that it served.
If those were a majority while another node was dead, the site then [waited for that one](bug-two-intact-nodes-of-three-wait.md).
Now the time that a loop spends in its files does not count towards halting. After a minute such a node only stops its beacons, so it is down as a paused one is, and it goes on when the storage does.
`PulseTest.aLoopThatWaitsForItsStorageFallsSilentAndGoesOnWithIt` failed before. The cost is a look at a stuck loop's stack five times a second.

**An independent attempt to break it** killed one real node of three, and froze the file systems of the other two for 80 s under load. Neither halted or said yes meanwhile. The site served within a second of the thaw, and every yes replayed. That was one run, in which only writes hung.

## A busy site without UDP
**The fix.** Each fifth beacon of a busy node, so one a second, also goes over TCP as a *note*. The node's connections belong to its loop, so each note has one of its own, and is sealed as a datagram is (`BusyNotes`).
A connection may hold a note up, so it disproves no cut. But while a majority of some site's nodes has been noted in the last 4 s, no silence grows into a cut (`Lookout.sawBusyNote`).

**Tests.** `norIsOneWhileUdpIsBlocked` and `norOneThatNeedsBothItsBusyNodeAndItsIdleOnesWhileUdpIsBlocked` failed before. `PeerNetworkTest` sends a note between real sockets, with TLS and without. We did not run a real cluster.

**What it cost.** A node whose loop has been stuck for a second opens one connection a second to each node of its site, and to 3 to 15 of each other site. The peers' port accepts a third kind of connection.

**An independent attempt to break it** stopped only the loop's thread of a real site of one node for 20 s, with TLS and with UDP blocked. All 52 calls that needed that site were told `unavailable`, and none `cut_off`. When the whole process was stopped, `cut_off` came after 10.3 s. The larger groups of listeners were only read.

## What no design can cure
This has a story in `SlownessIsNoCutTest` that is expected to fail.
- **A longer jump in delay.** Take two histories: in one every route to a site is cut at some moment, and in the other each gains a delay D. Until D and the one-way delay have passed, a site receives exactly the same in both.
  In the first, the contract owes `cut_off` by 1.2 s to a call that came at 1 s. So if those two add up to over 1.2 s, the same answer is given in the second, where it is wrong.
  We reach 1.13 to 1.17 s, by when in the 40 ms between two beacons the jump comes. If only the way out slows, the whole round trip counts in place of the one-way delay.
  More beacons and less slack for the answer's trip would narrow the rest, but no design has beacons without gaps or answers that take no time.

**An independent attempt to break it** (hung storage) was only by reading the change, and found nothing.
