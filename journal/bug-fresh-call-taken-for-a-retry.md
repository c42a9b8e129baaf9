# A fresh call was taken for a retry, and waited behind the backlog

**How it showed.** `RecoveryTest.afterAnOutageWhoseCallersHaveSavedUpTheirRetries` allows a fresh call 200 ms. Changes that had nothing to do with it made it fail, with 203, 215 or 382 ms, and others made it pass again.
In the two runs that we traced, one or two calls of 50,000 stood out, and waited as long as the retries did.

**Cause.** The client library knows a retry by a hash of its ID (`Unresolved`), and sends it after the fresh calls. The hash had 32 bits, and an outage fills the table with up to 262,144 of them.
So up to one fresh call in 16,000 passed for a retry.

**Fix.** The hash has 64 bits. The test's limit, timing and seed are unchanged.

**Test.** `UnresolvedTest.takesNoFreshCallForARetry` fails without the fix.

**Cost.** While calls are failing, a client's table takes 2 MiB instead of 1, and each call's account and ID are hashed anew. Nobody else has tried to break this fix.
