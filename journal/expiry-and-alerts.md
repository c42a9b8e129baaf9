# Expiry errs towards the customer

Status: current.

The ledger only copies a purchase's `expires_at` and an account's threshold into its feed. The archiver acts on them, as a client that can read and withdraw.
Rights that carried a date would have added a dimension to every transfer and every refusal.

## When an archive could take too much

| Case | Rule |
|---|---|
| One site's debits have not been read yet | A lot is due only once every site's `through` has passed its time |
| The archiver was not told of some site | It asks a node for the cluster's sites, and expires nothing while one is left out |
| A site's clock is slow, so a debit seems to precede the purchase that paid for it | The lots never hold more than the running balance |
| Expiry is late, the customer spends the expired units, and then buys more | The same rule. Without it, the expiry would take the new purchase |
| Another archiver expired the lot days ago, so the cluster has forgotten the ID | It first catches up with every site, and so sees that withdrawal |
| A gap or a fence hides debits | It waits for the adjustment, and takes the lost debits off every older lot |
| A gap hides a purchase of 30 and a debit of 30, so there is no adjustment | Lost debits are worked out from `purchased` as well as `remaining` |

The last two rules can take too little, since nobody knows which lot paid. In a migrated cluster `purchased` includes what came before the feed, so an account's first adjustment also counts its earlier spending as lost.
`ExpiryAndAlertsTest` has a case for each row but the second.

## Wrong clocks

The running balance protects only an account that has no other units. A test on real processes gave one 900 lasting units, and had a site whose clock was 5 s ahead sell it 100 that expire.
Another site redeemed 100 at once. That debit sorted before the purchase, so the expiry took 100 more.

| Option | Outcome |
|---|---|
| Order events by when the archiver read them | A debit at a near site is read before its purchase at a far one, and a backlog has no order at all |
| Always let a lot pay for the two hours of debits round its life | It is safe for every tolerated error, but takes too little from every ordinary account |
| **Do that only for the difference that the archiver sees** | It is exact while clocks agree. It misses an error of under half a second, or one that has passed by the time that the events are read |

Each page that reaches a feed's end shows that site's clock in `through`. A full cure needs causal times in the events, such as a hybrid logical clock that travels with the rights.

## Replaying late

Debits must be applied in order of time, but sites' events arrive in any order. So nothing is done as they arrive. When a lot is due, its account's events are replayed from where the last replay ended.
An account without an expiring purchase costs nothing. The price is one statement's work for each account that is due, one after another, which has not been measured on a month of a busy archive.

## Alerts

A redemption can be archived before the purchase that paid for it. So an alert waits until every site has been read once more, or for 3.5 s, after which it is an estimate.
Recovery does not wait, and is judged after each event. Otherwise a top-up that is spent within one batch would suppress the next alert.
