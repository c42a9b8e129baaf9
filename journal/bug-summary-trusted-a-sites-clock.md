# A summary trusted a site's clock, and a list left a site out

**Who found it.** A tester, on real processes.

**How it showed.** 22 s after a site with a fast clock was last read, a summary was `complete` with 900 units, where 50 remained. And after a site joined that the archiver's file lacked, the list of accounts moved its `as_of` on without that site's events.

**Cause.** The summary compared a feed's `through` with the archiver's clock. The list had a rule of its own, which counted only the feeds that are copied.

**Fix.** Both take `Coverage.reachOf`, over all feeds that are not fenced. A feed is behind unless this process has read it to its end within 5 s of elapsed time (`Readings`). The list now has `complete` and `behind` too.
Storing the time of the last read would have tied it to the snapshot. But that takes the wall clock, and a page can wait for the writer long after it was read. So the readings are taken just before the snapshot.

**Cost.** After a restart, summaries are incomplete until each feed has been read once.

**Test.** `AccountPagesTest.aSiteIsBehindFiveSecondsAfterItWasReadWhateverItsClockSays` and `theListStaysAsOfTheJoinOfASiteThatIsNotCopied`.
