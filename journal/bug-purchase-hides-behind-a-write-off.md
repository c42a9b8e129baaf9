# A purchase from after a fence was taken to be written off

**Who found it.** A tester, on real processes. Release 1.1.0's archiver does not have it.

**How it showed.** An account has 3,000 units that expire in a year, and a fence writes off 997. It then buys 300 that expire in seconds. The summary does not list them, and they can be spent until a credit or the yearly expiry.

**Cause.** `LotLosses.inLots` was one counter, and `takeOff` spent it on the lots that are soonest now, also those bought after the write-off.

**Fix.** Each lot says how many of its units are lost, and the counter is gone. A write-off marks the units that a debit would have taken at that time. A later debit that is booked on marked units moves the mark to those that it would have used instead. So a mark reaches a later purchase only as far as a job has.

**A wrong guess.** The tester and we both meant to keep the counter, and to skip lots that were bought after the write-off. On paper that takes paid units. If a job is booked on the written-off lot and no credit comes, the job has really used the later purchase, and that must not expire whole. `ExpiryTest.butAJobAfterTheWriteOffHasUsedIt` is that case.

**The first test showed nothing.** It went on failing with the fix. Its account had never been compared after the write-off, so nothing of it could expire in any release. Its successor makes that comparison, and fails with the old counter.

**Cost.** Format 6, which no release has, has a column more in `lots` and one less in `lot_losses`. The step from format 5 now keeps which lot had lost what.

**Test.** `ExpiryTest.aPurchaseFromAfterAWriteOffExpiresWhole`.
