# Known issues that no test showed

**Who found it.** An audit of release 1.0 counted 38 bullets in the known issues that had no test. Those that were fixed have files of their own. This one says what became of some others.

| The bullet | What a reproduction showed | What was done |
|---|---|---|
| A redemption is `unavailable` while a refund of its own ID is open | A refund that finds no charge answers 404, and that is final. A plain call that may be older than the 404 is stale, so it is turned back. A caller on a stream says that it still waits, and is served | Deleted, since [the guarantees](../docs/guarantees.md) order that answer. `CallsThatMeetTest` tries 160 timings on a stream |
| A capture on an ample account waits for the steward | It took 299 ms at a far site, while a large redemption was fetching rights | A test that is expected to fail. [The cure that is known](announcing-freed-units.md#holds-of-an-ample-account) would make first refusals late |
| The last units are late behind a far site's duplicate | `TracedLateAnswersTest.aFarSiteGetsAllThatIsLeftInTimeJustAfterItHasChargedADuplicate` is that case, and passes | Deleted as out of date |
| One of the first 150 seeds with holds is late with no fault near | `HoldSeedsTest` plays those seeds, and none fails | Deleted as out of date. A change of timing may only have hidden it, and the row for late seeds stays |
| Seed 52000400 leaves accounts unsettled | None is unsettled. Of its 534 late answers, 499 are for a site that has yet to join | `LateSeedsTest` plays the seed. Its late answers have rows. We do not know which change ended the stall, and it may only have redrawn the seed |
| A request is `unavailable` while the index is behind, or while a fence is counted. An old hold cannot be captured after the upgrade | All three are the price of a fix for a wrong answer | Tests that are expected to fail |
| p99.9 is a wide-area trip where purchases are common | That follows from the promises: a purchase needs witnesses, and a refusal needs every site | Moved to [the limits](../docs/limits.md) |
| One-core machines carry half of the peak. A slow site turns retries away after an outage | Not run again. Both are a leader with too little processor time | Merged into the row for that |

**A wrong guess.** We had thought that the first bullet was a lock on the ID. The answers came within 10 ms, and only where the refund found nothing.

## A check that trusted the service

A second reader saw that the check of freezes held only those sites to a complete freeze that its own answer listed. A freeze that left a member out would have passed.
It now exempts an unlisted site only if that was added or given up before the answer. `CorrectionsTest.soItIsIfTheFreezeLeftThatMemberOut` shows that.
