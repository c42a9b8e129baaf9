# Wrong clocks made fresh IDs `expired`

**How it showed.** A site's clock and one caller's were once far ahead. A day later the site called every tenant's minted IDs `expired`, until the true time had caught up.
With a retention period of 20 minutes, a site's clock that was half an hour out had fresh IDs called `expired` or `invalid`.

**The causes.** To be sure that no forgotten ID is charged again, a site expired all that was no newer than the newest that it had forgotten. The allowance for IDs that come early was capped at the retention period. And age was judged by one clock.

**The fix** (`TimedIds`, `Spans`, `WallClock`).
- A site keeps the *spans* of minted time that it has forgotten, at most 256, and expires only those.
- An ID may be two hours early under any period, and is kept until it has expired. So an error that the contract allows never leaves a span in the future.
- Age is judged by the median of the members' wall clocks, where that is up to an hour behind the site's own.

**Tests.** `IdFromTheFutureTest` and `AdmittedLedgerLimitsTest.aClockThatWasOnce…` failed before. `RetentionTest` has the short periods.
On real processes, `testing/blackbox/spot id_from_the_future slow_clock_with_short_retention wrong_clock_with_short_retention` now holds, and `clocks_days_ahead` still does.

**What it cost.** Under a period of less than two hours, one early ID keeps all of a site's IDs on its disks for up to four hours more. An ID that was never charged may be accepted for up to an hour after its period, if the other sites' clocks are slow or their news is old.

**When the true time reached such a span,** fresh IDs were still `expired` while it lasted, since only the times of the forgotten IDs were known.
Our first cure copied each minted ID to a spool while the site suspected its clock. That missed clocks that were all ahead together, from their start or for over a period, which no site suspects.

**The fix** (`EarlyIds`). The decision is now taken when records are about to be forgotten, and the spool is gone. If their minted times have not expired by then, or the clock was suspect when they were charged, the store *spares* their seconds until those times have passed.
So a retry replays, and a fresh ID is new. The store already dropped whole files by age, and now keeps those that hold a spared second.

**Tests.** `IdFromTheFutureTest.anIdIsFreshAtTheVeryTime…` and `.andOneAtATimeThatTheyAllShowedForDays` were expected to fail, and pass unchanged. `StoreTest.sparedCharges…` covers the files and a restart.
`theIdFromTheFutureIsNotChargedAgain…` requires a replay where it once required `expired`, which an independent reading accepted: at that time the ID is not too old, and a replay charges nothing. Sparing was not run on real processes.

**What it cost.** All the IDs of the spared seconds keep their disk space and their filters until the true time has come. A site spares at most four periods' worth, and gives them up if its disks are full. A ledger's checkpoint has changed.

**An independent attempt to break it** ran sparing on real processes, under a period of 10 s. A site whose clock was two days ahead took 20 redemptions and 20 purchases, had its clock put right 35 s later, and was restarted. All 40 replayed, then and when every clock was set to their time, and a fresh ID got a yes.
By reading, it found no fault in the store's merges, and could not refute the second argument below: a filter would make such refusals rarer, but not end them.

## What no design can cure
Each has a test that is expected to fail.
- Under a period shorter than a caller's clock is slow, its fresh ID is byte for byte one that a right clock minted before the period, which must be `expired`. The same holds if most sites' clocks are fast
  (`RetentionTest.aCallersSlowClockChangesNoYes…`). We tried to refute that by keeping IDs for two hours, and accepting an old one that was never charged. But the contract calls any minted ID `expired` that is too old, charged or not, and `testing/blackbox/spot one_odd_retention` relies on it.
- **IDs that had expired by every clock before the clocks went back** (`IdFromTheFutureTest.aFreshIdIsServedAtTheTimeOfOneThatHadExpiredByEveryClock`). Until then, the sites see exactly what they would if their clocks were right, so any design with bounded disks comes to forget such IDs.
  Two histories that charged different IDs then leave the same state. When the time comes again, an ID that is a retry in one is fresh in the other, and gets the same answer in both. A yes would charge the retry twice, so the fresh one is refused.
  The same holds for IDs that full disks had no room to spare.
