# A lost site took acknowledged purchases with it

**Partly superseded** by [copying sales and books](copying-sales-and-books.md): witnesses remain, and new sites get purchases' IDs.

**How it showed.** A steward was killed while it was connected, and then fenced. Of 2,446 purchases that it had acknowledged, 30 were missing from `purchased`.
If only its heir had been cut off, every purchase of that cut was missing. A holder lost its minted sales in the same way while their steward was cut off.

**Cause.** The yes left in the entry that made the sale, and the only copy went to one particular site, later.

**Fix.** A yes waits until a second site has the sale, unless the seller is cut off from all others (`Purchases`).
- For a holder, the steward's `Heard` shows that, as before. Otherwise the seller asks a *witness*, the nearest site that is up. It asks the next one if that falls silent, or when the caller retries.
- The witness passes the sale on to the steward and its heir in its own streams, so it keeps no state, and a census's markers flush the sale through.
  A sale carries its seller's running total for the account, so it may arrive twice and in any order ([the totals](bug-write-off-of-spent-units.md)).
- A site that forwards a purchase is its witness. It holds the steward's yes until its own log has the sale (`RemoteCalls`). A leader that hands over passes such yeses and their frames on.
- A site that is alone notes beside the ID that it has the sole copy. A replay of that yes waits for a witness if one is in reach by then.
- A new site that hears of its steward's fence also waits until the heir knows of it. Before, the heir could call that purchase's units `insufficient`.

**Tests.** `SurvivorsKnowledgeTest` (the stories on purchases), `WitnessTest`, and `RosterInAnyOrderTest`, whose games now require every purchase that was acknowledged in reach.
`LossesBounded` and `testing/blackbox/loss.py` excuse a forgotten purchase only if its seller was cut off from all others.

**Cost.**
- A purchase at its own steward takes a round trip to the nearest site, where it took one commit. So does a minted one while its steward is cut off. If that site is over 150 ms away, a partitioned seller first says `unavailable`, and the retry gets the yes.
- When the only other site fails, purchases wait until the cut is proven, which takes about a second.
- A forwarded purchase takes one more commit. Each sale that needs a witness costs about 50 bytes to it, 17 back, and 50 for each site that it is passed on to.
- The formats of messages, packets, briefings and checkpoints have changed.

**What failed.**
- With the nearest site as the only witness, a forwarded purchase took two round trips: 690 ms between two sites that are 338 ms apart (seed 70).
- In the urgent lane alone, a burst of 20,000 purchases blocked a 50 kB/s link (`BackgroundTrafficTest`). Beyond 128 unanswered, they now take the bulk lane.
- A handover at the forwarding site cost a purchase a second trip (`HandOverTest`), until the briefing carried the frames.

**Rerun.** On real processes, `testing/blackbox/spot last_purchases_of_a_lost_steward` holds: `purchased` was 972, of which 968 had been acknowledged.

**An independent attempt to break it** found that an operator could block an acknowledged purchase whose witness was cut off from the heir. The customer was then to be paid for it, and its units came back in the write-off as well.
A purchase is now neither called unknown nor blocked until the census has ended (`SuspensionsTest.aPurchaseThatAWitnessHasYetToPassOnIsNotBlocked`), so reopening waits for as long as a member is cut off.
By reading, a witness's `Heard` never ends the wait for a steward that is in reach, and a copy of a sale makes no rights however often it comes.

## Two losses

**How it showed.** Only the seller, the steward, its heir and at most a witness ever heard of a purchase. So a steward that was lost with its heir took all of its accounts' purchases along, however old.
A seller that was lost with its witness or its steward took those that the heir had not been sent, though other sites had been in reach.

**Fix** (`Copies`). The seller sends every other site a copy, in the bulk lane, and each keeps what an heir keeps of it: the seller's total, the account's name and an own ID.
A site also keeps the latest copies themselves, until the seller says that every member has them. If the seller is fenced first, the census passes those on to all.

**Tests.** `SurvivorsKnowledgeTest.purchasesOutliveTheirStewardAndItsHeir` and the three after it fail without the fix. `RosterInAnyOrderTest` no longer excuses a steward that is lost with its heir.

**Cost.** About 55 bytes to every site for each purchase, of which a cut holds back own IDs singly and minted ones as one total for each account. Every site keeps a row and a name for every account, and the own IDs of all purchases.
For 2 million accounts at one site of twelve, those rows measured 164 MB of heap with one seller for each account, and 240 MB with eleven sellers of 10¹² units each. The names took 68 MB of disk.
The losses that are listed for a lost book include [what the lost sites last spent](bug-write-off-of-spent-units.md#a-steward-and-its-heir), so `credit --all` leaves those accounts out. The formats of messages and checkpoints have changed.

**What failed.** With a message for each sale, a flood of purchases took more work than `HostileTenantTest` allows. An entry's sales to one account now share one.
And a witness that was sent a copy as well fell behind 20,000 minted purchases a second on one core (`SettlingAfterACutTest`). It now takes the total from the request to attest, and passes it on to the members that are cut off.

**Rerun.** On real processes, `testing/blackbox/spot two_sites_lost` and `last_purchases_of_a_lost_steward` hold. Neither checks the purchases after two losses.

**What remains.** A purchase is [lost with all the sites that it has reached](bug-what-only-a-lost-site-knew.md).

**An independent attempt to break it** found three faults, which are fixed. Each has a test in `SurvivorsKnowledgeTest` that fails without its fix. None was run on real processes.
- The copies had replaced a steward's bequest of its own sales. So what it had acknowledged alone waited behind the cut's IDs after the heal, and was lost with it in that time, which it had not been before.
  It now sends its heir an `Attest` for each, paced like any bequest (`whatAStewardSoldAloneDoesNotWaitBehindTheBacklogOfIds`).
- A purchase that only its witness had was forgotten if the steward and its heir were lost, though the witness survived. After a second loss, each member now tells such an account's steward
  its name and what the lost sites are known to have sold (`aPurchaseThatOnlyItsWitnessHasOutlivesItsStewardAndItsHeir`). That costs the census a pass over the names, and a message from each member for each such account.
- A lost book counted as whole again after its next steward was lost too, so `credit --all` would have paid for all that the first two had spent (`theirBookStillCountsAsLostAfterAThirdLoss`). `CreditCommandTest` now covers that option.

`LossesBounded` had been changed with the copies, rightly in part: it took a minted sale in a cut to be in the stream at once, which [is no longer so](bug-settling-after-a-cut.md). But it had also come to excuse the first fault,
and asked the ledger itself whether a deferred sale was due. It now requires that sale from the first entry in which its receiver is not cut off, a holder's first sale to an account at once, and a lone steward's acknowledged sales in the urgent lane.
It remains later than before for one kind of sale: a steward's that was never acknowledged is required only once its copy has arrived.

## A second witness

**How it showed.** An independent tester destroyed a seller and its witness just after a yes, and before the copies had reached the other sites, which were connected. The purchase was forgotten.

**Fix.** The yes now waits until two other sites have the sale, so it outlives any two (`Purchases`). A holder asks its witness while it waits for the steward.
For a forwarded purchase the second witness replies to the forwarding site, which keeps the yes until then (`Streams.witnessed`). That is three hops, where waiting at the seller would be four.
A site with full disks is up and takes nothing, so one that has not replied within a round trip and 200 ms is passed over until it does (`Witnesses`).

**Tests.** `SurvivorsKnowledgeTest.aPurchaseOutlivesTwoConnectedSitesThatAreLostJustAfterItsYes` failed before, and the three tests after it are new.
Two stories had taken one reply for enough, and now bring a second. Two needed a site that has rights and no news of their purchase, and now use one that is not a witness.
`FoundBySeedsTest.aStalledConnectionDoesNotTurnAwayCallersWhoDoNotNeedIt` used a purchase as the call that does not need the stalled link. It now uses a forwarded redemption, with the same 300 ms, and gives the purchase the contract's 500.
The simulator's `HostileTenantTest` allows a purchase its path's time without a flood, and 15 ms for each hop. That path was 243 ms among iad, sin and gru, and is now 354.

**Cost.** A purchase at its steward takes the round trip to the second nearest site, and not the nearest. With three sites that is the farthest. A minted one at a holder takes the longer of the trips to the steward and to its nearest other site.
A forwarded one takes a hop and a commit more. The purchases that first meet a site which takes nothing wait up to 450 ms longer.
Each purchase costs one more `Attest`, its reply, and up to two copies that are passed on. The formats of messages and checkpoints have changed. It was not run on real processes.

**What failed.** With two witnesses for every purchase, a flood of purchases took more work than `HostileTenantTest` allows. So one is enough while 128 purchases are already waiting at the seller.
And a far second witness made purchases in a partition miss their limits in six cases of `WaitingInAPartitionTest`. So there it is waited for only if two sites are within 75 ms of the seller.

**What remains.** Three losses can still take a purchase (`soDoesOneWhoseThreeSitesAreAllLost`, expected to fail). So can two, in such a partition, while every third site is silent or overdue, or if a forwarded purchase has [no time for three hops](bug-lagging-witness.md).

**An independent attempt to break it** used real processes, one node to a site. A forwarded purchase and a minted one each outlived two sites that were killed at its yes. Among 12 connected sites 240 purchases took at most 358 ms, and among gru, jnb and syd alone up to 487.
With one of the 12 down, 153 of 154 were answered in 200 ms (one took 210 on full cores), and each `unavailable` was a yes at its retry. It found one regression: while a second witness's syncs took 250 ms, 35 to 41 of 50 forwarded purchases took 500 to 750 ms,
against none before the fix, because any reply, however old, ends a witness's being overdue. The raised limits of the two simulator tests are this fix's cost, and the old ones were not wrong for one witness. `HostileTenantTest` also passed with its old 30 ms for the flood, in place of 45.

## Two witnesses more often

**Fix.** A purchase now waits for two witnesses in a burst too. And where three hops take too long, only a purchase that was forwarded that way makes do with one; before, every purchase of that seller did.

**Tests.** `SurvivorsKnowledgeTest.purchasesInABurstGetTheirYesesOnceTwoOtherSitesHaveThem` and the test after it fail without the fix.

**Cost.** A flood of purchases takes about a fifth more work for each, which `HostileTenantTest` allows now that short numbers are encoded and decoded in fewer steps. Its yeses wait for the second nearest site. No format changed. It was not run on real processes.

**What no design can cure.** A site with full disks stores nothing, for as long as they stay full, and one that has just failed stores nothing either. If all third sites are like that, a yes has at most two copies,
and the only other course is to leave a connected caller unanswered. The other cases are open. In a partition a design could answer `unavailable` and give the yes to a retry, as this one does when its first witness is far.
That was not built, since it would make ordinary purchases slower than the simulator's tests allow.

**An attempt that failed.** We had a connected seller's yes wait for every site that replies promptly, unless the purchase was forwarded. `soDoesOneWhoseThreeSitesAreAllLost` then passed.
But among twelve simulated sites an ordinary purchase took 245 to 348 ms instead of 82 to 147, and any site's trouble became every seller's. When a bystander's leader died, purchases took up to 868 ms, and with 100 ms added each way on one link all of a far seller's were late.
Neither had made any late before, so it was not kept. A limit on that wait would avoid the lateness, and narrow the loss without ending it. That was not tried.

**An independent reading** agrees for third sites that have just failed. For full disks the argument holds only in the end: such a site could keep copies in memory, or in room set aside for them, until that too is used up. The case stays open.

**An independent attempt to break it** only read the wait for two witnesses in a burst, and found nothing.

**An independent attempt to break it** then cut two near sites of five off amid direct and forwarded purchases, on real processes, and destroyed both 0.1 s later. Every yes was kept, in one run with the steward and its heir and in one with two other sellers.

## Sites that joined later

**How it showed.** An independent tester grew a cluster from two sites to five, and then lost both founders. The 9,000 units that had been bought before were gone from `purchased`, no loss was listed, and `credit` refused the account.

**Cause.** A new site had no copy of the earlier sales. It was sent their totals only by the sweep, ten minutes later, and the accounts' names never.

**Fix.** In a join's census each steward sends the new site every account's name and totals (`Estates.introduce`). The census ends only when they have arrived.

**Test.** `SurvivorsKnowledgeTest.purchasesSurviveWhereOnlySitesThatJoinedLaterAreLeft` failed before, both just after the joins and an hour later.

**Cost.** A join's census carries one more message for each account, of about 50 bytes. The checkpoint has changed.
A new site still does not know the earlier purchases' own IDs, so [the guide](../docs/losing-a-site.md#reopening-a-lost-stewards-accounts) has the operator compare `purchased` before settling one.
That is open (`andAnEarlierPurchaseStillReplaysThere`, expected to fail). The store cannot list its IDs, so a cure needs a list of them at each site for 30 days, like the one for redemptions. It was not tried.

**A bug in that fix.** An independent tester found that a new site was told of both charges of a duplicate, and not of its return, so only 800 of 900 unspent units were written off. The totals left out the void payments while bequests were queued, as they are in any large census.
They now leave out the spending then too, which errs in the customer's favour until the next sweep (`andNoReturnedDuplicateIsTakenForSpentThere`, which failed before).

**An independent attempt to break it** reran the first case on real processes: the 9,000 units were kept, and the account could be credited. It then found two faults.
- The first is fixed, as told above. A new site was told what was spent, but not of returned duplicates if any bequest was waiting, as some are in a census of many accounts (`Estates.tellTotals`). After the founders' loss, 800 of 900 unspent units were written off in each of 400 accounts, and the rest could not be credited (2 runs of 2). With five accounts, or with five founders, nothing was missing.
- The retry of an earlier own-ID purchase does not replay. `reopen` blocks it as unknown, though its units are in the write-off, so an operator who settles it as the guide says pays for it twice.

**An independent attempt to break it** ran the first fault's case again after its fix, once, on real processes. Each of the 400 accounts had 1,000 units written off, which errs in the customer's favour by 100, and `credit` gave one of them all of its 900. The second fault showed as before.
