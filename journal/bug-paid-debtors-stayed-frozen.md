# An import's rerun left paid debtors frozen

**Found by** a tester, on real processes.

**How it showed.** A site was cut off between a debt's withdrawal and its unfreeze. That run exited with 4. Its rerun exited with 0, and the accounts stayed frozen.

**Cause.** `AccountImport.collect` took the first of its two steps as proof of both.

**Fix.** A rerun that finds the debt paid asks every site whether the account is frozen. If some say so, it finishes the unfreeze. If all do, it names the account and exits with 3.

**What was rejected.** Unfreezing at every rerun takes one line. But it would silently lift a freeze that was made since, as for fraud. A lookup cannot tell such a freeze from an unfreeze that reached no site, so that case is left to the operator. Unfreezing before the withdrawal would let the debt's units be spent twice.

**Cost.** A rerun reads each paid debtor's balance at every site, and so needs all sites' addresses.

**Tests.** `AccountImportTest.aRerunFinishesAnUnfreezeThatMissedASite` and `.aRerunNamesAPaidDebtorThatIsFrozenEverywhereAndLeavesItSo`, and `ImportIT`.
