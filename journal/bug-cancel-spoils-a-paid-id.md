# A library's cancel spoils a paid ID

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A job was charged at fra, as after a failover. A client whose home was iad cancelled it, and was told that the yes stands. Its retry of the job was then `cancelled`, whose advice is to use a new ID, and so to pay twice. That needed no fault, and showed in 2 of 2 runs through Python and Java.

**Cause.** `SiteRouter.cancelAt` and Python's `Router._cancel_everywhere` cancel for good at each site in turn, so the home site has cancelled before a later site tells of its yes. A redemption then stops at the home site's `cancelled`.

**Fix.** No fix has been tried yet.

**Test.** `CallsAfterAFailoverTest.itsRetryGetsTheYesAfterACancelThatCameTooLate` is expected to fail.
