# Cuts that recurred faster than a census kept it from ever ending

**How it showed.** Each cut of a member started the census again, and a million accounts take about two minutes. So with a link that failed every minute,
no site could say `insufficient` after a fence. `CensusTest.aCensusEndsThoughCutsRecurFasterThanItTakes` plays that, and fails without the fix.

**Cause.** A site leaves its round at once in a cut, so that it can [lend to its neighbours](census-in-a-cut.md). The count is exact only if every site was strict throughout, so nothing of that round can be kept.

**Fix.** A site adds up the time of the rounds that its census has lost. It stays in its round during a cut for as long as that sum exceeds a minute, with the census standing still.
The time that it waits in vain is added too, so its patience at least doubles, and the census outlasts any cuts of bounded length. The first cuts of a census are treated as before.

**Tests.** With every cut sat out, 6,000 games of `CensusInAnyOrderTest` still keep the books exact. Such games found [a fault in late recounts](bug-late-recount.md),
and a leader that went on proposing its recount while the census stood still. It now offers none in a cut.

**Cost.** While it sits a cut out, a site gives no gifts and puts its charges in the urgent lane. A neighbour's caller who needs its rights is then told `unavailable`, and the lane is longer after the heal.
That lasts no longer than the census had already lost. The checkpoint's format changes. The bug was found by reading, and the case has not been run on real processes.

**An independent attempt to break it** found that the fix gave a wrong answer: a site was told `cut_off` although a neighbour in reach held enough, which the contract rules out.
An empty `Gift` now says whether rights were withheld, and the borrower then answers `unavailable`. `CensusTest.aSiteThatSitsOutACutRefusesOnlyWhatItsNeighboursLack` fails without that. The message and the checkpoint gain a field.
That answer is still late, so `aSiteThatSitsOutACutStillLends` is expected to fail. Leaving the round in order to lend would bring the endless census back under load, and a census that stays exact beside gifts was not attempted.
