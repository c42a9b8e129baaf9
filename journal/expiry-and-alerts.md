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
| Do that only for the difference that the archiver sees | Built first. It missed an error of under half a second, and any that had passed before the events were read |
| Date events by a hybrid logical clock | One fast clock would drag every feed with it, so purchases would expire up to an hour early |
| Let every debit use a lot until its withdrawal | It needs no clock at the lot's end. But with right clocks it changes what is due, and it does nothing for the lot's start |
| **Let the sites prove errors to each other, and keep them with the feed** | It is exact while clocks agree, and needs no archiver at the time |

The last was built (`FeedClocks`), and the others but the third were argued. A site with new events tells the others its feed's time, at most four times a second. No message arrives before it is sent, so a time that is ahead of the receiver's proves an error of at least that size.
The receiver records it with half a second added, for the journey. An error that is smaller than the journey is not found, but then no debit that follows the news of a purchase can be dated before it.

A cut hides errors, so one that is found after a heal is taken to have lasted for the whole cut, and so is one from before it. An error that both begins and ends within a cut includes a step backwards, which its own site sees against its elapsed time. A slew there and back within one cut is not seen, and that site's dates then stand.

The sites send nothing unless some purchase is yet to expire, or expired in the last two hours. `FeedClocksTest` shows errors from 1 ms to an hour, and none with right clocks. The archiver's own comparison is gone.

## Replaying late

Debits must be applied in order of time, but sites' events arrive in any order. So nothing is done as they arrive. When a lot is due, its account's events are replayed from where the last replay ended.
An account without an expiring purchase costs nothing. The price is one statement's work for each account that is due, one after another, which has not been measured on a month of a busy archive.

## Alerts

A redemption can be archived before the purchase that paid for it. So an alert waits until every site has been read once more, or for 3.5 s, after which it is an estimate.
Recovery [waits too](bug-alerts-drifted.md), and is judged after each event. Otherwise a top-up that is spent within one batch would suppress the next alert.
