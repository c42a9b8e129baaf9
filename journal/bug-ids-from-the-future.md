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

**What remains.** Each has a test that is expected to fail.
- **No design can cure this one.** Under a period shorter than a caller's clock is slow, its fresh ID is byte for byte one that a right clock minted before the period, which must be `expired`. The same holds if most sites' clocks are fast
  (`RetentionTest.aCallersSlowClockChangesNoYes…`).
- When the true time reaches a span that clocks hours ahead left behind, fresh IDs are `expired` while it lasts: a millisecond for one ID, and otherwise as long as the error lasted (`IdFromTheFutureTest.anIdIsFreshAtTheVeryTime…`).
  The contract allows that of errors over an hour. A cure would keep those IDs themselves for as long as the clock was ahead, and the store can forget only by age.
