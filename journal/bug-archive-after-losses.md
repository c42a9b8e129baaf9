# The archive after losses, upgrades and wrong clocks

**Who found them.** Two testers, on real processes.

## Fixed

| How it showed | Cause | Fix | Test in `ExpiryAndAlertsTest` |
|---|---|---|---|
| A restore made 1,900 units of 1,000 | The export printed a fenced site's old time, so the operator repeated a purchase that an adjustment included | A complete export gives such a site the others' time | `aRestoreRepeatsNoPurchaseOfAFencedSiteThatAdjustmentsStandFor` |
| An export had a first purchase that the cluster had lost | Only the accounts that the members list were compared | The archive's own are compared too | `aLostDebitDoesNotHideThatTheAccountWasLaterEmpty` checks only the marking |
| After a gap, an expiry took a top-up | The replayed balance was too high until the adjustment | Lost debits come off from the replay's start | `aLostDebitDoesNotHideThatTheAccountWasLaterEmpty` |

**Cost.** The last errs towards the customer, so an expiry may take too little. After any gap, a replay reads its events twice.

## Their other finds

Each has its own entry: [a capture under version 11](bug-capture-under-version-11.md), [a slow clock](bug-slow-clock-hides-an-empty-account.md), [a phantom site](bug-phantom-site.md), [an export after a gap](bug-export-after-a-gap.md) and [calls to sites that had left](bug-archiver-calls-departed-sites.md).
