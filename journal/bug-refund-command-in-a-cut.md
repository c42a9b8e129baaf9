# The command for a whole refund is undecided in a cut

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** While sin was cut off, `escrow refund ACCOUNT ID` exited with 4 at the site that had charged the ID. With `--total` it worked. That showed in 2 of 2 runs.

**Cause.** `RefundCommand.refundAll` begins with a lookup, which for an own ID needs every site.

**Fix.** No fix has been tried yet. A fix must allow for a larger charge under the same ID at the site that is cut off.

**Test.** `CommandBugsIT.aWholeChargeIsRefundedAtItsSiteWhileAnotherIsCutOff` is expected to fail.
