# An upgrade from 1.0 took an old expiry off the next purchase

**Who found it.** A tester, with the real release and no fault.

**How it showed.** Release 1.0 had expired a purchase of 500, and exported 800 units that expire next year. After the upgrade, 300 of those expired and 500 lasted.

**Cause.** 1.0 deleted a lot at its withdrawal's yes, and left the other lots as of a time before that event. The replay takes a withdrawal that exceeds its lot from any other.

**Fix.** The excess is dropped if the withdrawal has a plain ID and is dated before its feed's stamp, since only 1.0 made those.
Two simpler cures take paid units, as a review showed. Limiting the excess to due lots fails `aCaptureJustBeforeTheWithdrawalComesOffTheNextLot`. Ignoring an unknown `ref` does the same once a second archiver has stored the lot as empty.

**What is left.** A lot that an earlier upgrade has already stored as smaller stays so.

**Test.** `OldArchivesTest.anExpiryOfALotThatRelease1HasForgottenComesOffNoOther`.
