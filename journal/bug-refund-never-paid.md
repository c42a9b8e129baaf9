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
| Make a payer ignore its room for any order with no reply | Undecided calls send such orders too, and so does a site that passes on a refused one after a fence. Nothing would bound `purchased` |

**What it cost.** While the site that paid for an ID is out of reach, its refund is `unavailable` at a site that knows so, where it used to be an incomplete yes. That includes a repeat. The rule needs protocol version 12.

**Tests.** `RefundsOfDuplicatesTest` cuts six sites into two sides of three. `noSiteSaysYesForAPayerThatIsCutOff`, `aDuplicateOfADuplicateIsRefundedOnceItsCutHasHealed`, `aRefundInACutOutlivesTheVoidOfTheLastChargeOfAChain` and `aLargeAccountsRefundNeedsEverySiteSinceItsPayerMayHaveNoRoom` fail under version 11.
The oracle had required payment only of complete refunds, and now requires it of every yes. After a fence it now lets an undecided call count, but only if that call's order was sent.
A second reader found that the spot `refund_of_a_fenced_sites_charge` had begun to retry a duplicate's `unavailable`, which must fail it and now does again.
That reader also found that two scenes of `RefundsTest` had been rewritten for version 12, so their old bodies now run under version 11 as well.
The same reader found that an ordered, undecided call raised only the oracle's upper bound, so it could hide another ID's lost refund. If its site survives, it now raises the lower bound too.

## Three more ways for an unknown payer to fail

A second reader found these after that fix.

| The payer beyond the cut | The fix | The test |
|---|---|---|
| It has used up its share for refunds, of which the called site has not heard | Room is set aside. While a site has recorded at most `Units.BINDING_SHARE` of an account's refunds, open calls included, its orders are *binding*, and a payer ignores its share. Any other order needs every member's reply | `RoomForRefundsTest.aRefundInACutIsPaidThoughItsUnknownPayerHasUsedUpItsShareMeanwhile` |
| It has used the ID anew, so the order finds only the new charge. `Prolong` brought the old one back too late | On `Prolong`, the payer pays what its record shows for the duplicate | `RefundsOfDuplicatesTest.aRefundInACutIsPaidThoughItsUnknownPayerHasUsedTheIdAnew` |
| Its charge is from before a migration, which no site refunds. This needs no cut, but only a void that comes after the refund | A charge that is young enough to duplicate an imported one is refunded only after a lookup at every site | `AfterAMigrationTest.theUnnoticedDuplicateOfAnImportedChargeIsNotRefunded` |

**What it cost.** Once trillions of an account's units have been refunded under own IDs, further such refunds are `unavailable` in any cut. So are the refunds of own IDs that were charged in the first 27 hours after a migration.

## A chain that leads to an import

Under version 12 an imported charge can still void a refund through a chain: the ID is charged at a second site within a day of the migration and at a third more than 27 hours after it, and is refunded there before its void.
These cures were argued at first.

| Option | Why it lost |
|---|---|
| Ask every site for 54 hours, and not 27 | A fourth charge outlasts that too, and a chain can have any length |
| Ask every site for good after a migration | No such cluster could refund an own ID in a cut, or while a site is down |
| Say `unavailable` if a reply shows a charge from the first 27 hours | It cures the test's scene, but not the same chain in a cut, where that payer does not reply |
| Let a charge that only an import has voided pay the refund | Two such charges would both pay until one voided the other, and that void would have to take back rights that may have been spent |

**The fix in version 13** (`Refunds.mayLeadToAnImport`) looks at the earliest charge that the replies show. The call is `unavailable` if that charge has been voided, since its earlier payer then refunds nothing. That covers a chain of any length.
It is also `unavailable` if that charge is from the first 27 hours, those are over, and the index had not settled it when the order was sent. Without that last condition an innocent chain could never be refunded.

We first built the lookup for 54 hours, guessing that it would give a firm `expired`. It did not: after 40 hours no lookup finds the imported charge, and with a stalled index the test still got its false yes.

**That left the same chain in a cut.** If the site with the middle charge did not reply, the called site saw just what it sees for a new ID. We had taken that for an end, since a chain can have any length.

But its first link cannot be late: only a charge from the first 27 hours duplicates an imported one. Every other link was already told to all members, and this one was left out because an imported charge is not prolonged.
So from version 13 the steward states that void to every member, and a site that joins is sent it (`RefundDebts.beginsAtAnImport`). Later links keep the record alive. An ID whose record begins with such a void gets no refund ordered.
Until the index has settled those 27 hours, no order is binding, so a yes needs every member's reply.

Sending the usual `Prolong` lost (argued). It would enter the imported charge as a payer, whose debt a fence would then write off and credit.

`AfterAMigrationTest` has the chain with its middle cut off or fenced, with a stalled index, and at a new site. A first link that was found under version 12 was told to nobody, so a chain that spans the upgrade [needs every reply](bug-refund-of-a-chain-across-an-upgrade.md).
