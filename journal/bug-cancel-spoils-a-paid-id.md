# A library's cancel spoils a paid ID

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A job was charged at fra, as after a failover. A client whose home was iad cancelled it, and was told that the yes stands. Its retry of the job was then `cancelled`, whose advice is to use a new ID, and so to pay twice. That needed no fault, and showed in 2 of 2 runs through Python and Java.

**Cause.** `SiteRouter.cancelAt` and Python's `Router._cancel_everywhere` cancel for good at each site in turn, so the home site has cancelled before a later site tells of its yes. A redemption then stops at the home site's `cancelled`.

**Fix.** One site's `cancelled` says nothing about the others. So when the home site says it to an own ID, a library with several sites finishes the cancel at all of them. If one has a yes, the call is sent there and replays.
That needs no memory, so it also works for a client other than the one that cancelled. We rejected a lookup before the cancel: a yes can fall between the two, and a lookup is undecided in a partition.

**Cost.** Such a client's `cancelled` takes a round trip to each site, and is `unavailable` while it cannot reach one.

**Test.** `CallsAfterAFailoverTest.itsRetryGetsTheYesAfterACancelThatCameTooLate`, and the last three scenes of `clients/scenes.txt` in all three libraries.
