# Suspending a lost steward's purchases

**Decision.** From a fence on, the accounts that the lost site stewarded take no purchase under an own ID that its heir does not know.
An operator compares the payments with the heir's records, blocks the IDs that the lost site may have credited, and reopens the accounts
(`Suspensions`, `./escrow reopen`). Redemptions and purchases under minted IDs go on meanwhile.

**The problem.** Cut a steward off, buy `order-1` for 100 units there, and redeem them. Then fence it, and retry `order-1` at another site.
The heir credited it again, so 200 units were redeemed of 100 bought. The [earlier rule](losing-a-site.md) held purchases up only where
the census found a surplus, and units that the lost site had spent itself leave none. The random games missed it, because their oracle
counted a purchase once for each site that had credited it.

| Option | Outcome |
|---|---|
| Hold up only accounts with a surplus | Built earlier. It credits the purchase above twice |
| Acknowledge a purchase only once the heir has it | Argued. It adds a round trip to every own-ID purchase, and a steward that is cut off could sell nothing, in every cut and not only before a fence |
| Suspend for a whole retention period, with no command | Argued. It is safe and the simplest, but a share of all accounts could not pay for that long |
| Suspend until an operator says so, with no blocking | Argued. A payment system retries by itself, so the first retry after the reopening would be credited twice |
| **Suspend, compare, block, reopen** | Built. It costs nothing until a fence, and removed the surplus column and the heir's record of which IDs it lacks |

A blocked ID is answered `expired`, not yes: nobody knows whether the lost site credited it, and the operator must settle it.
Blocks are not passed on to the next heir. That heir suspends the accounts afresh, which needs no further message.

**Evidence.** `SuspensionsTest.aPurchaseThatOnlyTheLostStewardKnewOfIsNotCreditedAgain` is the story above. That class also has a random game
in which an operator reopens at any moment, and `LostSiteIT` runs the procedure on real processes.

**What remains.** A payment that the operator leaves out of the file can be credited twice once the accounts are reopened.
