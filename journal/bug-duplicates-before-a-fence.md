# A duplicate from before a steward's fence was written off

**Superseded** by [the duplicate index](duplicate-index.md) and [cumulative totals](cumulative-totals.md).

**How it showed.** Two surviving sites charged the same own ID, and the account's steward was lost before it had returned the second charge.
The census found the duplicate, but added it to the write-off. So every retry at a second site, in all the hours between a loss and its fence, was paid twice until an operator credited it.
The random seeds found it, when `LossesBounded` was made to allow only the duplicates that the lost site was party to: 9 of seeds 1 to 180 with operations failed.

**Cause.** A steward returns a duplicate to its pool at once, and tells its heir afterwards. No log showed which reports had left for it. So the heir could not rule out that it had [returned the duplicate and spent it](losing-a-site.md).

**Fix.** While a site's log says that another is cut off, the bulk lane to that one *withholds* its new records, and no leader sends them (`Outbox`).
If that site is a steward and is fenced, the recount says which charges were withheld. The steward can have returned nothing for those, so each pays for the return of one duplicate of its ID (`Refunds`).
A charge does not count as withheld if a first heir was told of any of its site's payments and is lost too.

**Tests.** `AdmittedLedgerLimitsTest.anIdThatTwoSurvivorsChargeBeforeAFenceIsPaidForOnce` failed before. `WithheldChargesTest` has the cases in which nothing may be returned, and two stories of `FenceTest` that had pinned the write-off now require the return.
`CensusInAnyOrderTest` also plays games that repeat IDs between a loss and its fence. `BooksInAnyOrderTest` now checks that no right is made, counting those at the lost sites, and `LossesBounded` requires the return where it can tell that a charge was withheld.

**Cost.** After a heal, the IDs of the cut leave one commit later. A recounted ID takes one more byte, and a duplicate two more records at the heir. The formats of messages and checkpoints have changed. It was not run on real processes.

**What failed.** The withheld charges were first sent to the heir in a pass of their own, ahead of the recount, so that no pairing was needed. The second pass broke the limits of both `RecountTest`s and of `LostSiteTest`'s slow link.
A first version of the pairing remembered only one duplicate that waited for a withheld charge, and so missed one of three payers in a game of `CensusInAnyOrderTest`. It now counts those of the largest amount.

## A change of leader

An independent tester restarted the payers' leaders between the loss and its fence, and no duplicate was returned. A new leader doubts an inherited cut for a moment, so the log calls the lost steward silent, and any view but a cut released the lane.
Now a lane is released only when its site is up. `WithheldChargesTest.aDuplicateReturnsThoughItsPayersHaveChangedTheirLeaders` failed before.
The cost is that after a heal the IDs of the cut wait until the log calls the site up, and not merely silent. This fix was not run on real processes.

## A retry during the census

A random seed failed with "the rights at no site came to…". An ID was charged just before its steward's loss was noticed, and again at another site during the census. The heir's inquiry would have returned the duplicate,
but the first charge's recount overtook the reply, and only listed it. Now the heir notes each inquiry that it makes in a census, and a recount of that ID does the reply's work first (`Claims.recount`).
`LateDuplicatesTest.aRetryInACensusIsReturnedAndNotJustListed` was expected to fail, and passes unchanged. The cost is one more record at the heir for each own ID that is new to it during a census.

## Reports that were free to leave

**How it showed.** Two sites charged an ID in the second before they noticed their steward's loss. To the survivors that was the same history as one in which the steward read both reports, returned the duplicate to its pool and spent it. So the heir could only list it.

**Fix.** A steward no longer keeps a duplicate's units. It lends them at once to the payer whose report came second, behind a `Read`, which says how far it has read every lane (`Returns`). So it can spend them only after a survivor has logged that message.
After a fence the members tell each other the furthest `Read`, ahead of their markers. A charge beyond that has given the lost steward nothing to spend, and pays for a refund as a withheld one does. An heir passes its own returns on in the same way.

**Tests.** `AdmittedLedgerLimitsTest.anIdThatTwoSurvivorsChargeBeforeTheyNoticeTheLossIsPaidForOnce` was expected to fail, and passes unchanged. `WithheldChargesTest` tries each subset of the reports and loans that can have arrived, and the loss of the payer that got the loan.

**Cost.** A request that only a returned duplicate can cover waits for a recall from that payer, which is one more round trip unless it overlaps with another recall. Each duplicate costs a loan, and each record of reports that holds one a `Read` of up to about 100 bytes.

**A review** found that the first version could make rights. A holder's pledge lets the steward take back loans that are still on their way, so it could grant the duplicate to a third site before the payer had the `Read`.
The steward now lends those units again, unless the payer has confirmed the `Read` (`Returns.undoPledge`). `ReturnsInAnyOrderTest` mixes duplicates, pledges and a fence, and failed before.

**What lost.** Having the steward wait for its heir's confirmation would stop all returns while the heir is cut off.

**A fault that the changed timing brought out.** In a game of `CensusInAnyOrderTest`, a site took a grant a second time, two days after the first. That payment is void, but a late report of the first use was matched with it, and so was not returned. `Payments.useOf` now prefers a use whose payment counts.

## What remains

A duplicate that the steward had returned is a loan like any other. If the heir was told of it and the loan itself was lost with the steward, it is in the write-off.
A duplicate is also listed there, and not returned, in these cases. `LateDuplicatesTest.andIsReturnedThoughBothPayersHaveUsedTheIdAgain` shows one, and is expected to fail.
- The census's dates leave it open whether the two charges were a retention period apart. That was so in 6 of 1,000 games in which sites join and the clocks jump by days.
- A first heir that had heard of the payments is lost too, a payer has used the ID in two periods, or three sites charged it with different amounts.

**An attempt that failed** matched each withheld charge with a use by its date and amount, and had `Refunds` keep its notes under that use's key. The test above then passed. But in a game of four payers, two periods and censuses that began again, it made rights in 15 of 1,500 runs, where the present code made none.
By reading, a use's key changes when a later use is booked, and the note that a charge has paid for a refund stays behind. The notes would have to move with their use, and a repeated recount would have to find the same use however its dates have blurred.

**An independent attempt to break it** killed a steward on real processes, charged ten IDs at each of three survivors, and fenced it. Every duplicate was returned. But if the payers' leaders were killed and restarted before the fence, none was (3 of 3 runs), and all were in the write-off, as before the fix.
By reading, a new leader doubts the cut for a moment, and `Streams.withholdFrom` released a lane as soon as its site was not cut off, though it was not up. The changed tests were read, and are at least as strict as the old ones.

**An independent attempt to break it** after `Returns` played seven random games on five real sites, with duplicates, flapping cuts and up to three losses, in which each lost site first spent what it held. No unit was made there.
Scripted cases with two losses [did make units](bug-duplicate-returned-twice.md), in three ways. The retry during a census had no case of its own, and no run lasted a retention period.
