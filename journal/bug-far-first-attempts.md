# The library's first attempt could never reach a far site in time

**How it showed.** An independent tester made one call at a time at each of the 12 sites, on real processes and with no fault. 60 of 288 purchases under own IDs took 520 to 720 ms, which breaks P29. Single attempts with a long timeout were all in time.

**The cause.** The library gave a first attempt 250 ms to enter the log. A purchase under an own ID enters the steward's log, and a minted ID that of the site which it names.
Its deadline is put on a lower bound of that site's clock, which lags by one way, and the trip takes the other. So with a round trip of over about 210 ms the first attempt had always expired, and the retry cost a second round trip.

**The fix.** The first attempt of a call that another site may have to decide got 500 ms, and [now gets 800](bug-far-call-after-a-lookup.md).

**The test** is `FarPurchasesTest`.

**The cost.** If such an attempt is lost, as when a leader fails, its retry leaves after that time instead of 250 ms. Redemptions that the caller's own site decides are as before.

**An independent attempt to break it** reran the case on real processes at gru, sin and fra, not at all 12 sites. The library's far purchases and forwarded redemptions took as long as single attempts, 366 ms at most. The slower retry after a leader's failure was not measured.

## Over a slow link
**How it showed.** An independent tester added 200 ms each way between iad and sin, on real processes. The library's call for sin took 1.25 s, where 1.14 s are allowed.

**The cause** is the same. The round trip was 636 ms, so a first attempt with 500 ms had always expired when it came to the far log.

**The fix.** With each batch of replies a node says what the slowest working link adds to a round trip, as [its site's log has it](bug-steward-collapse.md#a-slow-link-to-a-third-site).
The library adds that to the first attempt of a call that another site may have to decide, up to 2 s in all.

**The test** is `FinalRefusalsTest.theLibrarysFarCallIsAnsweredInTimeOverASlowLink`, which failed before. On real processes four such calls then took 0.65 to 0.66 s.

**The cost.** `ReplyBatch` has a new field, `added_delay_nanos`, which older clients ignore. While any link is slow, a far attempt that is lost is retried that much later.
A call that is made before the library has heard from any node still gets 800 ms at first.

**An independent attempt to break it** only read the longer first attempt, and found no fault beyond those costs.
