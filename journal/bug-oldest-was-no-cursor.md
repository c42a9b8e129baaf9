# Bug: in a divided cluster, `oldest` was no cursor

Status: fixed.

**Found by** a tester.

**How it showed.** A reader that had fallen behind got `expired` with one part's `oldest`, and not told which part's. Passing it as `after`, as the manual says, was `invalid`.

**Cause and fix.** The libraries passed the first part's failure on as it was. They now ask every part, and give the reader's own cursor with each expired part moved up. In Python, TypeScript and `escrow events` that is `oldest`. Java's field is a number, so there it is `FeedFollower.oldestCursor`.

**Tests.** `FeedFollowerTest`, and the tests of a divided feed in `test_retries.py` and `retries.test.ts`.
