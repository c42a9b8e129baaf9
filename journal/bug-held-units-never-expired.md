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

**It took too little.** Nothing told when a hold was made, so the capture of one from after the expiry used up expired units too. Now a hold's timer keeps the feed's time, and the capture's event has it as `held_at`. The record of a hold has no room for it.
Going by that time alone was wrong: a late hold can reserve expired units when there are no others, and after a top-up the expiry then took the top-up's. So a capture is never booked on units that came after its hold, as long as expired ones can stand for them.

**What is left.** The archiver learns a hold's time only from its capture. So an account that always has some units in holds keeps that many expired ones until its holds free them. A hold has no time if it was made under version 11, or before its site had heard of any expiry.
A cure needs the times of an account's open holds. Those lie in timers on disk, in the order of their deadlines, so it takes a scan or new state in the ledger. [The expirer's half has been tried.](what-expiry-cannot-know.md#holds-from-after-the-expiry)

**Cost.** An account whose expired units are held costs one balance every few seconds. Once any purchase has had an expiry, each capture and extension reads its hold's timer, which can make the node's thread wait for the disk. That was not measured. A plain redemption's path is unchanged.

**Test.** `ExpiryTest.heldUnitsExpireOnceTheyAreReleased` and its neighbours, and `ExpiryIT` on real nodes. For a hold's time, `ExpiryTest.aHoldFromAfterTheExpiryDoesNotUseWhatAnEarlierOneHasFreed` and `HoldsTest.whilePurchasesExpireACapturesEventSaysWhenItsHoldWasMade`.
