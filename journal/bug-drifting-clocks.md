# Clocks that had drifted delayed a cut's verdict

**How it showed.** After eleven hours with clocks 50 parts in a million apart, a leader that was elected as a cut began still said `unavailable` 1.5 s into it.

**The cause.** A node measures a link's lag by the sender's clock in its beacons, so drift added up as lag. Only a leader's round trips corrected that.

**The fix.** While a lag is under 60 ms it shrinks by a millisecond a second, which is faster than clocks drift (`Lookout.saw`). A larger one is kept, since it is real.

**The test** is `DriftingClocksTest`. **What it cost:** a delay that grows more slowly than that is not seen as lag.

**Drift still added up** at a follower for as long as a real lag of 60 ms or more lasted. So each beacon now says how much longer than usual its sender's round trips take, which costs a byte or two.
A lag that has exceeded that for 2 s is cut down to it. `DriftingClocksTest.aCutIsDeclaredInTimeAfterClocksHaveDriftedWhileALinkWasSlow` failed before.

**An independent attempt to break it** made the test's clocks drift ten times as fast for a tenth of the time. It fails without the fix and passes with it.
