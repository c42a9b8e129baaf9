# A full index stopped its site

The stories of `FullDisksTest` and `TightDisksTest` showed three faults when they first ran over the duplicate index.

| How it showed | Cause | Fix |
|---|---|---|
| A steward's site had no leader after a backlog | The index looked at the free space once a second. A second of a backlog was more than these small disks had, so the index took the log's reserve | It also looks after every 1,024 records |
| A full steward with no backlog never forgot its IDs | A full index took no batches, not even empty ones. Those carry the watermarks into later generations, so nothing was settled | A batch without records needs no room |
| A full steward answered balances with `overloaded` | The index stopped at one margin of free space, which is exactly where a site stops answering reads and retries | It stops at one and a half margins |

**What failed.** Stopping at two margins also cured the third fault. But a disk with 8 MiB beyond its reserve then no longer held a backlog of 200,000 IDs, and `aStewardOnAVerySmallDiskRecoversFromTheBacklogOfACut` failed.

## What remains

**A steward whose backlog is larger than its index's room needs an operator.** It may forget a record only after it has compared everything within 17 generations of it, and it has no room to compare those.
Nothing is lost, and the payers keep their IDs. It raises an alarm, its balances still have totals, and it caught up within 10 s of getting more space (`aStewardThatOtherSitesFillLeavesTheirIdsWithThemUntilItHasRoom`).
Six tests are expected to fail for this. Catching up one hash range at a time should cure it.

A second reader compares nothing, so it recovers by itself once the records expire. A payer that fills during a cut turns new IDs away until a retention period after the heal or the fence.

Three tests that were expected to fail now pass. A fence completes though its heir is full, a full heir has the complete balance of an account without own IDs, and a full steward's balances have totals.
