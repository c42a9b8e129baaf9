# A leader that was to be removed kept winning the lead back

**How it showed.** In the log's simulator, a site whose syncs took up to 600 ms, unevenly, kept changing its leader for 40 to 130 s while it removed a retired node. A search with random disks found that in 5 runs of 400.

**The cause.** In all five the retired node had the only fast disk. A leader leaves its own removal to a successor, whose election takes two slow syncs.
Each node allows an election as long as its *own* disk would need, so the retired node stood again first, won, and handed over again.

**The fix.** A leader notes how long a majority took to sync the first entry of its term. If it is to be removed, it waits three times that long after it has lost the lead, besides its usual wait (`Elections.awaitSuccessor`).
If the disks slowed during its term, it can win once more, and then knows.

**The test.** `RetiringLeaderTest.oneWithTheOnlyFastDiskDoesNotKeepWinningTheLeadBack` fails without the fix. With four disks of 550 ms, 11 of 30 runs had not removed the node after 200 s, and the most was 298 terms.
Now all 30 take 6 to 43 s, and at most six terms. The first search, extended to 1,500 runs, had two that took over 40 s, with eight terms each. We did not run this on real processes.

**The cost.** If the successor dies during that handover, and only the retired node can be elected, the site waits for up to 3 s longer. On fast disks it waits a tick or two (`.onFastDisksItStillStandsAtOnceIfItsSuccessorDies`).

**An independent attempt to break it** found nothing. On real processes, a leader of five was retired under light load while the others' syncs took 550 ms. In three runs it left within 16 s, was never seen to lead again, and every yes was kept.
The longest gap between two yeses was 3.8 s. The build before the fix was not run so.
