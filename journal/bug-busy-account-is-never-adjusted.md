# An account that is never idle gets no adjustment

**Who found it.** The manual of release 1.0 admitted it.

**How it shows.** After a gap or a fence, an account with an event every few seconds stays unreconciled. Its purchases do not expire, and an export exits with 4.

**Cause.** A balance sums each site's totals as of its own poll, and does not say when that was. So `Reconciler` can compare it with the archive only if the account had no event meanwhile.

**Fix.** The archiver no longer reads balances. It asks each site for its own totals of the account, with the number of its feed's newest event (`SiteSums`). The steward adds what the fenced sites have left. These parts add up to the balance, and each fits an exact place in one feed, so they need not be from one moment.

A capture that is in the totals before its event is left out. The comparison is repeated if the sites disagree about who the members are, the steward is still recovering, or the account had a write-off meanwhile.

| Rejected | Why |
|---|---|
| Read each feed's end just before and after the balance | The account must still be idle for a few round trips |
| Let expiry go on with an upper bound of the lost debits | The replay's balance stays too high, so it no longer protects a later purchase |
| Have each reply to a balance's poll state its feed's `seq` | It had seemed the likely cure. But it changes the messages between sites, and a balance counts duplicates and sales from after the poll, so an account with many of those would still wait |

**Cost.** There is one more gRPC call, `SumAccounts`, which nodes of release 1.0 lack, so adjustments wait for their upgrade. No message between sites has changed, and 2,000 accounts take one entry at each site in place of 2,000 polls.

**Tests.** `ExpiryAndAlertsTest.anAccountThatIsNeverIdleGetsItsAdjustment`, `HoldsTest.aCaptureIsInItsSitesSumOnlyOnceItHasItsEvent`, and `ArchiveIT`, which keeps an account busy through a fence. `ReconfigurationInAnyOrderTest` compares the parts with the balance after random fences, joins and moves.
