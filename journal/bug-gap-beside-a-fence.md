# A gap that was first compared together with a fence hid spending from the credit

**Who found it.** The author of [the fix for older gaps](bug-credit-after-an-older-gap.md), who left it open with no test.

**How it showed.** In a test, one site dropped a redemption of 500 that the archiver had not read. Another spent 400 in a cut, all archived, and was fenced. The credit paid for those 400. It takes no dropped event if two sites are lost together, since the unread end of one is such a gap for the other.
On real processes, one site spent 500 of 8,000 units while the archiver was down, another spent 400 in a cut, and both were lost. The credit left 7,500 with release 1.1.0, and the right 7,100 with the fix, in one run of each.

**Cause.** No comparison can be made during a cut. So the first one after the fence saw only the difference of the two, and took it for 100 missed units.

**Fix.** [The steward states what it has heard of each lost site.](spending-by-site.md) That entry has the options, the cost and what is left.

**Test.** `CreditsTest.norDoesOneThatIsFirstComparedTogetherWithTheFence` and `.norDoesTheUnreadEndOfAnotherLostSite`, seed 36 of `MoneyStoriesTest`, and `WriteOffEventsTest` for the ledger's figures.
