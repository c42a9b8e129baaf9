# A clock that was hours fast made an expiry take lasting units

**Who found it.** A tester, on real processes.

**How it showed.** A site whose clock was 8 hours fast redeemed 400 of 500 expiring units. The archiver withdrew 500. At 50 minutes it rightly withdrew 100.

**Cause.** Sites tell each other their feeds' times only while some purchase is to expire, and each judged that by its own clock. The fast site thought that everything had expired, so nobody learned of its error.

**Fix.** From protocol version 14 it goes by the slowest member's clock, which `WallClock` already knows. The median would not do if most clocks are fast. To compare for ever after any expiry would cost every site up to four messages a second to each other one.

**Cost.** While any member's clock is far behind, the sites go on comparing after the last expiry.

**Test.** `FeedClocksTest.aSiteWhoseClockIsFarPastEveryExpiryStillShowsItsError`.
