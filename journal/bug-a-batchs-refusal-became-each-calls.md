# Bug: a call that a library merged got another verdict than alone

Status: fixed.

**Found by** a tester, with real nodes of `ac67605f` and the released libraries.

**How it showed.** There were four ways.

- At a node with no `POST /v1/batch`, Python told 987 of 1,000 valid calls `invalid`, and some of those had been charged. The example webhook then answered 422 to paid purchases, which ends their deliveries.
- One thread's `units=NaN` made other threads' calls `invalid`, and a `Decimal` raised in whichever thread sent the group.
- TypeScript charged `redeem(4711, …)` alone, and called it `invalid` when it was merged.
- Python's `batch()` used a generator up in checking it, sent nothing and returned `[]`, of which `all()` is true.

**Cause.** Python fell back to single calls on the code `no_such_path`. A node puts that in `type`, and its `code` is `invalid`. The test's stand-in sent a code that no node sends, so the test passed. Behind that lay one mistake in both libraries: what a node says of a whole request was taken for each call's verdict, and any value at all was let into a shared request.

**Fix.** There are three rules, the same in both libraries.

1. Only a plain call is merged: short ASCII texts, finite numbers and valid dates. Any other goes alone, and so gets just what it would get alone.
2. If a batch gets a status from 400 to 499, from a node or a proxy, its calls go alone. Only 401, 408 and 429 are shared, since they would meet each call too.
3. `invalid` or `too_large` after an attempt that may have counted is `unavailable`, as it already was in Java.

The webhook no longer gives a payment up for `invalid`, which is also what a wrong URL gets. Its listening queue of five dropped 6 of 600 deliveries in the rerun, and is now longer.

**What lost.** Turning a numeric account into text would have kept such calls merged. It is one special case for each odd type, whereas rule 1 needs no list of mistakes.

**Cost.** A JavaScript program that passes numbers as accounts sends a request for each call. A call that really is invalid is told `unavailable` once if its first node was dead.

**Tests.** `clients/merged-scenes.txt` is played by both libraries at a real node of every release since 1.0, which `OtherClientsIT` starts. `clients/scenes.txt` has rule 3 for all three libraries. See also `test_merging.py` and `test_examples.py`.
