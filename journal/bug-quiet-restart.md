# After a burst and a quiet night, nodes ran out of heap at every start

**How it showed.** A site took 100,000 IDs, then one a minute for 12 hours, and was restarted. Replaying that log, of under 5 MB, took 1,673 MB of heap.
Real nodes with 512 MB exited with `OutOfMemoryError` at each start, all three at once.

**Cause.** Each window of 84 s seals a table of IDs, even for a single one, and the next table was as large as the last: 3.4 MB after such a burst.
A replay or a catch-up seals hundreds before the first has been written.

**Fix.** A table that was under an eighth full is followed by one of a quarter of its size (`Charges.capacityAfter`).
That alone would leave 11 KB for each window of a log that spans quiet months. So a sealed table whose IDs are all forgotten is dropped unwritten, and at most a retention period's windows wait.

**Tests.** `QuietSiteRestartTest`, and `StoreTest.tablesThatAreForgottenBeforeTheirTurnAreNotKept` for the second part, which fails without it.

**Cost.** A burst that follows a quiet spell may write a few more small runs while the tables grow again. No format changes.

**Rerun.** The same story on three real nodes with heaps of 512 MB: the site is back at the first start.
