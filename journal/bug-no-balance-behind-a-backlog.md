# Bug: no balance behind a backlog of IDs

Status: fixed.

**Found by** a run of `workloads/peak-cut.json` at release 1.0. From 11 to 20 s after the heal, all seven reads of the hot account's balance were `unavailable`. The contract promises its totals, with `complete: false`.

**Cause.** A balance waited for the duplicate index for one second after the last reply to its poll, and only then gave its totals. Every attempt of the workloads ends after one second, and so does the library's first attempt at a read.
So those callers could never get the totals, on machines of any speed. Every test of the totals had allowed two seconds.

We had suspected that the backlog kept the steward or its links busy. It does not need to: the test fails on machines whose work takes no time.

**Fix.** When a balance has 80 ms left, the steward's leader gives it the totals that its ledger has then (`PendingReplies.settleDueBalances`). They come from committed state, by the same code as before.
The ledger's own answer follows later, and is dropped. No rule or message has changed, so this works under either protocol version.

A shorter wait in the ledger was the other choice. But the ledger does not know a caller's deadline, and a wait that suits the farthest site would make a near one's balances incomplete for no reason.

**Cost.** A balance that the library's second attempt would have got complete may now end at the first, with `unchecked` units. A leader walks its parked calls twice in a tick, where it did so once.

**Elsewhere.** A lookup waits for the index for the same second, but then says `unavailable` anyway.

**Test.** `BalanceBehindABacklogTest.everySiteGetsTheTotalsWithinItsTimeoutAndLaterTheCompleteBalance`.
