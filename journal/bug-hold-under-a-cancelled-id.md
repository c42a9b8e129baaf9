# A new hold under a cancelled ID can never be captured

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** An ID was cancelled, and the example scheduler then got an `open` hold under it. The job ran, its capture was `cancelled`, and nothing was charged. The units stayed reserved. That needed no fault, and showed in 2 of 2 runs.

**Cause.** As inferred from the answers, the cancel is checked at the capture and not at the hold. The contract says that a hold is refused like a redemption.

**Fix.** No fix has been tried yet.

**Test.** `HoldAfterACancelTest.aNewHoldUnderACancelledIdIsRefused` is expected to fail.
