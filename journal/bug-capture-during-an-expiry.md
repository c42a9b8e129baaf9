# A capture during an expiry cost units that never expire

**Who found it.** A tester of [the expiry's hold](bug-expiry-took-a-top-up.md), on real processes. That fix had bred it, and no release has it.

**How it showed.** An account had 10,000 lasting units and two expiring purchases, and ran small jobs through holds. After both expiries, 9,980 or 9,990 were left.

**The cause.** A capture that falls between the archiver's last reading and its withdrawal cannot have used the units that the archiver holds. But the replay booked it on that lot, so the withdrawal exceeded the lot.
The replay took such an excess only from other lots that had expired. The next lot thus stayed too large by that capture, and its own expiry took lasting units.

**The fix.** The excess comes off the lot that expires soonest, whether or not it has expired, just as the capture would have. That removes a condition, and costs nothing.

**Test.** `ExpiryTest.aCaptureJustBeforeTheWithdrawalComesOffTheNextLot` fails without the fix.
