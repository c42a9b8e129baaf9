# Calls that kept failing used up a client's retries

**How it showed.** In a partition, most of a library client's calls may need a site that is cut off. Once they were over about a third of all, a call that two retries would have decided ended `unavailable` without them.
An independent attempt to break [the retry budget](bug-steward-collapse.md#an-independent-attempt-to-break-it) found it.

**The cause.** Only calls that succeeded paid for early retries, one each, and the library cannot tell which retries are in vain. So all competed for too few tokens.

**The fix** (`RetryBudget.isFree`). A call's first two retries need no token if a node answered the last attempt with `unavailable`, and the site has given any verdict in the last second.
The budget is there to protect a site that is short of capacity, and such a site says `overloaded`, or does not answer, or decides nothing. Those retries are paid for as before, and so are those of an account that already has 16 waiting.

**Tests.** `RetryBudgetTest.failingAccountsHoldUpNoOthersRetryWhenMostCallsFail` fails without the fix, and `aSiteThatFailsMostCallsGetsBoundedRetries` bounds its cost. It was not run on real processes.

**What it cost.** A site that gives some verdicts, and tells the calls of many accounts `unavailable`, now gets up to three attempts for each of those.
A client that gets no verdict at all, or whose failing calls are all one account's, is still held to the budget. To it, that looks just like the overload that the budget is for.

**An independent attempt to break it** was by reading only, and found no wrong answer: a free retry still waits until the attempt before it can no longer count.
A site that is well also says `unavailable` when a far steward is overloaded, so that steward can now get up to three attempts for each call. That was not measured.
