# A retry whose report came late was paid for twice

The dates and the timeline below have been replaced by [generations](generations.md).

**How it showed.** A job was charged at one site and retried at another 23 hours later, and a cut of two hours held up the second report. The account paid twice, for good.
So it did when a steward's disks stayed full for a retention period, and when the steward's `retention_s` was shorter than the other sites'.

**The cause.** The steward compared an ID's record with the time at which a report *arrived*, and forgot records by its own clock and its own figure alone.

**The fix** (`Clocks`). Every 64th of the retention period, a site sends the others a reading of its ledger's clock. They date both of their lanes by it, as "at least so long after that reading".
No ledger's clock runs fast, so such a date is never too late, and no wall clock has a part in it.
- The steward judges a payment, or an ask, by its lane's date. So a late retry is returned, and an ID that was used again after its period, even in the middle of a cut, is not.
- It forgets a record only when every member's dates are a retention period past it. Callers are not answered from the records that are kept only for this.
- The readings carry each site's `retention_s`, and every site keeps to the longest.

**Full disks would then have been a deadlock.** The steward takes no reports until it has forgotten IDs, and forgets none until it has taken the reports. So it asks for a *preview* of the waiting IDs in the urgent lane,
stores a fresh copy of the few records that match, and forgets the rest (`Previews`).

**What the random games found in the first version.** A grant that two sites took a day late overwrote the ID's record, and a third payment then counted again. So the urgent lane is not dated past an ask that is still open.
An attempt that had waited a day for a gift was charged with that day's date; it now ends as `unavailable`. And a reading that was itself held up made all later dates too early.

**The first version also returned too much.** If an ID's first use was reported only after its second, it was taken for a retry of that. So a date now bounds its payments from above too, while the sender's clock has lost no time,
and the steward keeps the record of an ID's last use beside that of its present one.

**Tests.** `LateDuplicatesTest`, `AdmittedLedgerLimitsTest.aRetryWithinTheRetentionPeriod…` and `TightDisksTest.aRetryAtAnotherSite…` failed before. `ExpiringIdsInAnyOrderTest` retries and reuses IDs across cuts,
outages and full disks, and holds the books to the unit. `AnyViewsTest` now does so too in its games that last for days.
On real processes, `testing/blackbox/spot duplicate_across_a_long_cut` now holds.

**What it cost.**
- **Disk and availability.** While any site is cut off or down, a steward's redemption IDs grow without expiring, from the third hour on by default. If its disks fill, it turns new IDs away until the heal, a fence or more space.
  Any design must keep the own IDs of that time somewhere. Ours keeps the minted ones too, since they share their files.
- A date for each site whenever a leader changes, and five small messages for each pair of sites and direction in each step, which is 22 minutes by default. The rules' version is 6.
- A shorter `retention_s` takes effect only once every site has it.

**A late report's own date.** A record bears the time of its report, so a new use within a period of a late report passed for a retry, and cost nothing. A report that is late by more than about a seventh of the period
now gets a second record with the bounds of its date, and is judged by those (`RequestIds.dateArrival`; `LateDuplicatesTest.anIdCountsAgainThoughBoth…`, which failed before). That doubles the records of such a backlog, and costs a cut of two hours nothing.

**An independent attempt to break it** found two ways in which a full steward never forgot its IDs, and so never recovered. Both are cured.
- Under a period of less than about three minutes, an ask that waits for the backlog is overdue, so a steady stream of them kept the urgent lane from ever being dated. A date now waits only for the asks from before it (`LateDuplicatesTest.soDoesOneThatAlwaysHasAnAskWaiting`).
- In a cut a steward spent its last space on messages that could free none, and at the last level it then took none. It now takes them just when every site that it keeps IDs for is in reach (`TightDisksTest.aStewardThatRunsOutOfSpaceInACut…`).

A cut of two hours costs no disk under the default period, since IDs are kept for three hours beyond it anyway.

## Across a fence

**How it showed.** A steward that was fenced only after an ID's period left its duplicate paid twice and unlisted. So did a retry after a fence whose report came over 27 hours after the first charge.

**The cause.** Once a steward is lost, only the payers know its IDs, and they forgot by their own clocks.

**The fix.** Each date says whether any lane *to* its sender has lately been held up by over four steps. A site forgets a redemption's ID only when every member has sent a later date without that mark, and never in a census (`Clocks.comparableSince`).
A recounted or found payment may then be of any age, so it carries its `Age`, and the heir judges it like a late report. An inquiry carries the date by which the heir found the ID new, and the reply repeats it.

**Tests.** `LateDuplicatesTest.aDuplicateIsListedThough…` and `soIsOneWhoseCutLastsForFive` were expected to fail, and pass unchanged. `LateFencesInAnyOrderTest` retries IDs across cuts, outages and a fence, each of days, and holds the books to the unit.
It showed that a steward must keep the mark for a step after it has caught up, since its heir has yet to hear which duplicates it returned.

**What it cost.** In a cut of over three hours every site's IDs grow, not only the stewards'. A site that reaches the first level of shortage gives them up, and answers 429 until the space is free, which takes under three seconds in `TightDisksTest.aHolderWhoseDisksFill…`.
It first took up to ten, until the next checkpoint, and `FullDisksTest.aFenceFreesTheDisks…` then failed: disks that shrank faster were full for good. So a node that is short of space now saves one as soon as its files have shrunk by a quarter of a margin.
A late fence recounts the whole backlog, of which most used to be skipped. An inquiry is three bytes longer. The rules' version is 7 and the node's formats' is 2.

## When a clock has lost time

**How it showed.** A change of leader in a cut left its dates in doubt, so a new use of an ID was free. And a site that was suspended, and woke inside a cut, dated its payments too early, so that a duplicate stayed paid twice.

**The cause.** A payment's upper bound counted forwards from the last prompt date, and so rested on the sender's word that it had lost no time. After an election it could not give that word, and after a suspension it gave it wrongly.

**The fix.** The bound now counts backwards. A frame from a backlog carries its lane's newest date, and a payment is at least as old as the sender's clock has run since, whatever that clock has lost.
The forward count only confirms time that the sender knows it was off. A suspended steward learns of its loss from the same date, before it judges the backlog.
After its own election a steward asks the wall clock how much it lost. If that is under a step, and the newest date bears it out, it allows a step and trusts the dates. The wall clock alone still drops no ID.
The newest date was first taken from the urgent lane, which failed because the bulk lane can arrive first.

**Tests.** `LateDuplicatesTest.anIdCountsAgainThoughALeaderChanged…` was expected to fail, and passes unchanged. `soItDoesWhicheverSitesLeaderChanges…` and `aRetryIsPaidForOnceThoughASiteWoke…` failed before.

**What it cost.** Up to 31 bytes in a frame that holds a date or is older than one. A site that pays and is *then* suspended in a cut cannot be told from one that pays on waking, so a new use within a period of its waking counts as a retry.

## Several uses in one cut

**How it showed.** `ExpiringIdsInAnyOrderTest` allowed a use to be free if an earlier one was unreported. Without that allowance, 46 of its 600 games failed, and some also charged a retry twice.

**The causes.** The steward kept one earlier use, with no date, so a third was taken for that one. A preview made it forget when its other records had been made, and a note about an earlier use's void payment passed for one about the present use.

**The fix.** Earlier uses form a chain, each with its date, for as long as a report of them can come, and at most 64 (`RequestIds.beginAnew`). A record without a note of its date is known to be at most about a seventh of the period late.
Giving such notes to the payments of grants too took a full steward below its reserve (`TightDisksTest.aFullStewardOutlasts…`), so those stay undated.

**Tests.** `LateDuplicatesTest.eachOfSeveralUsesInOneCutCostsOnce` failed before. The game now has no allowance unless sites go off, and `CensusInAnyOrderTest` has none for IDs that lapse.

**What it cost.** In a cut, a new use of an ID rewrites its chain, with reads on the node's thread. While all lanes are prompt, nothing is set aside any more.

After all of these changes, `testing/blackbox/spot duplicate_across_a_long_cut retries_after_a_stewards_fence` still holds on real processes. No spot has a late fence or a suspension.

## Uses of an ID around a fence

**An independent attempt to break it** played games that reuse IDs across a fence, with the steward's own payments, other units, lookups and a census that advances in steps. It found these faults, and each test failed before its fix.

| What went wrong | The fix | Test in `LateDuplicatesTest` |
|---|---|---|
| A steward's own payment bore the time at which its heir or witness heard of it. After a long cut, a new use was returned as its duplicate | `Paid` carries its second | `anIdThatALostStewardToldOfLate…` |
| A site that heard of a fence late answered an old inquiry with a later use, which was returned | Such a reply is left to the census | `aLateReplyToAnInquiry…` |
| The urgent lane's payments had no upper bound, so a cut in a census made a later use free | They are counted back from the newest date too, unless the sender says that it withholds one (`Undated`) | `anIdCountsAgainThoughACutInACensus…` |
| The recount of a new use overtook its report, so its duplicate was both listed and returned | It follows the report in the urgent lane | `aDuplicateOfANewUseInACensus…` |
| A payer that used an ID again hid the earlier use's duplicate, and a note of a void payment could pass for one about another use | Payers keep the chain of uses too. Notes move with their use, and `Voided` carries its second | `soItIsThoughOneOfItsPayers…`, which was expected to fail |
| An heir forgot that its own payment was void before a late retry came, and returned the wrong amount | It goes by that note's date | `aLateRetryCostsTheLargestAmount…` |
| A site that woke, paid and reported before its next date had that payment dated before its suspension, so a retry was paid twice | A payment that no date follows may be as new as its report | `soItIsIfThatSiteReportsBefore…` |

`LateFencesInAnyOrderTest.everyLaterUseOfAnIdCostsOnce` holds such games to the unit, and failed before. None of this was run on real processes.

**What it cost.** `Paid` and `Voided` are up to five bytes longer. An heir keeps a second record for each of its steward's duplicates, and a note of the date for each of the steward's own IDs that comes over a seventh of the period late.

## Lost time, by construction

**How it showed.** A trial game that added outages, suspensions and full disks to the reuse of IDs made rights, or listed too many, in 13 of 200 seeds. `ReusedIdsInAnyOrderTest` rebuilds it, with an account for each ID.
It failed in over a quarter of its games even if only one site ever went off. New uses were free, which makes rights, and some retries were paid for twice.

**The causes** were three.
- Dates lay on the steward's own clock, which has no room for the time that it was off. So every outage left them in doubt, and doubt meant a retry. A payer's outage before its payment did the same.
- A payment whose date was in doubt was matched with the ID's newest use, whatever its amount. The wrong amount was then returned, and its true twin counted beside it. The notes of void payments did not say which of a site's payments they meant either.
- An open grant had no date at all. It covered any payment of its ID, and any late report answered an ask.

**The fix.**
- *Dates lie on a `Timeline`,* which is the ledger's clock with its gaps put back in. A gap is as long as any clock suggests, so that true time can be counted across it. It ages no ID until another ledger's clock has borne it out.
  A payer's outages are placed around its dates if they add up to the time that its clock has lost. This replaced four special cases: the short election, the date that bore it out, the one outage that aged IDs, and the forward bound.
- *A payment is named by its payer, its amount and its date.* It is first looked for among all the uses that its date allows, by its amount (`RequestIds.useCounting`). So two equal payments both count only if they are surely of different uses.
  `Voided` names its payment by the second on the payer's own clock too, which no lost time can blur, and says which payment counts instead. An heir puts that one on record.
- *A claim has the date of its ask.* A report of an earlier use passes it by, and a later use sets an open grant aside. If that grant's payment proves to be a retry after all, it is returned then.
  A grant's payment gets a note of its date if it is surely late, which only a cut's few are. So a full steward stores no more than before.

The game also showed that a larger payment was forgotten together with the smaller one before it, up to a period early, and that a site's second use could overwrite its first. Both are cured.

**Tests.** `ReusedIdsInAnyOrderTest` failed before in each kind of game that loses time. Four tests of `LateDuplicatesTest` were expected to fail and now pass: `andIfItsStewardIsOff…`, `andThoughAStewardsNewLeader…`,
`anIdCountsAgainThoughACutHeldUpTheReportOfAGrant…` and `soDoesALargerOne`. The tests beside them are new. None of this was run on real processes.

**An attempt that failed.** Comparing amounts in the notes that go with a use was not enough. If two of a site's payments fell into one use, each overwrote the other's note, and every repeat of the recount listed one again.

**What it cost.** A date is up to five bytes longer, a recounted payment five and a `Voided` about eight. A checkpoint holds up to 32 gaps. An heir keeps two more records for each duplicate that a census finds, and for each of its own void payments.

**An independent attempt to break it** ran real processes with a period of 20 s. Reused IDs cost what they should amid cuts, elections, a late fence and outages of the steward. With outages of a payer, one new use in 300 accounts was free, which was not explained.
It found two faults of wrong clocks. If a payer comes back from an outage with its clock slow by a 25th of the period, the whole outage is in doubt, and new uses are free (also shown with a period of 127 s).
And if a payer comes back with its clock slow by the outage, charges, and is restarted with the right time, a retry is paid for twice. Its gaps then add up, and not by chance. No site was suspended with its monotonic clock.

## Full disks before a fence

**How it showed.** Two sites charged an ID while their steward was cut off, their disks filled a day later, and the steward was then fenced. The duplicate was neither returned nor listed.

**The cause.** The census walks each payer's outbox, but took the amount and the date from the ID's record, which full disks give up.

**The fix.** A charge that the outbox has withheld is recounted from the outbox alone, by the date before it (`Census.useInOutbox`). The heir books it however old it is, since the lost steward cannot have made it void.

**Tests.** `LateDuplicatesTest.aDuplicateIsListedAtALateFenceThoughItsPayersDisksFilledMeanwhile` was expected to fail, and passes unchanged. `ReusedIdsInAnyOrderTest` now fills the survivors' disks too. It costs one more number for each lane in a checkpoint.

**That fix at first did nothing on real nodes,** as an independent tester found. A node blanks the outbox's records that name no ID on record before they enter the log, and the core's test harness skipped that step.
The rule is now the census's own (`Census.abridge`), the node and the harness both call it, and it keeps withheld charges and the dates among them. A later use of the ID by the same payer also hid the forgotten one, and no longer does.
`andThoughOneOfThemHasUsedTheIdAgainSince` failed before, and `andThoughItsReportsShareTheirRecordsWithNoDate` fails under the old rule. The cost is that a census recounts all of a forgotten backlog that was withheld.

**Disks that were still full in the census** at first left that backlog out, since a census on them crawled. Now that it [keeps its pace](bug-census-stall.md), they recount it too (`andThoughThoseDisksAreStillFullInTheCensus`, which was expected to fail).
So a fence frees such disks only once the whole backlog has been recounted, and the heir needs room for all of it. If it has none, the census waits until space is added, or until the backlog is dropped a period after the fence.

## A wall clock that is out around an outage

**How it showed.** An independent tester found two faults on real processes. A payer that came back from an outage with its clock an hour slow made a new use free.
And a payer whose clock was slow between two restarts had a retry paid for twice. To judge by the earlier code, the `Timeline` brought in both: that code allowed for just the unexplained time, and placed no outage after a payment if another had preceded it.

**The cause.** A payer's outages were placed around a date only if they added up to its lost time to within two steps, which an hour's error exceeds. And if they did add up, they were believed, though the sum says nothing of the clock's error between them.

**The fix.** The sum may be out by two hours more, which is a tolerable error at each end, and the payment's bounds widen by as much as it is. After a restart, the upper bound allows two hours in any case.
Under a period shorter than a day, the allowance is a twelfth of the period.

**Tests.** `andIfThatPayerComesBackWithItsWallClockAnHourOut` and `aLateRetryIsPaidForOnceThoughAClockIsAnHourSlow…` failed before. The cost is that a new use can count as a retry for up to two hours longer, if its first payer restarted on both sides of its payment.

**An attempt that failed.** Never placing an outage after a payment if a restart preceded it cures the retry for errors of any size. But new uses are then free although every clock is right, and `ReusedIdsInAnyOrderTest` fails for outages of one site.

**An independent attempt to break it** found that this fix had no effect on real processes. A node blanks the outbox's records that name no ID on record (`Unsettled.about`), which the ledger's tests leave out.
With disks that were full for 4 s, ten duplicates of ten stayed paid twice, and none without that. By reading, a new use of the ID also hides the forgotten one.

## A backlog that came ahead of the time

**How it showed.** If a steward and a payer were both suspended in one cut, a retry was paid for twice, and if both were off, a new use was free. So was a new use whose first payer had been suspended in sight of a third site.
An independent tester also saw one new use in 300 go free on real processes, one and a half periods after the first, with every clock right. The simulator gave that symptom in 47 of 96 trials in which the payer stopped within 120 ms of its yes.

**The causes.** The steward judged a backlog as soon as it came. A payer that is back sends its old reports before it has made a new date, so they seemed as new as their arrival. And the third site's dates, which show the steward's own lost time, could come just after them.
A payer that a third site had shown its lost time did not tell the steward.

**The fix.** A leader takes no frame from a bulk lane that is held up by over four steps until every member has answered the ping that follows a heal or an absence, or 1.5 s have passed (`Ledger.isReadyFor`). Each answer lies behind that member's newest dates.
And a site tells the others when another ledger's clock shows that its own has lost time since some second (`Absent`). The steward adds that to the age of its earlier payments. No wall clock has a part in either.

**Tests.** `LostTimeTest` failed before. `LateDuplicatesTest`'s `…WereBothSuspendedInACut`, `…AreOffInTurn` and `…InSightOfAThirdSite` were expected to fail, and pass. The core's harness now asks a ledger whether it is ready for a frame, as a node does.
The tester's own run was not traced, so this is a likely cause of it and no more.

**The tester's script, run again on real processes,** still had one free use in 300. There the *steward* had been paused, a report lay in its socket meanwhile, and the payer was cut off by the time it was read.
So a leader that has stood still for over four steps now takes no bulk frame for 600 ms, and their senders send them again with their newest dates (`Inbox.ran`). `LostTimeTest.andThoughItsStewardStoppedJustBeforeIt` failed before.

**What it cost.** After a cut of over four steps, which is 90 minutes by default, a backlog starts up to 1.5 s later, and its first frames may be sent twice.

**An attempt that failed.** A wall clock that leaps ahead at a running site was taken for a sign of a suspension, which blurred all dates since the site was last heard. That needs no third site, but makes new uses free whenever a clock is stepped in a cut, and `ExpiringIdsInAnyOrderTest` fails.

## Tolerable errors between two restarts

The allowance for a clock that is an hour out between two restarts covered only a payer's slow clock. With a fast one, or with either at the steward, a retry in the last two hours of its period was paid for twice. We found that by turning the earlier test round.
Now the records between a site's restarts have two hours of slack either way, if no other site heard it in between (`Timeline.Slack`), and a date's earliest moment allows for as much.
`andThoughThatClockIsTheStewards` and `andThoughItIsAnHourFastBetweenThem…` failed before. Such a payment's ID can count as a retry for that much longer.

## Time that both sites lost

**How it showed.** A steward and a payer each lost time in one cut, and met before any third site did. If they had been suspended, a retry was paid for twice, and if they had been off, a new use was free.
In a cluster of two that retry was paid for twice though both wall clocks had run on. An independent reading showed that all three could be cured.

**The causes.** The steward judged each report after at most 1.5 s, though only a third site's clock could show the time that both had lost. And a wall clock counted only across a restart.

**The fix.** While some member has not answered a ping, a steward *postpones* a report whose verdict that member's clock could change (`Postponements`). That is one which seems over a period away from another site's payment, if its payer was out of touch or an outage between the two is in doubt.
It counts as still on its way, and is booked by its own date once every member has answered or is fenced. So no verdict is ever taken back, and all other reports pass it. Its payer keeps it for a census, and a census waits for it.

**Tests.** `LateDuplicatesTest.aRetryAfterTwoSuspensionsIsPaidForOnceThoughAThirdSitesHealIsNoticedAMinuteLater` and `evenIfNoThirdSiteIsThenInReach` were expected to fail, and pass unchanged. `UnseenTimeInAnyOrderTest` plays such cuts, and then heals them or loses any one site.
It also showed that a payment must wait though it seems near a use of another amount. None of this was run on real processes.

**What it cost.** If an ID is used again at another site in a long cut, and a further site is still out of reach at the heal, the report waits for that site or its fence, even if nobody lost any time.
Meanwhile the account's ceiling is too high by those units, so a request that they decide gets `cut_off` and not `insufficient`. The payer keeps all of its reports on disk, and the steward forgets no ID, even if its disks are full.
Postponed reports are then booked at 200 an entry, and until the last is, the steward's balances are `unavailable`. A twin history of [a later section](#what-cannot-be-cured) was right before, and now goes wrong: a return is late if two wall clocks are hours out in one cut.

**A part that was undone.** For the cluster of two, sites also told each other when their wall clocks had leapt hours ahead, and two such leaps counted as lost time. That made `orThereIsNoThirdSite` pass.
But an independent tester then stepped two clocks of three sites in a cut, and a new use was free: 10,000 units were spent of 9,000, on real processes. An overspend is worse than a retry that is paid twice, so it is gone, and `orIfEachLeapsInTurn` holds that off.

**An independent attempt to break it** played six games of 100 accounts on real processes, with a period of 20 s and one node to a site. IDs were reused in a cut that healed while a further site stayed away, and then came a heal, a restart, or the loss of the payer, that site or the steward.
Nothing was overspent or stuck, though a write-off can hide a surplus. No clock was wrong or suspended in them, and a trial of the payer's disks was inconclusive.
But a plain duplicate waits too. One site had used an ID a period earlier, another charged it in a cut of 9 s, and the first retried it after the heal. While a further site was down, the job cost double, and the extra units were told `cut_off`, in 3 of 3 runs. With a fresh ID they came back.

### A plain duplicate that waits

An independent tester found that postponing reports has brought a new bug, which is open. With a period of 20 s and one site down, a second site charged an ID in a cut of 9 s. A third, which had used that ID 34 s before, charged its retry after the heal.
No clock was wrong, and no site restarted. Fifteen seconds later the job was still paid for twice, and a request for those units was told `cut_off`, which breaks P23. The units came back with the site that was down.

The report from the cut is postponed because its payer was out of touch (`Postponements.awaitsAClock`), and the retry's report waits behind it. This wait is not needed: whatever the absent site's clock says, the charge in the cut is a retry of one of the two uses, so with equal amounts the same units return.
`LateDuplicatesTest.aPlainDuplicateOfAReusedIdIsReturnedWhileAnotherSiteIsDown` shows it, and is expected to fail. No cure has been tried. We keep `Postponements`, since this bug ends when the site is heard or fenced, whereas the old one made a use free for good.

## Equal payments in a census

**How it showed.** A site charged the same ID and amount in two periods, lost time blurred their dates, and the steward was fenced. A duplicate of one use stayed paid twice, and was not listed.
With equal amounts and a lost steward, 62 of 2,000 games of `ReusedIdsInAnyOrderTest` failed under suspensions or wrong clocks.

**The cause.** A census tells of a payment many times, so the heir must recognise it. It went by the payer, the amount and the date, and so took one payment for the other.

**The fix.** A site tells of its equal payments in order, each with its *rank*. If the heir has booked fewer than that, one is missing (`Payments.isOneMore`). A repeat then finds the count full, so none is booked twice.
Two records had hidden payments in the same way. A payer's record now keeps the second on its own clock when it is set aside, and `Voided` gives that second for the payment that counts too.

**Tests.** `LateDuplicatesTest.soItIsThoughThatPayerWasSuspendedBetweenItsUses` was expected to fail, and passes unchanged. `ReusedIdsInAnyOrderTest.expiredIdsCostAgainThoughAllAmountsAreEqualAndTheStewardIsLost` failed before.
Two of its 2,000 games still failed, as they did before: for the reasons of the next two sections. None of this was run on real processes.

**What it cost.** `Voided` is up to five bytes longer, and a site keeps one more record for each of its own uses that it sets aside. Ranked payments take the urgent lane. A site that tells of over 31 uses of one ID ranks none.
Blurred equal payments are now judged like unequal ones, so both can pass for retries of one use where one used to be overlooked.

**An attempt that failed.** Keeping two of a site's payments out of one use seemed to prevent that. But a steward's note of a void payment lies beside the present use, whichever it is about, so payments were pushed into wrong uses, and more duplicates were missed.

**An independent attempt to break it** played 3,900 games like those, with five sites and up to three fences, before and after this fix and the next two. It looked only for overspending. None did without a suspension or a wrong clock, and none was traced to the ranks.

## A reply that came after the ID's next use

**How it showed.** That game found it, but it needs no lost time. An ID was charged before a fence and retried after it, while a cut hid its first payer for over a period. If the ID's next use was reported before that payer's reply to the heir's inquiry, the retry stayed paid twice.

**The cause.** A reply was matched only with the ID's present use.

**The fix.** It is also matched with a use that has been set aside, if it is surely within a period of that use, and the use surely had not lapsed when the inquiry was made. Still only the first reply counts.
`LateDuplicatesTest.butItReturnsTheHeirsRetryThoughTheIdHasBeenUsedAgain` failed before, and `andReturnsNoneTwiceWhoeverPaysAndRetries` varies it. The fix costs nothing, and was not run on real processes.

**An independent attempt to break it** ran that story on real processes under a period of 30 s, for 150 accounts with various payers and amounts. Each lost site first spent all that it held. Every account was exact to the unit, in one run with one fence and in one with two.

## Doubt in the wrong part of a gap

**How it showed.** That game found this too. A steward was off for hours in a cut, and a payer then charged an ID and restarted with its wall clock far ahead. A retry at a third site within the period was paid for twice.

**The cause.** The true outage and the false one became one gap of the timeline, whose doubtful share was taken to be its first part. The payment's date lay in that part, so the true outage seemed to have come after it.

**The fix.** In judging whether an ID has lapsed, the doubt may be any part of a gap (`Timeline.before`). `LateDuplicatesTest.aRetryIsPaidForOnceThoughItsStewardWasOffAndItsPayerRestarts…` failed before.
The cost is that an ID which was charged during such a gap can count as a retry for longer, by up to the gap's doubtful share. This was not run on real processes.

**An attempt that failed.** The same change to a payment's least age made a steward's notes of void payments look newer. An heir then took a later payment by that site for the void one, and missed its duplicate (seed 206 of the equal amounts under wrong clocks).

**An independent attempt to break it** saw that cost in its 3,900 games: 35 overspent by a free use, against 32 before, all under suspensions or wrong clocks. The four games that differed had clocks that were months out. Three were tried on each commit, and changed with this one.

## What cannot be cured

A site charges an ID while it is cut off from every running site, and is suspended. Take two histories. In the first it pays, sleeps for 30 hours, and wakes with its wall clock right. In the second it sleeps first, wakes with its wall clock as it left it, pays, and then has that clock set right.
Every site sees the same events at the same readings of all its clocks. Another site then charges the ID. That is a new use in the first history, and a retry in the second, where the contract says that a wrong clock never drops an ID early.
So no design can be right in both, and ours takes it for a retry (`anIdCountsAgainThoughItsFirstPayerWasThenSuspended…`, expected to fail). The two uses then cost the larger amount, as they would within one period.

The argument needs a payer that no running site can see between its payment and its suspension. It proves nothing about one that some site can see.

Outages of such a payer have twin histories too. In the first it restarts at once, pays, and is off for 30 hours, with its clock always right. In the second it is off for 30 hours, comes back with its clock as it left it, pays, and restarts at once with the clock set right.
A suspension that stops the wall clock can stand for that first outage. Another site's charge just before the last restart is a new use in the first history and a retry in the second, so no design is right in both.
The same holds for a steward's own payments between its restarts. That does not say which to get wrong. We believe the wall clock, so that no rights are made while all clocks are right. The retry is then paid for twice, against the contract's word that a wrong clock drops no ID early (`soIsAPromptOneThoughThatClockWasSlowByOverAPeriod`, expected to fail).
This is no coincidence: it happens whenever a machine resumes with its old time and has that corrected across a restart. A smaller error, of over two hours, does the same to a retry that comes within that error of the period's end.
The other choice was built, for payers and stewards. It cures that retry, but with every clock right it broke 16 of the 200 games of `ReusedIdsInAnyOrderTest` in which one site goes off, nearly all by making rights, and one by paying twice.

If that payer comes back from 36 hours off with its clock five hours slow, its twin was suspended for 36 hours with its wall clock, paid on waking, and restarted at once with that same slow clock. One of its clocks is wrong in both histories, so we take the other site's charge for a retry (`orFiveHoursSlow`).

Now let a steward and a payer be cut off from all others. The payer charges an ID, the steward is off for 30 hours and then charges it, and the payer is off for the next 30. In the twin history neither is off for more than a moment, both charges are made at once,
and each site restarts with its wall clock 30 hours ahead, the steward at the start of those hours and the payer at their end. Only a third site's clock tells the two apart. If none is in reach when the two meet, the contract wants the twin's retry returned
"as soon as both sites have reported", and those units can then be spent. In the first history that spends more than was bought. So no design is right in both. Ours waits for the other sites, which makes the twin's return late (`orAsSoonAsBothHaveReported`).
If no other site ran in that time, or all that did are fenced, nothing will ever tell the two apart. A wrong clock may drop no ID early, so the charge returns, and the new use is free (`orEverSpeaks`).

If the payer is instead suspended for 30 hours, both charge the ID, and the steward is suspended for the next 30, each ledger's clock shows what it would if nobody had slept and the charges had been 30 hours apart.
Let there be no third site that ran meanwhile. If the wall clocks stood still too, the twin is a new use in a plain cut, which must cost, so that retry is paid for twice (`andIfTheirWallClocksStoodStillToo`).
If they ran on, the twin is a new use in a cut in which each clock was stepped ahead in turn. To return that one would spend more than was bought (`orIfEachLeapsInTurn`), so that retry is paid for twice too (`orThereIsNoThirdSite`).

**An independent attempt to break it** could not refute the argument for a site that is cut off from all others. It does not cover one that still reaches a running site, whose clock shows when it was away.
On real processes a new use was free in such a case too, after an outage from which the payer came back with a slow clock.

**An independent reading** tried to refute an earlier version of the last four arguments. In each, the twin histories do look the same. Two of the conclusions followed, and two did not.
- `orFiveHoursSlow` holds: its twin's retry must be returned, since a wrong clock may drop no ID early.
- `soIsAPromptOne…` holds, but only as a choice between two wrong answers. It rests on the contract's "treated as new". By P72, which lets a cut put that off, the other choice would break no promise.
- The other two claimed too much, since a design can wait for a third site, or believe two wall clocks. [Ours now waits, and believing the clocks overspent](#time-that-both-sites-lost), so the arguments above are narrowed to what is left.

**An independent attempt to break it** then took up the last two arguments. It could not refute the one about two restarts. `orEverSpeaks` is a choice, though, and makes rights while every clock is right. The late return of `orAsSoonAsBothHaveReported` is better than the overspend that it replaced.
The argument about leaps did not cover a third site that runs throughout, yet a new use was free there too: in four runs of four on real processes, and not with one clock stepped. Since leaps are no longer believed, two of those cases have been run again, and both spent exactly 9,000.
By reasoning only, `orThereIsNoThirdSite` claims too much where the kernel knows of the suspension. Linux's `CLOCK_BOOTTIME` counts that time and ignores a step, so it tells the twins apart. We do not read it.

## What remains

- A site whose disks are full keeps no record for a fence, so a duplicate is missed if either charge was made before the cut (`andThoughTheFirstChargeHadReachedTheSteward`, expected to fail), or next to an outage.
  Keeping all would turn every new ID away through a long cut, for a fence that may never come. The period before the cut would do, but the store forgets only its oldest records. It can spare some seconds, but replicas may then differ about an ID that was used again, so own IDs cannot use that as it is.
  **An attempt that failed.** We had a full site keep its IDs during a cut or a census, if any own ID among them had been reported before the cut. That test then passed.
  But with a single such ID added to `TightDisksTest.aHolderWhoseDisksFillInALongCutForgetsItsIdsAndServesOn`, the site turned new IDs away, though it had room for all that it needed. Nearly every site has such an ID, so any long cut would stop a full site's sales until the heal.
  Sparing only the earlier seconds was not built. Besides a change to the store's merges, the heir would have to spare every note of a void payment from those seconds, however late that came, or it would list a duplicate that the steward had returned.
