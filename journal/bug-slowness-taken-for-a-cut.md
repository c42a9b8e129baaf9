# Slowness was taken for a cut

**How it showed.** `cut_off` while connected: 0.9 s after a majority of a site's loops became busy; 10 s after its leader began to stall for 650 ms at a time; and when a link's delay jumped by 900 ms.

**The causes and the fixes.**
- *Busy loops send no beacons.* Now another thread of each node sends a short one every 200 ms while its loop is stuck, to three nodes of each other site. That marks the link as working, for detours too (`Spokesman.standBy`, `Pulse`).
- *A stalling leader has a pulse,* so it kept its place, yet never ran for long enough to meet the other sites. It now hands over after three such stalls in a row (`Leader`).
- *The first refusal came about 900 ms into a silence,* although a call that comes after a cut's first second may wait 200 ms. The ledger still learns of the cut then, and starts to borrow.
  But the leader holds its refusals for up to 150 ms, and at most until 1,090 ms after the cut began. If a packet comes meanwhile, they become `unavailable` (`Ticketing`).

**An option that lost.** Declaring the cut itself later is simpler. But borrowing then starts later too, and 12 of 300 seeds had a late answer that is no proven limit, against 10.

**Tests.** `SlownessIsNoCutTest`, the two stories of stalls in `TimeBoundsTest`, and `AdmittedLinkLimitsTest.aLinkThatOnlyGrowsSlowerIsNoCut`. We ran none of this on real processes.

**What it cost.** Each node has one more thread, which wakes five times a second. A site that is down is not called cut while the loop of a surviving node is stuck, for up to 10 s, if that began within 10 s of its last leader.
`SlownessIsNoCutTest.aSiteThatHasJustGoneDownIsCutOffWhileItsLastNodeIsBusy` shows that, and is expected to fail. A cut's first refusals come up to 150 ms later.

**An independent attempt to break it** found two faults, each now with a story in `SlownessIsNoCutTest` that fails without its fix.
A handover while refusals were held let them go, so a jump of 900 ms gave `cut_off` after all. The briefing now carries the time for which they are held.
And a survivor whose loop stalled lifted its site's cut however long that had been down. A node that has had no leader for 10 s now keeps quiet.
True cuts between two sites, one way or both, still got their verdict within 200 ms from their first second on, unless a handover or a second cut had just come.

## What no design can cure
Each has a story in `SlownessIsNoCutTest` that is expected to fail.
- **A longer jump in delay.** Take two histories: in one every route to a site is cut at some moment, and in the other each gains a delay D. Until D and the one-way delay have passed, a site receives exactly the same in both.
  In the first, the contract owes `cut_off` by 1.2 s to a call that came at 1 s. So if those two add up to over 1.2 s, the same answer is given in the second, where it is wrong.
  We reach about 1.05 s, and at most a jump of about 990 ms. The rest is the 40 ms between beacons, and slack for a busy machine.
- **A loop that is busy for very long** looks like one that will never return. A site of those is down, and the others then owe their callers a verdict. Any design must draw a line somewhere, and ours is at 10 s.
