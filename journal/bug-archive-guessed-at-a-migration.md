# The archive took spending from before a migration for lost spending

**Who found it.** A reader of the fixes to credits.

**How it showed.** An account had bought 1,400 units and spent 500 before its cluster was migrated. It then bought 700 that expire, and a site was fenced before the archiver had compared the account with the cluster. Only 200 of the 700 expired.

**Cause.** The feed opened with the 900 that remained, while the cluster counts 1,400 as purchased. So the archive saw 500 purchased and 500 spent for which it had no events.

**A wrong guess.** It seemed that the archive could mend this alone. But it has the same events and gets the same figures if the lost site had sold and redeemed 500, and then 200 is right. To expire 700 in that case would take units that were paid for.

**Fix.** A migration now lists a `spent_before` event, which counts as purchased and changes no balance.

| Option | Why it lost |
|---|---|
| An opening credit of 1,400 and a redemption of 500 | Invoices would bill the 500 again |
| A credit of 1,400 with 500 `refunded` | A reader that follows the table of events adds the 1,400 |

**What is left.** The feeds of a cluster that an earlier release migrated have no such event, so its archiver depended on its first comparison. [Each site's own figure](spending-by-site.md) now stands in for that, unless the account's first steward is the site that was lost.

**Test.** `CreditsTest.norIsItIfTheFenceComesBeforeTheComparison`, its twin `lostSpendingAfterAMigrationIsStillTakenOffTheLot`, and `LedgerImportTest`.
