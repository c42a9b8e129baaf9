# Wrong clocks made fresh IDs `expired`

**How it showed.** A site's clock and one caller's were once far ahead. A day later the site called every tenant's minted IDs `expired`, until the true time had caught up.
With a retention period of 20 minutes, a site's clock that was half an hour out had fresh IDs called `expired` or `invalid`.

**The causes.** To be sure that no forgotten ID is charged again, a site expired all that was no newer than the newest that it had forgotten. The allowance for IDs that come early was capped at the retention period. And age was judged by one clock.

**The fix** (`RequestIds`, `Spans`, `Clocks`).
- A site keeps the *spans* of minted time that it has forgotten, at most 256, and expires only those.
- An ID may be two hours early under any period, and is kept until it has expired. So an error that the contract allows never leaves a span in the future.
- Age is judged by the median of the members' wall clocks, where that is up to an hour behind the site's own.

**Tests.** `IdFromTheFutureTest` and `AdmittedLedgerLimitsTest.aClockThatWasOnce…` failed before. `RetentionTest` has the short periods.
On real processes, `check/spot id_from_the_future slow_clock_with_short_retention wrong_clock_with_short_retention` now holds, and `clocks_days_ahead` still does.

**What it cost.** Under a period of less than two hours, one early ID keeps all of a site's IDs on its disks for up to four hours more. An ID that was never charged may be accepted for up to an hour after its period, if the other sites' clocks are slow or their news is old.

**When the true time reached such a span,** fresh IDs were still `expired` while it lasted, since only the times of the forgotten IDs were known. The store forgets only by age, so the IDs now wait elsewhere (`EarlyIds`).
While a site's clock is over two hours ahead of the median, and for a period after it has jumped that far, each minted ID is also appended to a spool. When its time is about to come, it is recorded again, so a retry replays and a fresh ID is new.
`IdFromTheFutureTest.anIdIsFreshAtTheVeryTime…` was expected to fail, and passes unchanged. `theIdFromTheFutureIsNotChargedAgain…` now requires a replay where it required `expired`.
It costs about 30 bytes for each such ID until that time, and a ledger's checkpoint has changed. A site with full disks gives the spool up, and keeps at most four periods' worth.
On real processes `check/spot id_from_the_future clocks_days_ahead` still holds, but neither waits for that time.

**An independent attempt to break it** was only a reading, which found no fault. It accepted the changed assertion: at that time the ID is not too old, and a replay is the true answer and charges nothing.

**What remains.** Each has a test that is expected to fail.
- **No design can cure this one.** Under a period shorter than a caller's clock is slow, its fresh ID is byte for byte one that a right clock minted before the period, which must be `expired`. The same holds if most sites' clocks are fast
  (`RetentionTest.aCallersSlowClockChangesNoYes…`). We tried to refute that by keeping IDs for two hours, and accepting an old one that was never charged. But the contract calls any minted ID `expired` that is too old, charged or not, and `check/spot one_odd_retention` relies on it.
- If most sites' clocks are ahead together, from their start or for over a period, no site suspects its own, and the spans remain (`IdFromTheFutureTest.andOneAtATimeThatTheyAllShowedForDays`). They remain too for a spool that was given up.
  For IDs that had expired by every clock, no design with bounded disks can do better, since clocks that were behind and have been put right look the same. Those that were still on disk when the clocks went back could be saved, and are not.
