# One site's full disks kept every account from being frozen

**Who found it.** A tester, on real processes of release 1.1.0.

**How it showed.** All freezes were `unavailable`, and the account went on spending at the healthy sites. With the full site dead, the same call took 0.3 s.

**Cause.** A full site is up and takes no messages. The second round began only when every site in reach had answered the first. Refunds and purchases had been given patience for this, and freezes had not.

**Fix.** From version 14 the call goes on, a second after the longest round trip, with the sites that have answered, and is not complete. That is safe for the reason that a cut is: the call sets nothing where it has not read.

**A mistake in the first version,** which a second tester found. The patience was a fixed second, so a site that was up and 1.1 s away and back could never be frozen. It now allows for the round trip and for the delay that the links have measured (`FoundByTheCheckTest.aFreezeWaitsForASiteThatIsOnlySlowToReach`).

The fixed second had also made a freeze quick while a link flaps, and that gain went with it.

**Cost.** A site that is over a second behind is left out, and the caller must repeat the freeze.

**Test.** `FreezesTest.aSiteThatIsUpButTakesNothingKeepsNoOtherFromFreezing`.
