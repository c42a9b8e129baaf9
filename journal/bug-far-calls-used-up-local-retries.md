# Bug: calls that waited for a dead site used up the retries of local ones

Status: fixed.

**Found by** a tester, in Python and TypeScript.

**How it showed.** A steward's site was down, so a client's 30 purchases a second stayed undecided. A follower at home then paused, and some redemptions that needed only a second attempt were undecided after 10 s.

**Cause.** A site had one budget for retries, and whichever call asked next got the next token. Hundreds of hopeless purchases were always asking.

**Fix.** Each kind of call has its own budget. The kinds are those that the libraries already keep apart, in batches or on connections. Java was not affected, since it pays for a call's early retries from spare tokens. Copying that would have been a second controller in two more languages.

**Cost.** Each kind has its own first burst of 100 retries, and its own ten a second.

**Tests.** `test_retries.py` and `retries.test.ts`, "purchases that stay undecided use up no retries of redemptions".
