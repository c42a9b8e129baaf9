# Bug: after a silence, Java sent a backlog at 100 calls a second

Status: fixed.

**Found by** a review, and then by a tester on real nodes.

**How it showed.** A busy account met `steward_busy`, its site was silent for 7 s, and the account was topped up. The site was then idle, but 29,626 of 40,000 redemptions timed out in the library.

**Cause.** `Credit` forgot the account after 5 s, and with it the list of its waiting attempts. A later yes found no account, so it released and earned nothing. Only the 100 credits that each second gives were left.

**Fix.** An account is kept while any of its attempts wait. Where it would have been forgotten, its newest attempt goes without credit instead, which finds a top-up as forgetting did. One that is pushed out by the limit on accounts lets all of its attempts go.

**What lost.** Releasing every attempt of a forgotten account is shorter. But in a flood over thousands of accounts many go 5 s without a refusal, precisely because their calls wait here, so it would send much of the flood after all. That is by reasoning, and was not measured.

**Test.** `CreditTest.theFirstYesAfterALongSilenceLetsItsAccountsWaitingCallsGo`.
