# An idle site swept up to ten minutes late

**How it showed.** An independent tester found that an idle steward had not told the other sites of its spending after 700 s, though the guarantees say ten minutes. A loss of both it and its heir in that time writes off units that were spent.

**The cause.** A ledger's clock advances only with entries. `Sweep.maxIdleMillis` asked for one ten minutes after the last, so any entry shortly before the sweep was due put it off by almost that long.

**The fix.** It asks for an entry when the sweep is due. A stopped ledger, whose clock stands still, asks for none on behalf of a sweep.

**The test** is `SurvivorsKnowledgeTest.anIdleStewardTellsOfItTenMinutesLaterWheneverItsLastEntryWas`. The tester's run of 700 s on real processes was not repeated.

**The cost.** None. No rule or format changes.
