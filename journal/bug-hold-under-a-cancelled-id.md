# A new hold under a cancelled ID can never be captured

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** An ID was cancelled, and the example scheduler then got an `open` hold under it. The job ran, its capture was `cancelled`, and nothing was charged. The units stayed reserved. That needed no fault, and showed in 2 of 2 runs.

**Cause.** As inferred from the answers, the cancel is checked at the capture and not at the hold. The contract says that a hold is refused like a redemption.

**Fix.** The inference was right: a hold has a key of its own, and `RequestIds.settled` read only that. From version 12 it reads the redemption's record too, and refuses a new hold as `cancelled`. A hold from before the cancel still replays.

**Cost.** One more key is looked up, off the loop, for a hold or an extension under an own ID.

**Test.** `HoldAfterACancelTest.aNewHoldUnderACancelledIdIsRefused`, with both kinds of ID. The oracle (`TrueCancels`) had the same mistake, since it judged a hold under the hold's key. It now demands the refusal.
