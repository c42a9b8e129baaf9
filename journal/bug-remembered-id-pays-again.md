# A remembered own ID pays again after a smaller retry

**Who found it.** A tester's recorded check, in one of 3,199 IDs that wandered between sites.

**How it shows.** One own ID is sent for 20 units to one site, for 5 to a second, and for 20 to a third. Each call is within a retention period of the one before, and the third is over a period after the first.
Every lookup says 200, yet the ID costs 35, and a refund with the total 15 gives back 25.

**The cause,** by reading. The index pairs only charges that are at most 17 generations apart, so the third is voided by the 5 alone. [Prolonging](bug-refund-of-a-late-retry.md) links all three into one use, so a refund applies to both the first and the third.

**The fix.** None has been tried. The steward's record of the ID's links knows the whole use, so it could void by the use's largest charge. The ledger's oracle must first learn of chains.

**Test.** `RefundsOfDuplicatesTest.anIdCostsItsLargestChargeThoughASmallerOneHasKeptItRemembered` is expected to fail.
