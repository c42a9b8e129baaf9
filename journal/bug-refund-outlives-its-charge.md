# An acknowledged refund could not be repeated after its payer was lost

Status: current.

**Who found it.** Fresh seeds on release 1.0: `./escrow simulate --seed 73000280 --billing`, and `--moves` with 73000704, 74000440, 74000608 and 74001204.

**How it showed.** After a fence, the closing audit repeats each acknowledged refund. One or two were `unavailable` for as long as it asked, and would have been for a retention period.

**The trace.** A build that printed each refund's steps showed one story in all five. A site charged an own ID, the steward found that charge by a poll, and the refund had its yes. The payer was then lost, and no survivor's index had the charge.
So each repeat found no charge, and a steward cannot say `not_found` after a fence. The write-off had the refund all along.

**A wrong guess.** The first two seeds that were read had a join, which seemed to be needed. The other three have none.

**The fix.** Every member's record of the refund names its payer, and shows that the charge was at least the total. A search that finds no large enough charge now uses that record (`Reads`).
It proves nothing about a higher total or about the charge's units, so those calls and lookups are answered as before. A steward that joined after the refund lacks the record, and the oldest member sends it when it is polled (`RefundDebts.onPoll`).

**What it cost.** A refund that finds no large enough charge makes one more lookup. At such a new steward, the first repeat may still be `unavailable`. It needs protocol version 12.

**Tests.** `RefundsTest.aRefundIsRepeatedThoughTheOnlyCopyOfItsChargeWasLost` and `.soItIsAtAStewardThatHasJoinedSince` fail under version 11. All five seeds passed on release 1.0 with only the search changed.
