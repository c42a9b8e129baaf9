# The command for a whole refund is undecided in a cut

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** While sin was cut off, `escrow refund ACCOUNT ID` exited with 4 at the site that had charged the ID. With `--total` it worked. That showed in 2 of 2 runs.

**Cause.** `RefundCommand.refundAll` begins with a lookup, which for an own ID needs every site.

**Status.** It is open. An ID costs its largest charge, and the site that is cut off may have a larger one under the same ID. Refunding the charge that the called site knows, and exiting with 0, could thus leave a job costing units that the command had called refunded in full.
Refunding that much and still exiting with 4 would be safe, but no call reads one site's charge alone. A cure needs a refund that names no total, which each site applies to its own charge. That is a new rule and a new call, and was not built.

**Test.** `CommandBugsIT.aWholeChargeIsRefundedAtItsSiteWhileAnotherIsCutOff` is expected to fail.
