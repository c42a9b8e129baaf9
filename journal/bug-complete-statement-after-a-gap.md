# A statement after a gap was complete, with wrong balances

**Who found it.** A tester listed it as a lead, and a unit test confirmed it.

**How it showed.** An account bought 10 units and spent two, and the first redemption's event was lost. A statement that began after the gap opened with 9, and said `complete: true`.

**Cause.** `complete` asked only whether a gap overlapped the statement's own time. But its balances are sums of all earlier events, and the adjustment that mends them is dated when it is made. A test even asserted the mistake.

**Fix.** The table `doubts` has, for each account, the time from a gap or a write-off until it was reconciled. A statement that touches such a time is incomplete. Dating the adjustment back into the gap was rejected, since one adjustment can stand for several gaps.

**Cost.** Each gap adds a row for each account. An account that is never idle has incomplete statements until it has been reconciled. Times that release 1.0 has already reconciled are judged as before. Invoices count only a month's own events, and are unchanged.

**Test.** `ArchiveTest.aGapLeavesStatementsIncompleteUpToItsAdjustmentAndTheExportToo`.
