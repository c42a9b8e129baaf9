# After a busy cut, an account takes over 10 s to settle

The first of these is **open**, and the second is fixed. Neither gives a wrong answer: a request for all that remains is `unavailable` until the backlog has crossed, and the books are then exact. Each has a story in `SettlingAfterACutTest`, on simulated one-core machines.

## Behind the cut's own IDs
**How it shows.** The steward of an account that spends 60,000 own IDs a second is cut off for four minutes. On real processes, the rest could be redeemed only 17 s after the load had stopped. The contract excuses that only after over 10 minutes at over 100,000 a second.

**The cause.** Any of those IDs may be a duplicate, whose units come back. Each passes through the steward's log, at about 0.9 million a second. They are all the one account's, so no reordering helps.

**How far it can be cured.** To tell whether two sites' sets of IDs intersect takes communication in proportion to their size (set disjointness: Kalyanasundaram and Schnitger, 1992). So no design settles every cut in 10 s.
But four minutes' IDs are within a fast link's reach, so this case is not impossible. A cure would compare them outside the log, by a filter for instance, and log only the matches. It has not been tried.

## Behind the cut's purchases
**How it shows.** A steward is cut off while other sites take millions of minted purchases: 4 million on real processes, which is 550 a second for two hours. After the heal even an idle account of that steward cannot be drained for 12 s or more.

**The cause.** Each purchase adds a `Bought` to the urgent lane, and every later `Ask`, `Return` and `Pong` waits behind them. So does a `Report` for each borrowing.

**The fix** (`Deferrals`). While a steward is cut off, a holder adds up its minted purchases by account, and reports no gift. A witness keeps only the latest total of each seller,
since its copies would otherwise fill the bulk lane, which a complete balance waits for. After the heal the totals leave 4,000 to an entry, and sooner with any other news of their account.
The `Pong` waits for the last of them, so nobody is refused too early. A census waits for them too, and nothing is deferred while a site is strict.
A site's first sale to an account still goes by itself, since it brings the account's name. So a cut leaves at most three urgent messages for each account and site, however long it lasts.

**Tests.** `SettlingAfterACutTest.anAccountThatWasIdleCanBeDrainedTenSecondsAfterTheHeal` failed without the fix. `DeferralsTest` has the bound, the pong and both fences.

**What it cost.** A message (`Sold`), two columns of a holding, a table at each witness, and a new version of the rules.
