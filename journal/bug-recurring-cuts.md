# Cuts that recurred faster than a census kept it from ever ending

**Superseded** by [one procedure for fences and joins](reconfiguration.md).

**How it showed.** Each cut of a member started the census again, and a million accounts take about two minutes. So with a link that failed every minute,
no site could say `insufficient` after a fence. `CensusTest.aCensusEndsThoughCutsRecurFasterThanItTakes` plays that, and fails without the fix.

**Cause.** A site leaves its round at once in a cut, so that it can [lend to its neighbours](census-in-a-cut.md). The count is exact only if every site was strict throughout, so nothing of that round can be kept.

**Fix.** A site adds up the time of the rounds that its census has lost. It stays in its round during a cut for as long as that sum exceeds a minute, with the census standing still.
The time that it waits in vain is added too, so its patience at least doubles, and the census outlasts any cuts of bounded length. The first cuts of a census are treated as before.

**Tests.** With every cut sat out, 6,000 games of `CensusInAnyOrderTest` still keep the books exact. Such games found [a fault in late recounts](bug-late-recount.md),
and a leader that went on proposing its recount while the census stood still. It now offers none in a cut.

**Cost.** While it sits a cut out, a site puts its charges in the urgent lane, which is then longer after the heal.
That lasts no longer than the census had already lost. The checkpoint's format changes. The bug was found by reading, and the case has not been run on real processes.

**An independent attempt to break it** found that a strict site gave no gifts, so its neighbour was told `cut_off` although it held enough. Answering `unavailable` instead was right, but late.

**Strict sites now lend.** A gift was forbidden because a book could close between the reports of its two ends. Both ends now mark a strict site's gift in their reports, with the number of the count (`Gifted`).
The steward sums the marks of the present count, and takes the difference for rights in flight. Those of an earlier count are flushed out by the markers, like any gift.
`CensusTest.aSiteThatSitsOutACutStillLends` fails without that, and seed 876 of `CensusInAnyOrderTest` without the marks. It costs a few bytes at each end, and a field of `Gift` has changed.

**An independent attempt to break it** read the marks against changes of round and roster, and found no fault. It wrote no new game.
