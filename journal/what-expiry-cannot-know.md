# Three cases in which expired units last

Status: the first is mostly cured, and the other two are open. Each favours the customer. A first look was only on paper. The second built a cure for each, and had [the oracle](an-oracle-for-expiry.md) judge it.

## Spending from before a migration by an earlier release

If a site was fenced before the archiver's first comparison, that spending passed for lost spending, and came off the lots. On paper no archiver could cure it, since two stories gave the archive the same figures. That was wrong: [they differ in which site spent the units](spending-by-site.md).

## A lost purchase that nobody witnessed

A purchase's expiry lies only in events. The ledger keeps the latest expiry of all, and no other. So a purchase whose own and witnesses' events are all lost, or that is from before version 13, cannot be restated. The export names these accounts (`ExpiryAndAlertsTest.aLostPurchaseExpiresThoughNoSiteWitnessedIt`).

**The attempt** ([its patch](what-expiry-cannot-know-undated.patch)) let the units of lost purchases expire at that latest time, which cannot be too early for any that had an expiry. These are seeds 2, 66 and 130, of 100 accounts each:

| | Accounts that lost lasting units | Accounts with lost events that kept too much |
|---|--:|--:|
| As it is | 0, 0, 0 | 5, 9, 6 |
| The attempt | 1, 3, 7 | 5, 7, 5 |

It takes paid units, since a lost lasting purchase leaves the same figures. Any rule of the archiver's has that twin. A cure must keep each unexpired purchase in the ledger, for up to years and on every site that may be an heir, and would still not know those from before it.

## Holds from after the expiry

As many expired units wait as the account has in holds (`ExpiryTest.anOpenHoldFromAfterTheExpiryDelaysNothing`).

| Idea (argued) | Why it fails |
|---|---|
| Wait for the longest life of a hold | A hold can be extended without end |
| Note what was reserved at one look, and take off the later captures of holds that were open then | A release has no event, and a capture's tells only what it charged. So whatever those holds free stays in the figure |
| Read the balance just before the expiry | A hold can come between that reading and the expiry |

**The attempt** ([its patch](what-expiry-cannot-know-holds.patch)) gave the expirer, from the stories' fake cluster, what a real one cannot tell yet: how much of an account's reservation is later than a time. It played seeds 0, 4, 8, 12, 64, 68, 128, 192, 256 and 320.

| The expiry spares the holds from before | Accounts of 1,000 that lost lasting units |
|---|--:|
| The expiry, which we had called the cure | 4 |
| The expiry, or the account's last gain if that is later | 0 |

A later hold reserves expired units if there are no others, and after a top-up the first rule takes the top-up's in their place. The second rule is the one to build. In seeds 0, 8 and 64 it withdrew 13,923 units while their accounts had holds open, where today's rule withdrew 12,570.

**Why it is not in the product.** The ledger's half was not built. A hold's time lies only in its timer, on disk and in the order of deadlines, and a site may have 100 million. An extension can move a timer to a queue that a search has passed, so a search in steps can miss an old hold.
The likeliest design needs no stored state. The expirer asks a node to watch an account, and the node counts in memory the holds that open from then on. That is a lower bound on the later ones, so a restart only delays an expiry.
