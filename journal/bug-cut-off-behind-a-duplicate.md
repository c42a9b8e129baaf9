# `cut_off` for units that a duplicate's return would cover

**Partly superseded** by [the duplicate index](duplicate-index.md): the first fix went with the old ledger, and [the bug came back](#it-came-back).

**How it showed.** An independent tester kept one site down on real processes, cut off another, had one job charged on both sides, and healed that cut.
For as long as the cut's backlog took to cross, a request that needed the duplicate's units was told `cut_off`, where the contract says `unavailable`. Its retries were then refused for up to a minute after the units were back. That breaks P23 and P26.

**The cause** had two parts.
- A holder's report of its spending overtakes the IDs. A partitioned steward refused by the reports alone, whereas a connected one goes by the ceiling, which falls only with the IDs.
- A kept refusal ended only with a top-up, a heal or enough local rights. Units that came back to the pool were announced to nobody.

**The fix.** For each account and holder, the steward keeps the spending on own IDs that has been reported, less that whose IDs have arrived (`Book.unread`). It adds that to what may be in reach, and a request within the sum waits.
And all units that come back to a pool, from a duplicate, a withdrawn grant or a census, are announced like a top-up.

**The tests** are `ReturnedUnitsTest.aRequestThatOnlyTheDuplicateCoversWaitsForTheBacklog` and `.noRefusalIsKeptOnceADuplicateHasComeBack`, which both failed before.

The first tester also saw from the code that a partitioned steward refused without waiting for the purchases of a healed site, however long they took. It now waits while any site that is up owes it a pong for over a round trip and 150 ms (`.oneThatNeedsAPurchaseFromTheCutWaitsForThatToo`, which failed before).

**The cost.** Such a request is `unavailable` until the IDs have crossed, which lasts for as long as a steward's disks are too full to take them. In a partition, each entry that returns units to an account sends a message to the other sites.
An account with own IDs takes one more column at each holder, and one for each holder at its steward, each as wide as one report's spending. A `Report` that includes a gift can take two more numbers.

## What failed

At first a `Pong` said where a site's IDs ended, and until it had read that far the steward allowed for the difference between an account's ceiling and its rights. That missed three cases, whose tests all failed with it.
- A duplicate that no cut had held up (`.aRequestWaitsForADuplicateThatNoCutHasHeldUp`). An independent tester also found one that had queued behind a backlog, on 9 and 16 of 36 accounts, which repeated pings cured.
- Any spending that a site had not reported before it was cut off, though its IDs had come, cancelled the difference (`.soItDoesThoughTheSiteThatIsDownHasSpendingToReport`).
- A duplicate that was paid from a gift, just after a view in which its payer alone missed the steward (`.andThoughTheDuplicateWasPaidFromAGift`).

Counting by holder needs no round trip, and has replaced both the `Pong`'s cursor and the repeated pings.

`LeasesTest.retriesDoNotKeepALeaseThatHasBecomeUntrue` had got its lease from this very bug. It now gets it from a grant that is later withdrawn, and asserts the same.

## At an heir

For a day after a fence, an heir finds some duplicates only by asking the members. A partitioned heir did not wait for their replies (`.andThoughAnHeirHasYetToFindTheFirstPayment`, which failed before).
It now waits for those in reach, by the rule that it follows before it says `insufficient` (`Claims.awaitsInquiries`). So its `cut_off` takes a round trip more if the account has just paid for an own ID, and waits for any member whose disks are too full to take the inquiry.

## A request that no duplicate could cover

An independent tester found that, after this fix, a partitioned heir gave no verdict while a member in reach had full disks, even to a request for a million units of an account that had bought 900.
It now waits only if the account has spent at least what the request lacks (`Steward.refusal`). `ReturnedUnitsTest.butNotForMoreThanAllThatHasBeenSpent` failed before. That costs nothing.

**An independent attempt to break it** saw that case hold on real processes with this fix. A request for 100 units more than was in reach still got no verdict until that member had room, in the one run that tried it.
And at an heir whose account is busy, the retry after 500 ms gets no verdict if the request is just beyond what is in reach and a member is 338 ms away. That was so for 8 of 12 such requests in each of three runs, and for none at a first steward.
The new story of `LeasesTest.retriesDoNotKeepALeaseThatHasBecomeUntrue` is as strict as the old. But both pass without the limit on a lease's age in `GivenLeases.isOutdated`.

## What remains

A request that lacks no more than the account has spent still waits for every member in reach to answer the heir's inquiries. Those travel in the bulk lane, which a member with full disks does not read.
So after one own ID of one unit, every retry is `unavailable` until that member has room, although no duplicate could bring back more than that unit. That breaks P34, and came with the wait [at an heir](#at-an-heir), which we keep because it prevents a wrong `cut_off`.
`ReturnedUnitsTest.anHeirRefusesThoughAMemberInReachTakesNoIds` shows it, and is expected to fail. The heir could bound its wait by the units of the payments whose inquiries are unanswered. That has not been built.

## It came back

Since [the duplicate index](duplicate-index.md), a `cut_off` no longer waits for duplicates, and `ReturnedUnitsTest` was changed to accept that. An audit of the tests found it. The six stories of `CutOffBehindADuplicateTest` ask for the yes again, and all failed.

**The second fix** needs no new state or message. For its ceiling, a steward already knows how much of each site's reported spending the index has yet to compare, and which voids are open. From version 12 a `cut_off` adds those of the sites in reach (`Refusals.uncounted`).
A request within that sum waits, and is `unavailable` if the index takes too long. A larger one is refused at once, which also keeps [the heir's stall](#what-remains) away.

**What went wrong first.** We used the ceiling's own sum. That calls spending checked only once *every* member's stream has reached its generation. So if a cut came just as a generation began, nothing that was spent later would have been checked, and requests would have waited until the heal.
Only the streams in reach now count (`Book.uncheckedAmong`). `ReturnedUnitsTest.noRequestWaitsForAStreamThatBrokeOffInAnEarlierGeneration` failed without that.

**The tests.** The six stories pass unchanged. `ReturnedUnitsTest` had the same six with weakened assertions. Five of those copies are deleted, and the heir's, which tries two orders, asks for the yes again.

**The cost.** In a partition, a request that lacks no more than the account has just spent under own IDs waits for the index. While the index is stalled or has a backlog, it is `unavailable`.

**What it does not cover,** by reading. A site that is cut off from the steward refuses at once, since no duplicate can be found before the heal. Nor does a `cut_off` wait for a fenced payer's records, whose recovery may need the site that is cut off.
