# A drained site could not leave while others sold units that expire

**Who found it.** A tester, on real processes of release 1.1.0.

**How it showed.** At 20 such purchases a second, a closed site fell back to `returning_rights`, and `escrow retire --remove` failed until the sales stopped.

**Cause.** Sellers still chose it as a witness, and each purchase added a `witnessed` event to a feed that had to end. It is [the bug of the freezes](bug-freezes-keep-a-drained-site.md) again, through version 13's new event.

**Fix.** From version 14 a seller asks a retiring site only for want of another, and a site that has outlived its IDs adds no such event.

**Cost.** A purchase near a retiring site may wait for a farther witness. If a drained site is the only witness, and the seller is lost before an archiver has read the purchase, its units do not expire.

**Test.** `DrainedSiteTest.itsFeedHasEndedThoughOthersSellUnitsThatExpire`.
