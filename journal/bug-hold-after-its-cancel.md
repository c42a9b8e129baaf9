# A hold opened after its ID had been cancelled

**Who found it.** A tester, in recorded load on real processes of release 1.1.0, with no fault.

**How it showed.** A hold lacked local rights, and its caller timed out and cancelled the ID. The cancel said yes, and the hold's retry was `cancelled`. A moment later the grant came, and the hold was open for an hour with nobody to release it.

**Cause.** A hold is parked under a key of its own, and `Redemptions.cancel` looked only under the redemption's. [The earlier fix](bug-hold-under-a-cancelled-id.md) covered only holds that come after the cancel.

**Why the oracle missed it.** `TrueCancels` excused every hold that had been *sent* before the cancel, which is the very case. It had been written to agree with the code. It now excuses only the replay of such a hold.

**Fix.** From version 14 a cancel is undecided while a hold under its ID is parked, as it always was for a redemption. Refusing the hold when its grant arrives would have done too, but a declined grant makes other requests wait, and a bound one may not be declined at all.

**Cost.** Such a cancel is `unavailable` for one round trip.

**Test.** `FreezesTest.aCancelWaitsForTheVerdictOnAHoldThatIsFetchingRights`, and `CancelOracleTest`.
