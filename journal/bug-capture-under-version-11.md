# A capture during an upgrade cost its units twice

**Who found it.** A tester, on real processes.

**How it showed.** The archiver was upgraded, and the cluster was not yet finalized. An account held its 100 units beyond their expiry, bought 500, and captured. After the finalize, the expiry left 400.

**Cause.** Protocol version 11 does not mark captures, so the replay booked the job on the top-up.

**Fix.** A redemption counts as a capture of unknown age unless it is dated after its feed's stamp (`DebitTimes`).
A first attempt passed a unit test, failed on real processes, and was taken out. It left out a feed that has no stamp yet, and the replay is stored before the finalize.

**Cost.** Under version 11, a plain redemption also uses expired units that are not yet withdrawn, so an expiry can take too little.

**Test.** `ExpiryAndAlertsTest.aCaptureUnderVersion11UsesTheExpiredUnits` failed before, with a stamp and without. An upgrade of real nodes from release 1.0 now leaves 500.
