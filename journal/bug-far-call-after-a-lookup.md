# The library's call for a far site was late after a lookup or a refusal of its ID

**How it showed.** With no fault, an independent tester had the library look an ID up at sin, and then redeem it, though it was minted for gru. On real processes that took about 850 ms, and a retry after a refusal and a top-up about 960 ms, where 838 ms are allowed.

**The cause.** Such an attempt is [stale](bug-stale-forward.md), so the far site asks whether its caller still waits. The reply could not get back within the attempt's 500 ms, so the library waited those out and sent it again.

**The fix.** The [first attempt of a call that another site may have to decide](bug-far-first-attempts.md) now gets 800 ms.

**The test** is `FarPurchasesTest.theLibrarysRedemptionForAFarSiteIsInTimeJustAfterALookup`, which failed before.

**The cost.** If such an attempt is lost, its retry leaves after 800 ms instead of 500.

**An independent attempt to break it** on real processes found nothing. At iad, redemptions of IDs minted for sin took 245 ms, and 490 ms after a lookup. When iad's leader was killed under one it took 1.1 s, and 0.7 s when sin's was. Each was charged once.
