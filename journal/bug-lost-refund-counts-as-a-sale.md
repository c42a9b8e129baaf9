# A refund that only a lost site knew of counts as a sale

Status: current.

**Who found it.** Game 9336 of `BillingOracleTest`.

**How it showed.** After two fences, `purchased` less `refunded` was 91, where 90 units had been sold.

**The trace.** A site had freed three units by refunds of own IDs, of which no survivor had a record or a report. It passed rights on, and was lost. The survivors had then had one unit more from it than its known totals explain.

**The cause.** Such rights are booked as a forgotten sale (`Book.forgottenSales`), since nothing says where they came from. So `purchased` and `remaining` are right, and `refunded` is too low. No right is made.

**The fix.** A payer sends its sum of refunds to every site in reach, in the urgent lane, so the figure is ahead of any rights that follow (`RefundedInAll`). After a fence, rights that nothing else explains count as refunds up to that sum, and only beyond it as sales.
The sum cannot simply be added, as a minted ID's is, since a void may have taken the refund back. The first attempt lost those units altogether: the recount no longer saw an overdraft, and took them off the site's charges.

**Options that lost** (argued). Keeping a refund's rights at their site until it is recorded needs a second kind of rights. Sending totals with every transfer would put bytes on the redemption's path.

**What it cost.** Each paid refund of an own ID sends one more small message to each site in reach. It needs protocol version 12.

**The test** is `InexactWriteOffsTest.aLostSitesRefundIsNotCountedAsASale`.

## A repeat after a join

A new site started from the older sites' sums, and had no record of their IDs. So it added a repeated refund a second time, which showed once every older site had been lost. That was found by reading.

Two cures were worked through, and not built, since each can lose an acknowledged refund instead.

| Cure | Why it fails |
|---|---|
| Take the larger of the starting sum and the records, instead of adding them | An old refund of 4 and a new one of 3 then count as 4 |
| Let the order say what its site had recorded before, and count only the rise | That record may be of a refund since the join, whose own order is still on its way to the new site |

**The fix** copies the records. Stored IDs cannot be listed, so every site also appends each change of a record to a spool (`RefundList`). A steward sends those to a new site ahead of its books, whose totals then add only what no record explains.
Records merge in any order, so it does not matter which orders overtake them. A new steward thereby also learns of [chains with uneven amounts](bug-remembered-id-pays-again.md).

It costs about 50 bytes of disk at every site for each refund of an own ID, for as long as the ID is kept. Refunds from before version 12 are not listed.
`InexactWriteOffsTest.aRefundThatIsRepeatedAfterAJoinCountsOnceWhenOnlyTheNewSiteIsLeft` and the story after it fail without the fix.
