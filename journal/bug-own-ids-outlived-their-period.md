# An own ID outlived its period

The fix below has been replaced by [generations](generations.md), under which no ID ages while a site is off.

**How it showed.** The documents say that an own ID is new again at most 15% after the retention period. Under a period of 30 s it still replayed after 57 s. After a site had been off for 60 days, a purchase's ID still replayed.

**The causes.** Own IDs were replayed for as long as they were stored, which includes a margin for the clocks that mint IDs, and under a short period that margin is the whole period. And a ledger's clock stands still while its site is off.

**The fix.** An own ID is replayed for an eighth more than the period, however long it is stored. And the [dates](bug-late-duplicates.md) that other sites put on their lanes show a returning site how long ago its last reading was,
so the IDs from before that reading age by as much. The wall clock is still not trusted to drop an ID.

**Tests.** `RetentionTest.anOwnIdIsNewSoonAfterAShortPeriod` and `ownIdsAgeWhileTheirSiteIsOff`. On real processes, `testing/blackbox/spot own_id_is_new_in_time` now holds. It cost nothing beyond those dates.

**What remains.** The time off does not count for the IDs that came after the last reading which another site had, nor until the site has heard from one. Readings used to be a 64th of the period apart, and a site that is at work
now sends one each minute (`RetentionTest.soDoThoseOfItsLastMinutes`, which failed before), at the cost of three small messages for each pair of sites and direction.
An ID that no other site has heard of may have been charged on waking from a suspension, so it cannot age. If there is no other site, or all were off, **no design can do better:**
the site's disks and clocks are those of one that restarts at once with its wall clock far ahead, which must drop no ID. `RetentionTest.ownIdsAgeWhileTheOnlySiteIsOff` is expected to fail.

**An independent attempt to break it** had IDs dropped early, so that a retry was charged twice. If a site's clock lost over a 64th of the period with no change of leader, the others took each of its later readings for one that had been held up,
and their dates then aged even its newest IDs by all the lost time. A suspension of all its machines did that, and so did a drift of 0.1% through a cut under a short period.
A reading that seems held up is now not used for dates at all, and a site that a date shows to have lost time says so. `RetentionTest.norDoThose…` and `aSlowClockShortensNoPeriod…` fail without that.
