# Shortening the retention period in a cut made fresh IDs look old

**Superseded** by [generations](generations.md).

**How it showed.** An independent tester cut a site off on real processes, charged five own IDs on both sides, shortened `retention_s` from a day to 40 s at every node, and healed the cut.
Seventeen seconds after their yeses the IDs had cost twice, for good, and the lookup of one that only the cut-off site had charged said 404.

**Cause.** A site [dates its lanes](bug-late-duplicates.md) once in each step, which is a 64th of the period, and its steward takes a payment to be at most a step later than its date.
The steward used its present step for that. The news of the shorter period overtook the backlog, so each payment in it was dated up to 22 minutes too early.
In the same way, a record without a note of its date was taken to be at most about a seventh of the *present* period late.

**Fix.** A date carries its own step, and a site dates its lanes afresh when its period grows. A ledger remembers when its period was last shortened, and judges the records from before then by the longest period that it has had (`Clocks`).

**Tests.** `LateDuplicatesTest.aRetryIsPaidForOnceThoughThePeriodIsShortenedInItsCut` and `soItIsIfItsFirstReportHadComeLateBeforeThat` failed before.

**Cost.** A date is two bytes longer. An ID that was charged under the longer period can count as a retry for one of its steps longer than the new period says.

**An independent attempt to break it** shortened the period to 90 s in a cut on real processes, and each duplicate cost once after the heal. It found two faults.
A node that restarted with a shorter figure in its file, and replayed its log from the first entry, halted because its state differed (5 of 5 runs, with no other fault). The ledger had compared the first entry's period with the file's. That is mended, and three reruns served.
And if a steward was fenced just after the shortening, a duplicate from before it was listed in the write-off, and not returned (2 of 2 runs). That is [mended too](bug-refund-after-a-shortened-period.md). Suspensions were not tried.
