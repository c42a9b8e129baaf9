# After a steward's fence, a charged ID counted as new

**Superseded** by [charge streams](carrying-charge-streams.md) and [the duplicate index](duplicate-index.md).

**How it showed.** A surviving site had charged an own ID, and its steward was then fenced. A retry at another site was paid for again and not listed, or was told `insufficient` on an empty account. A lookup got 503.

**Cause.** The heir consulted only its own records. The lost steward's were gone, though each payer still had its own.

**Fix.** For a retention period the heir asks every member about each own ID that is new to it (`Inquiries`). A member that paid replies, and the heir replays that charge or returns the duplicate.
- A reply waits until its sender's earlier reports have arrived, and only the first for an ID counts. So nothing is returned twice, whatever the lost steward had returned.
- No claim is called `insufficient` until the inquiries before it have been answered, since until then the ceiling may be too low by a duplicate.
- A steward now tells its heir of the own IDs that it charges itself (`OwnPayments`), which no other site used to know.

The random games also showed that a site confirmed a grant which it did not take, if it still had a record of the ID that the steward had let lapse. It now withdraws that ask.

**Tests.** `SurvivorsKnowledgeTest` (the stories on IDs), `AdmittedLedgerLimitsTest`, and `BooksInAnyOrderTest`. That game, `LossesBounded` and `testing/blackbox/loss.py` no longer excuse a retry after the fence.

**Cost.**
- Always: 15 bytes to the heir, and a stored record there, for each own ID that a steward's own site charges.
- For a retention period after a steward's fence: 34 bytes to every member, and a lookup there, for each own ID on its accounts. That was not measured at full scale.
  An `insufficient` on those accounts [can wait for the heir's longest round trip](bug-late-near-faults.md).
- The formats of messages and checkpoints have changed.

**What failed.** After a cut, the backlog of a steward's own IDs kept its heir's one core so busy that the median wait there rose from 17 ms to over 100 (`RecoveryTest`). Halving the message did not help, and pacing left the 99th percentile near 50 ms, where 43 are allowed.
So a large backlog waits for the ten seconds in which the books settle, and is then paced. At first new IDs waited behind it too. That passed the test, but only by moving their load out of the second that it measures,
and a connected steward that was lost meanwhile took them with it. New IDs now pass the backlog.

**A witness for IDs.** At first only the heir was told of the steward's own IDs, so those of a time when the heir was cut off were lost with the steward, though other sites had been in reach.
While the heir is not up, they now go to the nearest site that is as well. So do those that lie unconfirmed in the outbox for a site that has fallen silent, and the backlog of a time alone.
The witness stores them and answers inquiries from them. It does not pass them on, so the heir's backlog stays paced.
`SurvivorsKnowledgeTest.anIdThatALostStewardChargedWhileOnlyItsHeirWasCutOffIsPaidForOnce` and the three tests after it fail without that.
It costs the witness what the heir pays, for as long as the heir is away, and every member a second lookup for each inquiry. It was not run on real processes.

**What remains.**
- The heir carries its steward's own IDs, which in `RecoveryTest` are 50,000 a second. With no fault at all its 99th percentile is then 49 ms, and after the heal 58, where the test allows 43.
  That assertion is unchanged, and is expected to fail (`afterThatHealTheSlowestCallsWaitAsUsualToo`).
- The IDs that a steward charged while it was alone leave it at 4,000 a second, and for its heir only from ten seconds after the heal. If it is lost before then, they are new again.

**Rerun.** On real processes, `testing/blackbox/spot retries_after_a_stewards_fence` holds.

**An independent attempt to break it** made rights in two ways, each with two fences in a row and an ID near the end of its period (`LateInquiriesTest`). The note that a payment from before the fence had been booked lapsed,
while a reply that a cut had delayed still found the ID's records by its date. And a reply's date revived the heir's own lapsed charge from before the fence. The note no longer lapses, and no reply is matched with such a charge.
It also found the wait of new IDs above (`soIsOneThatItChargedJustAfterABusyCut`), and gave the withdrawn grant a test. Each of these tests fails without its fix.
A game with two fences and jumps of up to a day (`InquiriesInAnyOrderTest`) found nothing in 1,154 seeds, not even those two faults.

**A third way to make rights** was first found by reading, and then reproduced. A reply waits for its sender's bulk lane, which an heir with full disks does not take. Such an heir forgets every record but those that a
[preview](bug-late-duplicates.md) repeats, and it renewed those without the notes beside them: that a payment from before the fence had been booked, and which payments were void. So the reply found the record, and returned its duplicate again.
The notes are now renewed with the record. `LateInquiriesTest.aRetryIsReturnedOnceThoughASecondPayersReplyWaits…` and `soIsOneWhoseOwnSitesReplyWaitsThatLong` each made five rights before.
It costs one more lookup for each site, for the few records that a preview matches, and the rules' version is 7. It was not run on real processes.
