# Units that were held at their expiry lasted for ever

**Who found it.** The manual admitted it, and a tester showed its other half on real processes.

**How it showed.** An account held its 100 expiring units for a job, and released them after the expiry. They stayed. While fixing that we found the opposite by reading: a hold that was captured after the expiry, but before the expirer looked, did not use its lot, so a top-up was taken in its place.

**Cause.** A lot was deleted after one withdrawal, however much of it was reserved. And the feed showed a capture as any redemption, so the replay judged it by the time of the close.

**Fix.** From protocol version 12 a capture's event is marked, and it uses up expired lots too. A lot stays until its events have used it up. The expirer takes what exceeds the account's reserved units, and looks again every few seconds. The alert for a late expiry leaves that wait out.

| Rejected | Why |
|---|---|
| Let every later debit use the held part | It needs no mark, but a busy account's plain redemptions would use it all, and it misses a capture from before the expirer's look |
| An event for each hold and release | It is exact, but doubles the feed of a caller who uses holds |
| Put the hold's age in its capture's event | A hold's record has only the ledger's clock, which loses time in an election or an outage. The hold would seem too young, and a top-up would be taken |

**What is left.** Nothing tells when a hold was made. So a hold from after the expiry also shields expired units that are not yet withdrawn, and its capture uses them. That errs towards the customer.

**Cost.** An account whose expired units are held costs one balance every few seconds.

**Test.** `ExpiryTest.heldUnitsExpireOnceTheyAreReleased` and its neighbours, and `ExpiryIT` on real nodes. `aHoldFromAfterTheExpiryDoesNotUseWhatAnEarlierOneHasFreed` is expected to fail.
