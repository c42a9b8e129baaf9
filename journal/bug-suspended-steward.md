# A steward that woke from a suspension said `insufficient`

The fix that is described here has since been replaced by [read barriers](read-barriers.md).

**How it showed.** An independent tester suspended a steward's only machine for 3.5 s, with its monotonic clock. Another site took it for cut off, and acknowledged minted purchases.
For 20 to 140 ms after waking, the steward called those units `insufficient`, in 10 wakings of 10.

**The cause.** A steward catches up with the other sites before it refuses, if it may have been away. It judged that only by its monotonic clock.

**The fix.** Each entry already carries the wall clock. Once that has gained 100 ms on the ledger's clock, at once or in steps, the steward catches up as after any absence (`Clocks.takeSuspension`).
The time does not count as lost, so a wall clock that is merely wrong changes no date.

**The test** is `UnawareStewardTest.aStewardThatWakesFromASuspensionRefusesNoBoughtUnits`. Its three cases failed before.

**What it cost.** After a wall clock's step forward, or a handover to a node whose clock is ahead, refusals wait for one round trip to every site. The ledger's rules and its checkpoint have changed.

**An independent attempt to break it** found nothing. On real processes the two first cases now hold, with no `insufficient` in 200 calls.
A steward of three nodes was then suspended six times, for 1 to 6 s. None of 144 redemptions and balances missed a purchase, whether they came to its leader, a follower or a third site, under own or minted IDs.
By reading, a wall clock that is set back with no entry before the suspension hides as much of it.

## What remains

If the wall clocks of a steward's majority stand still too, nothing at that site shows the absence until another site is heard from or missed (`evenIfItsWallClocksStoodStillToo`, expected to fail).
A refusal is then safe only if every site has been heard from since its request came.

**An attempt that failed.** We had the steward ping every site for each such refusal, and that test passed. But with no suspension at all, refusals that need a far site then took 692 to 1,059 ms in `TimeBoundsTest`, where 500 are promised,
and over a slow route the caller got `unavailable` after 2 s. That would break a promise for ordinary calls every day, so it was not kept. A design in which the caller's site asks all the others itself might do both. It was not built.
