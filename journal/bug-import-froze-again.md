# An import's rerun froze an account again

**Who found it.** A tester, on real processes.

**How it showed.** A restore runs its import again to collect debts. That froze an account that had been unfrozen meanwhile.

**Cause.** Every run ordered the freeze.

**Fix.** The freeze comes before the units, so it is left out once the batch has bought anything for the account or taken its debt. A newer file may have a freeze that the first lacked, and that looks the same. So the command names each account that it leaves unfrozen.

**An account with no units** left no trace of the batch, and was still frozen again. A freeze has no ID, only purchases' IDs are kept for 30 days, and none is for 0 units.
But each site has always counted the orders that it has applied to an account. From protocol version 14 its sums say whether the last was an unfreeze, and the import then leaves such an account alone and names it.

| Option (argued) | Why it lost |
|---|---|
| Look for the unfreeze in the feeds | They may have dropped it |
| Freeze all empty accounts first, and take any purchase of the batch for the trace | A newer file's new freezes would be left out, and a file may have no purchase |
| Cancel an ID as the trace | It lasts only for the retention period |
| Buy one unit and withdraw it | Statements would show both, and a run that broke off between them would leave the unit |

**Cost.** The unfreeze is of no batch. So a first import also leaves, and names, an empty account that was unfrozen in that cluster before. A token without the role `archive` or `admin` cannot read the sums, and freezes as before.

**Test.** `AccountImportTest.aRerunLeavesAnAccountThatHasBeenUnfrozenSinceAndSaysSo` and `soDoesItIfTheAccountHadNoUnits`, and `ImportIT` on real nodes.
