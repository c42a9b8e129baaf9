# A waiting read of the feed gets only one attempt

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** When one follower went silent, `escrow events --follow` exited with 4 after 10 s. It tried no other node, though the site answered in 10 ms. That showed in 2 of 2 runs.

**Cause.** `FeedCalls.call` gives an attempt 5 s plus the wait, but does not add the wait to the call's 10 s. So by default any Java read that waits for 5 s or more gets one attempt.

**Fix.** The time that failed attempts have spent is given back to the call, up to one wait in all. Adding the wait at the start would have been simpler, but a read of a site that is down would then fail up to a minute later.

**Cost.** A read that meets only silent nodes ends one wait later than it did.

**Test.** `WaitingFeedReadTest.aReadThatWaitsFiveSecondsMovesOnFromASilentNode`.
