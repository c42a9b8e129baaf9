# After two losses, a duplicate was returned twice

**Superseded** by [the duplicate index](duplicate-index.md) and [cumulative totals](cumulative-totals.md).

**How it showed.** An independent tester spent 4,100 units of 4,000, and 5,100 of 5,000, on real processes. Both cases came from two other fixes together: [the return of duplicates whose reports were free to leave](bug-duplicates-before-a-fence.md#reports-that-were-free-to-leave), and [a third copy of each ID](bug-ids-lost-with-two-sites.md).

**The causes.** A census returns a duplicate only against a charge for which no lost site has given anything back. Keepers broke two of the assumptions behind that.
1. A steward lent a duplicate back to its payer, and both were lost. Only that payer had heard how far the steward had read, so the other payer took its own charge for unread. A keeper then spoke for the lost payer, and the heir returned the duplicate again.
2. A keeper answered an heir for a payer that was only cut off, and the heir returned a retry's duplicate. The heir was then lost. The payer had told it nothing, so it took its charge for unheard of, and the next heir returned the duplicate again.

**The fix** takes both cases away.
1. Once any site besides the steward is fenced, only a charge that never left its site pays for a refund.
2. An heir books a keeper's reply only after its payer is fenced. So a member's charge reaches an heir's books on its own word alone.

**The test** is `ReturnsAfterSeveralLossesTest`, a game of cuts, copies and up to three losses in any order, which failed before.

**The cost.** Between the fences of two sites that were lost together, a retry of the second one's job gets no replay. It is undecided, or paid and returned after the second fence.

**An independent attempt to break it** found both cases cured on real processes, and a third way to overspend, which is probably as old as the refunds. A recount goes to every member, and one that was held up on its way to the next heir was booked there after the first heir had been lost, as if nobody had returned it.
A recount now pays for a refund only at an heir that knows of exactly the fences under which it was sent (`WithheldChargesTest.theNextHeirDoesNotActOnTheRecountsThatWereMeantForTheLast`, which failed before).

## A site that was fenced earlier

The first rule applied for ever after a cluster's first fence, so from then on no duplicate of a steward's last second was returned.

**The fix.** Each `Read` names the sites that its steward has fenced, and a first steward sends one to every member when it hears of a fence. That one covers all that those sites were ever told, so they no longer count against a refund (`Returns.coversNewsTo`).
This is only for the accounts of which the lost site was the first steward. An heir's census can leave a refund in its own pool, with no `Read`.

**The tests** are `WithheldChargesTest.aDuplicateThatTheStewardNeverReadReturnsThoughAnotherSiteWasFencedEarlier`, which failed before, and `.butNotOneThatItHadLentToThatSite`. That one and `ReturnsAfterSeveralLossesTest.noDuplicateIsReturnedTwiceIfTheStewardIsLostLater` both find rights made if the `Read` leaves its cursors out, the game in 1 of 3,000 seeds.
The cost is one message from each steward to each member at a fence, and a byte or two in each `Read`.

**A review** then found a way to make units where this meets [a postponed report](bug-late-duplicates.md#time-that-both-sites-lost). One from a site that had been fenced could be booked after a strict site's later charge of the same ID.
Its duplicate stayed in the pool, with no `Read`, so the heir returned it again. It is now lent to the other payer like any return (`WithheldChargesTest.norOneThatItFoundInThatSitesPostponedReport`, which failed before). That costs one lookup, and was not run on real processes.

## What remains

A duplicate that the steward never read is listed in the write-off, and not returned, if the steward had not yet fenced another lost site (`WithheldChargesTest.aDuplicateThatTheStewardNeverReadReturnsThoughAnotherSiteIsLostToo`), if a site is joining, or if the steward had inherited the account.
To return it in every case, a steward would have to wait until two survivors knew how far it had read.

**Two attempts** at the first case were built. One let any charge beyond the survivors' `Read`s pay for a refund. It made rights in 5 of 3,000 games of `.norIfTheStewardIsLostLater`, since a keeper speaks for a lost payer that may have had the duplicate.
The other let such a charge pay only while the heir had booked no lost site's payment for the ID, and ended that ID's refunds if one came later. It passed the test above and 8,000 games. We did not keep it, for three reasons.
- It takes away a refund that is made today, where a lost site, an unread charge and a withheld one share an ID.
- It rests on the lost steward lending each duplicate to its own payer and keeping none. A postponed report has already broken that once.
- It adds a note and a lookup for each recounted ID, and leaves the other cases listed.

## A void payment whose twin is lost

The same tester had a retry told `insufficient` although a survivor had charged it. A lost site had charged the ID first, and its copies had not left. The steward made the survivor's payment void, and was lost too. The heir's inquiry then found only a payment that it knew to be void, and kept no record.
With enough units, the retry was paid for again.

**The fix.** Each `Voided` names the payment that counts, and now dates it. The heir keeps that as a keeper would, so it can speak for the lost payer (`Keepers.onVoided`). This adds no new way to a refund, since the heir might have been sent the same copy by the payer.

**The tests** are `KeepersTest.theRetryOfASurvivorsVoidPaymentIsNotToldInsufficient` and `.andARetryThatAThirdSitePaysForIsReturned`, which both failed before.
`ReturnsAfterSeveralLossesTest.noDuplicateIsReturnedTwiceIfTheStewardIsLostLater` loses payers ahead of the steward, and ends by retrying all that the survivors had charged. It failed before too.

**The cost.** For each duplicate, `Voided` takes up to four more bytes, and the heir looks one key up and may store one copy.

**Two attempts failed.** The first was to replay the void payment. The asker then recorded it, and if that was the heir, the payment that really counted came back as its duplicate. The game above showed that this made rights.
The second was never to call such a claim insufficient. That left the retry `unavailable`, and a new use of the ID too, until the void payment's own period was over (`KeepersTest.aLaterVoidPaymentDoesNotLengthenThePeriod`). It has been removed.

**An independent attempt to break it** reran the first two cases on real processes, and both now hold. That was before the fix for the void payment.
It found a third way to make units, in both of its runs: a next heir that was cut off during a recount read the old `Recounted` messages after the heir's fence, and returned the same duplicates again. With the cure for that, the case held.

A later attempt reran the case of the void payment on real processes with its fix, and every retry replayed and cost nothing. The first two cases and that of the next section still spent exactly what was bought.
Two games that fenced a payer whose reports were postponed, one of which then lost the steward, overspent nothing. The refund after an earlier site's fence was only read.

## A payer that only the lost steward knew

**An independent attempt to break it** made 4,100 units be spent of 4,000 with one lost site and no credit, in 2 of 2 runs on real processes.

1. Three sites have the file that adds a fourth. One charges an own ID, and a cut then parts it and the heir from the steward and the new site.
2. The new site joins through the steward, and charges the same ID. The steward lends it the duplicate, behind the `Read`, and is lost.
3. The other two fence the steward. Their census ends without the new site, so nobody has the `Read`, and the first charge is recounted as unreturned.
4. At the heal the new site joins them, and recounts its charge. The heir pairs the two, and returns the duplicate again.

With the heal before the fence, exactly 4,000 were spent.

**The fix.** While a site has announced a new site that it has not heard from, only a charge that never left it pays for a refund. No site is admitted before every member has announced it. The test is `WithheldChargesTest.whatANewSiteWasSentUnseenIsNotReturnedAgain`, which failed before. The cost is that such a duplicate is only listed, as after two losses.

## A payer that joined with an older file

**An independent attempt to break that** made 4,300 units be spent of 4,200, on real processes. Two new sites had been listed at once, and the first joined with a file that lacked the second.
The other members had admitted both by then. So the first had announced nothing, took its charge for unreturned, and the story above ran again.

**The fix.** Each member tells a site that joins of any further one that it has announced (`Expected`), ahead of its census's markers. The new site then treats that as its own announcement, for refunds, refusals, lookups and quorums alike, but does not admit the further site.
The test is `WithheldChargesTest.norIfTheOtherPayerHasJoinedWithAnOlderFile`, which failed before. The cost is that the new site is as cautious as the others until the further one has joined or is fenced.

**An independent attempt to break it** reran the last two cases on real processes with their fixes, and exactly what was bought was spent. It also credited a write-off that held an unknown new site's rights, let that site arrive, and then lost the heir: the credits counted once, and nothing more was spent.
Nine random games of 120 accounts, with duplicates, one-way cuts, a hidden join and up to two losses, overspent nothing. They had one node to a site, and a write-off can hide a surplus in them.
