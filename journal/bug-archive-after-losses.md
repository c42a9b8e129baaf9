# The archive after losses, upgrades and wrong clocks

**Who found them.** Two testers, on real processes.

## Fixed

| How it showed | Cause | Fix | Test in `ExpiryAndAlertsTest` |
|---|---|---|---|
| A restore made 1,900 units of 1,000 | The export printed a fenced site's old time, so the operator repeated a purchase that an adjustment included | A complete export gives such a site the others' time | `aRestoreRepeatsNoPurchaseOfAFencedSiteThatAdjustmentsStandFor` |
| An export had a first purchase that the cluster had lost | Only the accounts that the members list were compared | The archive's own are compared too | `aLostDebitDoesNotHideThatTheAccountWasLaterEmpty` checks only the marking |
| After a gap, an expiry took a top-up | The replayed balance was too high until the adjustment | Lost debits come off from the replay's start | `aLostDebitDoesNotHideThatTheAccountWasLaterEmpty` |

**Cost.** The last errs towards the customer, so an expiry may take too little. After any gap, a replay reads its events twice.

## Open

A fix has been tried only for the first.

| How it shows | Cause |
|---|---|
| A job that is captured during an upgrade costs its units twice | Version 11 does not mark captures. Counting each redemption from before its feed's stamp as one passed a unit test but failed on real processes, and was taken out. Probably the replay is stored before the feed has a stamp, so a feed without one must count too. `aCaptureUnderVersion11UsesTheExpiredUnits` is expected to fail |
| An expiry takes a top-up that a slow clock dates before a late job | The replay never sees the empty account. It would have to count a credit only after the clocks' error. `aTopUpThatASlowClockDatesBeforeALateJobIsNotTaken` is expected to fail |
| A site named `site-3` stops expiry and complete statements | `Admission` stores the name that a node with an old file gives to a fenced site |
| An export after a gap lacks freezes and expiry times | Adjustments mend only balances |
| A new site at a fenced one's addresses ends the archiver | It still asks those addresses, and takes another name for another cluster |
| Each statement takes 3 s once the first site has left | `TokenCheck` asks fenced sites too |
