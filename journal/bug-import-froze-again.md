# An import's rerun froze an account again

**Who found it.** A tester, on real processes.

**How it showed.** A restore runs its import again to collect debts. That froze an account that had been unfrozen meanwhile.

**Cause.** Every run ordered the freeze.

**Fix.** The freeze comes before the units, so it is left out once the batch has bought anything for the account or taken its debt. A newer file may have a freeze that the first lacked, and that looks the same. So the command names each account that it leaves unfrozen.

**What is left.** An account with no units leaves no trace of the batch, and is frozen again. A freeze has no ID, only purchases' IDs are kept for 30 days, and none is for 0 units. Looking for the unfreeze in the feeds would read all of them, and they may have dropped it.

**Test.** `AccountImportTest.aRerunLeavesAnAccountThatHasBeenUnfrozenSinceAndSaysSo`, and `soDoesItIfTheAccountHadNoUnits`, which is expected to fail.
