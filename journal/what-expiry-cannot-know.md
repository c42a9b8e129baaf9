# Three cases in which expired units last

Status: open. Each favours the customer. We looked for cures by reading the code, and built none.

**Spending from before a migration by an earlier release.** If a site is fenced before the archiver's first comparison, that spending passes for lost spending, and comes off the lots. `CreditsTest.norIsItIfAnEarlierReleaseMadeTheMigration` and its twin give the archive the same events and figures, and their right answers differ. So no archiver can cure it.
The ledger cannot list the figure at a finalize either. `LedgerImport` put it into the steward's totals, and later sales are added to the same number. The steward's own sales less its feed's would give it, but only while that steward lives and its whole feed is archived, and its sums would have to state its own sales apart. The export already names these accounts, and exits with 4.

**A lost purchase that nobody witnessed.** A purchase's expiry lies only in events. The ledger keeps the latest expiry of all, and no other. So a purchase whose own and witnesses' events are all lost, or that is from before version 13, cannot be restated. To keep each unexpired purchase in the ledger would add state for up to years, on every site that may be an heir. The export names these accounts too (`ExpiryAndAlertsTest.aLostPurchaseExpiresThoughNoSiteWitnessedIt`).

**Holds from after the expiry.** As many expired units wait as the account has in holds (`ExpiryTest.anOpenHoldFromAfterTheExpiryDelaysNothing`).

| Idea | Why it fails |
|---|---|
| Wait for the longest life of a hold | A hold can be extended without end |
| Note what was reserved at the first look, and take off each later capture of an older hold | A release has no event. So the figure falls only by captures, which use the lot up anyway |
| Read the balance just before the expiry | A hold can come between that reading and the expiry |
| Have a balance say how much of its reservation is older than a time | It is the cure. But timers lie on disk by deadline, so it takes new state for each open hold, a new report between sites and a protocol version |
