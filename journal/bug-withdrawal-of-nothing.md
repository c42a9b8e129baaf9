# A withdrawal of nothing counts again under its ID

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** `escrow withdraw --up-to --id X` exited with 0 on an empty account. Run again after a purchase of 300, it took those 300. That needed no fault, and showed in 2 of 2 runs.

**Cause.** When nothing was available, `WithdrawCommand` made up a yes for 0 units and sent nothing, so the ID stayed unused. No call could use up a withdrawal's ID without taking a unit.

**Fix.** A withdrawal's ID can now be cancelled, as a redemption's can. The ledger is unchanged, since a cancel works on any key. A run that finds nothing cancels its ID, and a rerun that is told `cancelled` reports the same 0.
A cancel of an own ID holds at one site, so the command sends it to every member whose address it has. A withdrawal of 0 units was rejected: a charge of 0 is a cancel's tombstone, and another site's larger charge of the ID would stand.

**What is left.** A rerun at a site that the first run did not know takes units.

**Cost.** One call to each site, when nothing is taken under `--id`. A node of release 1.0 refuses that call as `invalid`.

**Test.** `CommandBugsIT.aWithdrawalThatFoundNothingTakesNothingWhenItIsRunAgain`.
