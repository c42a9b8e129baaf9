# A credit misjudged jobs that were retried

**Who found it.** A tester, on real processes, and then [the oracle](an-oracle-for-expiry.md).

**How it showed.** A job was charged 300 at one site and 600 at another, and the duplicate returned 300. When the first site was lost, the credit was 300 too large.
The oracle then found credits that were too small. After a second fence, jobs that a survivor had charged again after the first were no longer paid back.

**Cause.** A job's second charge was taken to be the lesser of the fenced and the other sites' net charges. After the duplicate those are the two halves of one charge.
And the search for such jobs went back from the last fence only until it had found enough spending of any fenced site, so it never reached the first.

**Fix.** The excess is all sites' net charges less the largest single one, which is the contract's own rule. Each fenced site is searched from its own end. The search also stops at exactly a retention period, where it used to overshoot and could need deleted events.

**What is left.** If `--keep-events` has deleted an earlier fence's events, none of its jobs counts as charged again, so a later total can be that much too small.

**Cost.** An account with unheard spending takes a few queries for each former site.

**Test.** `CreditsTest.theTwoHalvesOfALargerRetryAreNoSecondCharge` and `aSecondFenceForgetsNoJobThatWasChargedAgainAfterTheFirst`.
