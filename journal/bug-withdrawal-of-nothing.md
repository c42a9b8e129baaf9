# A withdrawal of nothing counts again under its ID

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** `escrow withdraw --up-to --id X` exited with 0 on an empty account. Run again after a purchase of 300, it took those 300. That needed no fault, and showed in 2 of 2 runs.

**Cause.** When nothing is available, `WithdrawCommand.takeAvailable` makes up a yes for 0 units and sends nothing, so the ID stays unused.

**Fix.** No fix has been tried yet.

**Test.** `CommandBugsIT.aWithdrawalThatFoundNothingTakesNothingWhenItIsRunAgain` is expected to fail.
