# Replicas took `founders` from their own files

**How it showed.** An independent tester appended a site to the cluster file by hand, without `founders`. The new site took itself for a founder and acknowledged a purchase before any other had heard of it, and an old site then said `insufficient` wrongly. When the figure was filled in, the new site's node replayed its log under it, and halted because its state differed.

**The cause.** The ledger decided by a figure that was in neither its log nor its checkpoints, and nothing checked that figure.

**The fix.** Each leader logs `founders` with the round trips, and checkpoints hold it. The ledger keeps the lowest figure logged, so a correction takes effect at one entry on every replica, and a leader with an uncorrected file does not undo it. A node whose data folder shows that its file has gained a site refuses to start unless `founders` says so, and no site joins before the others have restarted. `escrow init` now writes the figure from the start, so that appending a site by hand leaves it right.

**The tests.** `SlipsInAddingASiteTest.aNewSiteRestartsOnceItsFoundersAreFilledIn` and `ServerTest.aFileThatAddsASiteMustSayThatItIsNew`. Both failed before.

**The cost.** A byte in each leader's first entry and in checkpoints.

**An independent attempt to break it** reran the first case on real processes. The old site refused a file that added a site without `founders`, and the new site restarted once the figure was filled in. By reading, a figure that is too low cannot be corrected once a leader has logged it. No harm from that was shown.

## A new site that its own file calls a founder

A review found that such a site still sold in a cut, and that a steward which had never heard of it could then refuse those units.

A site writes only to members, and its first word to a new member is a census's marker. So a site now takes itself for a founder only if it comes no later in the file than a first steward, or once such a site has written to it.
Until then it acknowledges a purchase only when the steward has heard of it, as a new site does. A check in `confirm-nodes` would have missed `--found`, and a mistake in the operator's own copy.

`SlipsInAddingASiteTest.aNewSiteWhoseFileCallsItAFounderSellsNothingUntilItHasJoined` failed before. `.aNewSiteRestartsOnceItsFoundersAreFilledIn` had relied on that sale, and now expects it after the heal.
Four stories in `LedgerTest`, `DeferralsTest`, `BackpressureTest` and `SilencesInTurnTest` had a founder sell in a cut before it had heard from anybody, and now let the sites meet first.

**The cost.** A founder that has never heard from such a site sells nothing while it is cut off from the steward. A steward writes to each founder as soon as it reaches it (`.aTrueFounderSellsInACutThatComesBeforeAnyCall`).
Another founder's word is not enough, since two sites that are added with the same wrong file would give it to each other (`.norDoTwoSuchSitesThatReachEachOther`).

**That wait is open.** It cannot be spared as long as a file may be wrong and nothing shows that, though the last paragraph has a design that would. Take a site that has never heard from the steward or from any site that was surely there at the start. It may be a founder that was cut off from its first moment.
Or it may have been added later with a file that calls it a founder, to a cluster that knows nothing of it. It has the same file, disks and messages in both cases, so it does the same. In the second, the steward sees every site that it knows of in reach,
and must refuse what exceeds the balance that it knows. So a yes to a purchase would make that refusal wrong, and a wrong answer is worse than a wait. An operator's word would only be a second copy of the file's claim.
`SlipsInAddingASiteTest.aTrueFounderThatIsCutOffFromItsFirstStartSells` shows the wait, and is expected to fail.

**An independent attempt to break it** found nothing. On real processes, founders that were cut off before any call sold in the cut. A new site with a wrong file was only read.
By reading, the changed stories keep their assertions, and the sale that `.aNewSiteRestartsOnceItsFoundersAreFilledIn` had expected was the bug itself.

**An independent attempt to break it** later refuted the argument that no design can spare the wait, by reasoning only. That the two sites have the same file depends on the design.
`escrow init` could derive the cluster's secret from a salt and the founders' names, and a site could believe `founders` only if that hash matches. A file that wrongly calls a site a founder would fail the check, and one with another secret belongs to another cluster.
A true founder could then sell from its first moment. So the argument holds only for files without such a seal. That was not built.
