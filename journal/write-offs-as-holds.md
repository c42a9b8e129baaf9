# A write-off is like an open hold

Status: current, but the counter of lost units is now [kept for each lot](bug-purchase-hides-behind-a-write-off.md). It replaces the second half of [crediting by the archive](crediting-by-the-archive.md#lots).

**Who found it.** A reviewer's model, and then a script on real processes.

**How it showed.** An account had 1,000 lasting units and 300 that expire. 300 were written off, a job took 300, and the operator credited 300. 700 remained after the expiry, where 1,000 should.

**Cause.** A write-off was booked as if it had spent particular lots. So the job was booked on lasting units, and the credit refilled the lot.

**The decision.** The lots ignore a write-off. `LotLosses` counts how many of their units are gone unless a credit comes. Expiries, summaries and exports take that many off the soonest lots. An expired lot that is all written off is not due until a credit comes. That deleted two tables, and the code that moved lots out of `lots` and back.

| Option (argued) | Outcome |
|---|---|
| Let debits use written-off units too | It keeps all the old state, and a reviewer's model still had short accounts |
| One counter, capped at what the lots hold | The first plan. After a write-off of 1,200 on a lot of 900, a credit of 400 would expire 400, though 800 are still lost. So a second counter has the whole write-off |
| Add the whole write-off to the replay's balance | Written-off lasting units would then seem to pay for late spending, and the expiry would take a top-up. Only the part in the lots is added |
| Read what is uncredited from the account's lifetime sums | It needs no state, but an early credit in a replay would be judged by a later fence |
| **Two counters, stored with the lots** | Built |

The adjustment for unheard spending counts as a credit. The old code offered each replay an account's whole unheard spending anew, so a later adjustment for a lost purchase could refill a lot. Now what has been used is stored.

**Cost.** If a write-off is never credited, an expiry can take that much too little, once. The archive has format 6, which earlier releases refuse. Its migration is one transaction, and a reader of format 5 migrates a temporary copy of `archive.db`.

**Test.** `CreditsTest.aJobBetweenAWriteOffAndItsCreditIsPaidByTheLot` and its neighbours, `ReleasedArchivesTest`, and [the stories](an-oracle-for-expiry.md).
