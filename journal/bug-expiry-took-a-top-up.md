# An expiry took a later purchase's units

**Who found it.** A tester, on real processes, with no fault.

**How it showed.** Just after 100 units expired, an account spent 10 and bought 100. The expiry withdrew 100, for 3 or 4 of 80 accounts. Another account held all its expiring units and bought 100 more, and the expiry withdrew those.

**Cause.** The withdrawal was capped by what was available, in which a top-up hides both a debit that the archive lacks and a hold.

**Fix.** The expirer reads `purchased` before the archive catches up, and counts nothing that was bought since. It also takes reserved units off the lot, as it does debits. Both err towards the customer.

**What is left.** The same run now fails for 1 of 80 accounts. A debit and then a top-up can still fall between the last balance and the withdrawal, which is one or two round trips. And held units that are released never expire. No client can close the first:

| Idea | Why it fails |
|---|---|
| Freeze the account meanwhile | It refuses the customer's jobs, and could undo an operator's freeze |
| Hold the units, catch up, and capture what is due | A capture is a redemption, so it is billed |
| Give the excess back | A withdrawal has no refund, and a token that may purchase could make units |

The ledger must either refuse a withdrawal once the account has bought more, or let a hold end in one. The second also needs the feed to tell which holds were open at the expiry.

**Cost.** One more global balance for each expiry.

**Test.** `ExpiryAndAlertsTest` has two cases for the fix, and two that are expected to fail.

**The fix bred a bug,** which a tester found by reading. All reserved units came off each lot, so one hold of 100 spared three lots of 100 that were due together. They now come off once, from the first lots (`aHoldComesOffLotsThatAreDueTogetherOnlyOnce`). A long hold still spares a part of each lot that falls due at another time.
