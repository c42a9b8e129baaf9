# The libraries kept a forbidden token, and took an empty one

**Found by** two testers, who replaced a token's file.

**How it showed.** After a token was replaced by one with a further account, all three libraries went on answering `forbidden`. While `escrow token issue > FILE` ran, 365 of 465 listings through Java were `unauthenticated`.

**Causes.** Only `unauthenticated` made a library ask for a token again. And the shell empties the file first, which was read as having no token.

**Fix.** Python and TypeScript ask again after `forbidden` too. In all three, an empty token does not replace the last one.

**What is left.** Java sends its token once for each stream, so it keeps a forbidden one until the stream ends.

**Cost.** Each `forbidden` costs one call of the token's function.

**Tests.** `test_retries.py`, `retries.test.ts` and `TokenSourceTest`.
