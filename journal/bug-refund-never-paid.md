# A refund that was acknowledged in a cut was never paid

Status: current.

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A site whose charge was a duplicate was cut off, and said yes to a refund with `complete: false`. After the heal, a complete balance had `refunded: 0`.
In one scene the ID had been retried twice, and its first charge was forgotten. In the other the account had bought 2^53 - 1 units, so its payer had no room.

**The cause.** `RefundCall` counted units as covered if a member that was out of reach owed them. That member could still fail to pay, and an order that is sent in a cut has no reply.

**The fix.** No site says yes for a known payer that has not replied (`Refunds.isInDoubt`). If that payer is cut off as the call begins, nothing is sent, so retries do not fill the lanes.

**That was not enough.** A site can charge a duplicate during the cut, and refund it from its own rights. The void then takes the refund back, and passes it to a payer of which the site knew nothing.

- That payer may have forgotten its charge. Only [keeping the charge for longer](bug-refund-of-a-late-retry.md) cures that.
- It may have no room. So once an account has bought about 150 trillion units, its own IDs' refunds need every member's reply.

**Options that lost** (argued).

| Option | Why |
|---|---|
| Say yes if the absent payer's charge is young and the account is small | No age is safe, since the order can wait behind a cut's backlog while generations pass |
| Need every member's reply for every refund | One dead site would stop all refunds of own IDs until its fence |
| Make a payer ignore its room for an order with no reply | Undecided calls send such orders too, so nothing would bound `purchased` |

**What it cost.** While the site that paid for an ID is out of reach, its refund is `unavailable` at a site that knows so, where it used to be an incomplete yes. That includes a repeat. The rule needs protocol version 12.

**Tests.** `RefundsOfDuplicatesTest` cuts six sites into two sides of three. `noSiteSaysYesForAPayerThatIsCutOff`, `aDuplicateOfADuplicateIsRefundedOnceItsCutHasHealed`, `aRefundInACutOutlivesTheVoidOfTheLastChargeOfAChain` and `aLargeAccountsRefundNeedsEverySiteSinceItsPayerMayHaveNoRoom` fail under version 11.
The oracle had required payment only of complete refunds, and now requires it of every yes. After a fence it now lets an undecided call count, but only if that call's order was sent.
A second reader found that the spot `refund_of_a_fenced_sites_charge` had begun to retry a duplicate's `unavailable`, which must fail it and now does again.
That reader also found that two scenes of `RefundsTest` had been rewritten for version 12, so their old bodies now run under version 11 as well.
The same reader found that an ordered, undecided call raised only the oracle's upper bound, so it could hide another ID's lost refund. If its site survives, it now raises the lower bound too.

**What is left.** An unknown payer can still fail in two ways. It may have used up its share by refunds of hundreds of trillions of units, of which the called site has not heard. Or its charge may be from before a migration, which no site refunds.
