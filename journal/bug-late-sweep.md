# An idle site swept up to ten minutes late

**How it showed.** An independent tester found that an idle steward had not told the other sites of its spending after 700 s, though the guarantees say ten minutes. A loss of both it and its heir in that time writes off units that were spent.

**The cause.** A ledger's clock advances only with entries. `Sweep.maxIdleMillis` asked for one ten minutes after the last, so any entry shortly before the sweep was due put it off by almost that long.

**The fix.** It asks for an entry when the sweep is due. A stopped ledger, whose clock stands still, asks for none on behalf of a sweep.

**The test** is `SurvivorsKnowledgeTest.anIdleStewardTellsOfItTenMinutesLaterWheneverItsLastEntryWas`. The tester's run of 700 s on real processes was not repeated.

**The cost.** None. No rule or format changes.

**An independent attempt to break it** on real processes found nothing. Three idle sites, with one call at 530 s, swept between 598 and 603 s in five entries each, and made no others. With steward and heir then fenced, the spent units were not written off.
A restart in between changed nothing. A fenced site that had stopped made about 27 entries a second, both before and after its sweep was due; the cause was not traced.
