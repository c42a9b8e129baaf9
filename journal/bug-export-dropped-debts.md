# A restore gave back spending that was archived

**Who found it.** A tester, on real processes, in 2 of 2 runs.

**How it showed.** The archive had an account's redemption of 900, but not its purchase of 1,000 at another site. `export` left the account out. The operator repeated the purchase, as the manual says, and 100 units became 1,000.

**Cause.** The export selected only positive balances. It also did not say how far each site had been read, so nobody could tell which purchases to repeat.

**Fix.** A debt is a line with negative units, and `export` prints each debt and each site's last event and time. The ledger has no negative balances, so `import` freezes the account. A rerun withdraws the debt once the units are there, and unfreezes it.
A withdrawal's ID is forgotten sooner than a purchase's, so a rerun also refuses an account from which that much has been withdrawn already.

**Cost.** A restore with debts takes a second run of the import. If that run dies between the withdrawal and the unfreezing, the account stays frozen until the operator unfreezes it.

**Test.** `ArchiveTest.anExportCarriesDebtsAndSaysHowFarEachSiteWasRead` and `ImportIT`.
