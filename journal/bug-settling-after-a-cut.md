# After a busy cut, an account takes over 10 s to settle

Both of these are **open**. Neither gives a wrong answer: a request for all that remains is `unavailable` until the backlog has crossed, and the books are then exact. Each has a story in `SettlingAfterACutTest`, on simulated one-core machines, that is expected to fail.

## Behind the cut's own IDs
**How it shows.** The steward of an account that spends 60,000 own IDs a second is cut off for four minutes. On real processes, the rest could be redeemed only 17 s after the load had stopped. The contract excuses that only after over 10 minutes at over 100,000 a second.

**The cause.** Any of those IDs may be a duplicate, whose units come back. Each passes through the steward's log, at about 0.9 million a second. They are all the one account's, so no reordering helps.

**How far it can be cured.** To tell whether two sites' sets of IDs intersect takes communication in proportion to their size (set disjointness: Kalyanasundaram and Schnitger, 1992). So no design settles every cut in 10 s.
But four minutes' IDs are within a fast link's reach, so this case is not impossible. A cure would compare them outside the log, by a filter for instance, and log only the matches. It has not been tried.

## Behind the cut's purchases
**How it shows.** A steward is cut off while other sites take millions of minted purchases: 4 million on real processes, which is 550 a second for two hours. After the heal even an idle account of that steward cannot be drained for 12 s or more.

**The cause.** Each purchase adds a `Bought` to the urgent lane, and every later `Ask`, `Return` and `Pong` waits behind them. So does a `Report` for each borrowing.

**A cure that has not been tried.** While a steward is cut off, add up its purchases and reports by account, and send the sums at the heal. That bounds the backlog by the number of accounts.
