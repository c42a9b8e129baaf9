# A connected site had no verdict while its steward was partitioned

**How it showed.** An independent tester cut three links among four sites on real processes, which left the chain iad, fra, sjc, gru. A route may pass through one other site, so fra reached all, but iad did not reach gru.
On each account that iad stewarded, a redemption at fra that needed gru's rights was `unavailable` until the heal. That breaks P29.

**The cause.** The steward refused with `cut_off`. A connected site may not say that, so fra answered `unavailable`, and it borrowed only if its steward was cut off. Had fra been cut off from some fifth site, it would have passed the refusal on, wrongly.
The tester also saw from the code that gru, asked by fra to help, put its rights in its outbox for a steward that it could not reach. A test confirmed that they were stranded until the heal.

**The fix.** The steward's `cut_off` names the sites that it missed. If the asker reaches any of those, it runs an `Errand`: it borrows what was lacking from them, and asks the steward again, behind the report of the gifts.
It passes the refusal on only [with proof](#two-errands-at-once). The steward still decides, so an ID is never paid for in two ways. A site that does not reach the steward now ignores a call for help.

**The tests.** `BorrowingTest.aConnectedSiteFetchesWhatItsStewardCannotReach`, `.soDoesAPartitionedOneWhichRefusesOnlyWhatIsOutOfReach` and `.aHelperKeepsItsRightsIfItCannotReachTheSteward` all failed before.

**The cost.** Such a request takes two round trips to the steward and one to the far site, which can be over 500 ms: in the tester's chain it took 850 ms. One for more than the balance draws the far site's rights to this side, as any borrowing does.
A helper that finds the steward silent for a moment leaves its rights to be recalled, which takes one hop more. `Refuse` and the ledger's image have changed.

## What is left

A request at the connected site for more than it can gather is still `unavailable` until the heal (`BorrowingTest.aConnectedSiteRefusesTooMuchThoughItsStewardIsPartitioned`).
It may not be told `cut_off`. And `insufficient` needs the steward to have heard from every site: the missed one may have sold units, or charged this ID or a duplicate, and rights may be caught on their way between the two.
Nothing that the asker can collect releases those. For the same reason the account has no complete balance there, and no lookup of an own ID. The cure is to let a stream pass through more than one relay, so that the steward is not partitioned at all. That has not been attempted.

## Two errands at once

An independent tester found that an errand could pass on `cut_off` without proof, which breaks P23 (11 of 12 accounts on real processes).
If another site's errand took the far rights after the steward had counted, this one got no gift and heard that nothing was left, although those rights were now in the steward's reach.

**The fix.** A round now asks every site in reach for its `Stock`, and bounds the units that the steward's count can have left out: those at the missed sites, those on their way between two sites, and those that have come here since the ask.
A gift that another site has received is left out too, if its report had not reached the steward. So a `Stock` says where that report ends in its lane, and a `Counted` ahead of the refusal says how far the steward had read each lane. At first each refusal said that itself, which took `HostileTenantTest` over its bound on the work of one entry.
The refusal is passed on only if the bound is less than what was lacking. Otherwise the site asks again.

**An option that lost** was to compare the far sites' sums of gifts in two rounds. A gift, or its report, that is slower than both rounds would still be missed.

**The tests** are `BorrowingTest.anErrandBesideAnotherSitesHopelessOneGathersAllThatIsInReach`, which failed before, and `.inAnyOrderAnErrandIsRefusedOnlyForTooMuch`, which plays 3,000 random orders with one lagging link, and fails without the comparison of lanes.

**The cost.** An errand's round waits for every site in reach, not only for the missed ones. An entry that says `cut_off` to another site sends it a few bytes more for each site, and a `Gift` is a few bytes longer.

**An independent attempt to break it** found a wrong `cut_off` on real processes. A fifth site was dead, and both middle sites of the chain ran an errand at once, one for 1,153 of the 1,203 units and one for far too many. The second took the far site's rights, and the first took the empty reply for proof, on 11 of 12 accounts. Its retry was refused too, while a new ID was served. Without the rival, 12 of 12 were served. That is the bug of this section.
About 1,800 random calls among five sites, in 12 random sets of cut links, left every balance exact and spendable after the heal, and stopped no node.

**An independent attempt to break it** again, after the fix for two errands, reran that case on real processes, and 12 of 12 accounts were served beside the hopeless rival. Reading the bound, also across a change of steward, found no fault. The random cuts were not repeated.
