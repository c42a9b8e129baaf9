# A full index stopped its site

The stories of `FullDisksTest` and `TightDisksTest` showed three faults when they first ran over the duplicate index.

| How it showed | Cause | Fix |
|---|---|---|
| A steward's site had no leader after a backlog | The index looked at the free space once a second. A second of a backlog was more than these small disks had, so the index took the log's reserve | It also looks after every 1,024 records |
| A full steward with no backlog never forgot its IDs | A full index took no batches, not even empty ones. Those carry the watermarks into later generations, so nothing was settled | A batch without records needs no room |
| A full steward answered balances with `overloaded` | The index stopped at one margin of free space, which is exactly where a site stops answering reads and retries | It stops at one and a half margins |

**What failed.** Stopping at two margins also cured the third fault. But a disk with 8 MiB beyond its reserve then no longer held a backlog of 200,000 IDs, and `aStewardOnAVerySmallDiskRecoversFromTheBacklogOfACut` failed.

## A backlog of asks stopped the log

**How it showed.** `TightDisksTest.aFullStewardOutlastsALongCutAndThenForgetsItsIds` ended with no leader at the steward's site. On a later commit it ended with a leader that had committed nothing for 280 s, and its mark as an expected failure hid that.

**The cause** was not the index. Another site had taken 20,000 calls for which it lacked rights, while the steward's urgent lane was paused. After the heal each of their asks became a claim, and the ledger's image grew from 7 KB to 248 KB in a second.
The disks had only 83 to 110 KB beyond their reserve. The next checkpoint did not fit, so the log could not be trimmed, and two of the three nodes fell below their reserve for good.

**The fix.** Each entry now says whether the disks are at level 3 or worse (`Entry.Disks`). The steward then keeps at most 128 unconfirmed claims, and further asks get `unavailable`, as they do beyond its usual quota. Its confirmed grants stop growing at 128 too.
The image now stays at 20 KB, the leader stays in place, and no node touches its reserve (`aFullStewardKeepsItsLeaderAndItsReserveThroughABacklogOfAsks`).

| Option | Verdict |
|---|---|
| Limit the claims only at level 4 | Tried first, and it failed. Trimming the log lifted the site to level 3 for three entries, one of which took the claims from 12 KB to 210 KB |
| Limit them from level 1, which entries already stated | A site can be at level 1 for a day, and an empty account at the peak needs about 12,000 open asks (argued) |
| Keep the lane shut | `Ready` and the news of a fence come in that lane, so nothing would expire (argued) |
| Decide no ask at all | A full heir must still say `insufficient`, as in `aFenceCompletesSoonThoughTheHeirIsFull` (argued) |

**What it cost.** From level 3 on, a steward decides about 128 asks for each round trip, however large its margin is. Its own callers get 429 there as before, even for retries and reads.

## What remains

This section and the next describe the time before [eviction](evicting-from-a-full-index.md) was built.

**A steward whose backlog is larger than its index's room needs an operator.** It may forget a record only after it has compared everything within 17 generations of it, and it has no room to compare those.
Nothing is lost, and the payers keep their IDs. It raises an alarm, its balances still have totals, and it caught up within 10 s of getting more space (`aStewardThatOtherSitesFillLeavesTheirIdsWithThemUntilItHasRoom`).
Six tests are expected to fail for this. [A cure has been designed](#how-a-full-steward-could-recover), but not built.

A second reader compares nothing, so it recovers by itself once the records expire. A payer that fills during a cut turns new IDs away until a retention period after the heal or the fence.

Three tests that were expected to fail now pass. A fence completes though its heir is full, a full heir has the complete balance of an account without own IDs, and a full steward's balances have totals.

## How a full steward could recover

**Recommendation: let a full index read on without storing,** as a block nested-loop join does. None of this is built.

1. A full replica fetches each stream by a second cursor. It looks each record up, logs the matches, and stores nothing. Its watermarks stay where they are. It goes on comparing open asks.
2. Once it has read every member's stream past generation g + 17, and the voids of those matches have closed, nothing new can match its records of generation g. It drops them, provided that it is recovered and every member has restated.
3. It fills that room from its first cursors, and its watermarks advance as usual. If it fills again, it repeats these steps.

A crash or a new configuration sends the second cursors back to the first. Settling does not change, so payers and second readers keep their copies for as long as they do today.

### The options

The games were played in a copy of the executable model, 6,000 for each rule, with room for one to six records at each of the steward's index nodes. About half of them demand recovery without more room.
Sizes are computed for the busiest slot, at 94,000 records a second and 40 bytes each. A two-hour cut leaves it up to 680 million records, or 27 GB, and 18 generations are 9.1 billion, or 365 GB.

| Option | In the model | Cost |
|---|---|---|
| Wait for an operator, as today | 1,492 of 3,006 games stalled, and nothing else failed | The slot's IDs expire nowhere, so the payers fill too |
| Drop the members' records, and fetch them again a hash range at a time | **80 games failed:** 38 on the checks of refusals, 34 with too few copies, and 8 with too small a write-off. Only the dropping was modelled | It could begin at once, with 12 GB for each of 30 ranges. But it gives up one of a charge's three copies while that is still needed |
| **Read on without storing** | No game failed, and all 3,002 recovered | The first room comes only when the oldest stored generation is 18 generations old, which takes up to 27 hours. A pass over 680 million records takes 17 minutes at [667,000 a second](duplicate-index-files.md#measurements), and over 9.1 billion 3.8 hours. Each refill needs a pass |
| Let the second reader compare, or move the slot | Not played | That site stores nearly the same records, so on equal disks it is full too |
| Settle without comparing | Not played | Duplicates would stay charged twice |

**A wrong guess.** This entry used to name hash ranges as the cure. An index can be rebuilt only while its payers live, so dropping it on purpose is the same as losing its disks.

**Two drafts of the chosen rule stalled.** The first waited until the cursors covered every stored record, which a stand-in's records prevent (143 games). The second waited for the ID's open asks to close, and did not match them itself (32 games).

Two faults were planted in the first draft, and both were caught. Beyond its stalls, dropping without reading on failed 990 games, and dropping a generation early failed 452.

**What the model leaves out.** It reads on and logs the matches in one step. It also lets a fenced payer's and a stand-in's records exceed the room, so an heir that is too full to recover those is not covered.

**What building it takes.** `Fetch` and its feeds need the second cursor, `Matcher` must hold matches that no watermark covers, and `IndexStorage` must drop a generation and yet accept later records of it.
The recount after a fence reads the unsettled generations, and the model has no recount. So it must fetch dropped records from the other readers, or the write-off would be too large.
This does not cure `otherSitesCopiesLeaveAnIdleSiteRoomForItsOwnCallers`, and disks that are too small for the steady load still need an operator.
