# The console showed stale rights once a site had been added

**How it showed.** An independent tester kept the page open in Chromium while a site joined. Its panel of an account's rights froze, and showed 454 units at a site that held none, which breaks P109.

**The cause.** `Account` followed the sites that there were when the account was chosen. Every redraw then threw an exception at the new one.

**The fix.** Each redraw begins to follow any site that is new. In the chart, such a site held nothing before it joined.

**The test** is `ConsoleIT.anAccountIsStillWatchedAfterASiteIsAdded`. The fix costs nothing.

**An independent attempt to break it** repeated the tester's case once, in Chromium on real processes. After the join and after the spending, the page matched what each site held, and threw no exception.
