# Bug: Java's feed readers stayed at the one node that refused their token

Status: fixed.

**Found by** a tester, who gave one node of three a fast clock, or old token keys.

**How it showed.** Every read of the feed was `unauthenticated` for good, the archiver's too, though two nodes took the token.

**Cause.** `FeedCalls` keeps to one node, and left it only when it gave no decision.

**Fix.** It also leaves a node that says `unauthenticated`, and that is final only from a second node, as in the other libraries.

**Test.** `WaitingFeedReadTest.aReadMovesOnFromOneNodeThatRefusesItsToken`.
