# A credit paid for a refund whose charge was lost

**Who found it.** `FallingWriteOffTest` had it as an expected failure. A review found that the test had been changed to subtract the error by hand.

**How it showed.** A site that held 10 units charged 4 under an own ID, refunded them and was lost. The survivors had the refund but not the charge, so they wrote off 14.

**The cause.** A refund travels in the lanes, and its charge in a stream that can lag. A lost charge is written off as unspent, and a lost site's refund is written off besides.

**The fix** (`RefundPayer.copiesFor`, version 14). A payer sends the charge's record ahead of any news of its refund: ahead of its own order in the bulk lane, or of its reply to another site's. It uses the `Keep` by which a lookup makes a charge outlive its payer. The recount then finds the charge, and its ID still replays.

| Option | Why it lost |
|---|---|
| Send the copy to every member (the first draft) | `peak-holds.json` refunds one job in twenty, and nine sites that do not read the stream would each store every copy for a day (computed). It goes to the two readers, which drop it if they have logged that they have the charge, and to all in reach only if a reader is cut off |
| Let a refund wait for the copy, as a lookup does (argued) | Refunds would be `unavailable` behind any backlog, and while an index is down |
| Count no more of a lost site's refunds than it is known to have spent (argued) | It passes the test, and does nothing for an account with any earlier spending |
| Send the copy with each reply to a poll (argued) | Every lookup would read a block of the stream |

**What it cost.** The refund of an own ID that was charged in an unsettled generation, which is about the last three hours, sends two more messages. It also reads one block of the payer's stream, which may wait for the disk. Neither was measured. Redemptions do no more work.

**A payer that was lost in mid-call.** That left a refund which the steward ordered, if the payer was lost before the order reached it. A poll for a refund is now a kind of its own, and the payer sends the copy ahead of its reply (`RefundPayer.onPoll`). We first gave a third value to a flag of the poll, but `EncodingsTest` showed that released versions read that value otherwise. Such a refund reads the stream's block twice, and sends the copy twice. `norIfItsPayerIsLostBeforeTheOrderArrives` failed without that.

**What is left.** The payer's own order may reach some member while its copy reaches neither reader, as at the start of a cut. The write-off is then too large by that charge, as it is by every other charge that the cut kept from the readers, and a credit by the archive is right.
A cure would carry the charge in the order, for each member to keep if the payer is fenced before the order has spread. We did not build that for one charge among all those. `norIfOnlyASiteThatDoesNotReadThePayersStreamHearsOfTheRefund` is expected to fail.

**Tests.** `FallingWriteOffTest.aCreditDoesNotPayForARefundWhoseChargeIsForgotten` and `norForOneThatTheStewardHadOrdered`.

## A refund that only later sites are left to count

This neighbouring case needs the loss of every site that was a member at the refund. We set out to make a join complete only once the new site has the records of refunds, and did not build that.
A site that loses every older one before then has no records either way, and it already says so: the marker that vouches for its books follows the records in one lane, so its accounts are among `lost_books`, and `credit --all` leaves them out. `InexactWriteOffsTest.aNewSiteThatLacksAnUnpaidRefundSaysThatItsLossesAreUnknown` cuts that lane after each record, and finds the figure either exact or unknown. It has one new site, which is then both the steward and the recorder.

A refund from before version 12 is on no list, so a new site has it only within the totals, and counts it again if it is repeated after the join. `soDoesOneFromBeforeVersion12` shows 8 for 4, and is expected to fail. These cures were argued.

| Option | Why it lost |
|---|---|
| List those records at the finalize | Stored IDs cannot be listed |
| Have the steward send the earlier record with each repeat | The order comes from another site and can be first, so the new site would need a mark for each ID of whether the totals had it |
| Take the lost sites' totals as a bound | A refund that was never paid looks the same as one that was counted twice |
| Flag each record that version 14 writes, and have an order show an unflagged record, which a new site takes off its starting sum | It takes a new message and a flag in every record, and still counts twice if a second site's order, whose record has been flagged meanwhile, arrives first |
| Admit no site until the records of release 1.0 have expired | Every cluster that upgrades would wait a day to grow, against the loss of all of its sites |
