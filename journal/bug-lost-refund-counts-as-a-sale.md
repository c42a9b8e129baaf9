# A refund that only a lost site knew of counts as a sale

Status: open.

**Who found it.** Game 9336 of `BillingOracleTest`.

**How it showed.** After two fences, `purchased` less `refunded` was 91, where 90 units had been sold.

**The trace.** A site had freed three units by refunds of own IDs, of which no survivor had a record or a report. It passed rights on, and was lost. The survivors had then had one unit more from it than its known totals explain.

**The cause.** Such rights are booked as a forgotten sale (`Book.forgottenSales`), since nothing says where they came from. So `purchased` and `remaining` are right, and `refunded` is too low. No right is made.

**Why it is open.** The survivors cannot tell the two origins apart. A cure must keep a refund's rights at their site until other sites have recorded the refund, or send totals with every transfer. Neither has been tried.

**The test** is `InexactWriteOffsTest.aLostSitesRefundIsNotCountedAsASale`, which is expected to fail.
