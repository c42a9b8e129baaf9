# Replicas took `founders` from their own files

**How it showed.** An independent tester appended a site to the cluster file by hand, without `founders`. The new site took itself for a founder and acknowledged a purchase before any other had heard of it, and an old site then said `insufficient` wrongly. When the figure was filled in, the new site's node replayed its log under it, and halted because its state differed.

**The cause.** The ledger decided by a figure that was in neither its log nor its checkpoints, and nothing checked that figure.

**The fix.** Each leader logs `founders` with the round trips, and checkpoints hold it. The ledger keeps the lowest figure logged, so a correction takes effect at one entry on every replica, and a leader with an uncorrected file does not undo it. A node whose data folder shows that its file has gained a site refuses to start unless `founders` says so, and no site joins before the others have restarted. `escrow init` now writes the figure from the start, so that appending a site by hand leaves it right.

**The tests.** `SlipsInAddingASiteTest.aNewSiteRestartsOnceItsFoundersAreFilledIn` and `ServerTest.aFileThatAddsASiteMustSayThatItIsNew`. Both failed before.

**The cost.** A byte in each leader's first entry and in checkpoints.

**What it cannot do.** A new site that is cut off has only its own file to go by. If that copy calls it a founder, it sells as one, so the guide still says to send it no callers before the others have restarted with the same file.

**An independent attempt to break it** reran the first case on real processes. The old site refused a file that added a site without `founders`, and the new site restarted once the figure was filled in. By reading, a figure that is too low cannot be corrected once a leader has logged it. No harm from that was shown.
