# Refunds and purchases together passed the most that an account may buy

Status: current.

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** Each of three sites redeemed and refunded 100 trillion units 29 times, and then sold as many under a minted ID. A complete balance then had `purchased` above 2^53 - 1.

**The cause.** The sites shared all of the unsold room for their refunds, and each could also sell a part of that same room unasked.
The same mistake had a second form. A large purchase took the room that other sites had not yet used for refunds, and those sites then divided what was unsold as if nobody had refunded.

**The fix** (`Book`). The refunds' shares leave out all that can be sold unasked. A purchase that asks must leave every site a share as large as any has used.

**What it cost.** In a cluster of three, a site can refund about 7% less, which is still 2.8 quadrillion units. An account that has had refunds can no longer buy right up to the limit. It needs protocol version 12.

**Tests.** The first two stories of `RoomForRefundsTest` fail under version 11.

**A site that joined** got a share although the others had used theirs up. Its share is now less by all that older sites have refunded beyond it. It also asks before it sells to an account with such refunds, since those left no room for its sales.
We first left room for the sales of every site that could ever join. That halved the shares, and `RefundsTest` rightly objected. The third and fourth stories fail without the fix, which costs nothing below 150 trillion units.

**A refund raced a purchase that filled the account.** A site answered the purchase's `Intent`, and then refunded by a book that lacked the sale.
A seller now tells every member the most that its sales can come to (`MaySell`), before it asks and again after each outcome. Refunds leave room for that.
It costs two more messages to each member for a purchase that asks. While over 150 trillion units are pending, the account's refunds are `unavailable`, which lasts until the heal if their seller is cut off.
`aRefundDoesNotRaceAPurchaseThatFillsTheAccount` fails without it.

**What is left.** An own ID's [binding order](bug-refund-never-paid.md#three-more-ways-for-an-unknown-payer-to-fail) that was sent before the purchase is paid whatever the room, as `aPurchaseThatFillsTheAccountDoesNotOvertakeABindingOrder` shows.
Setting room aside for those for good would stop every account 15 trillion units or more short of the limit (argued). A new site likewise acts on what it knows before the account's book has reached it.
An exact limit needs room to be moved between sites as rights are, and that is not built.
