# After a fast clock, each small top-up raised another alert

**Who found it.** A tester, on real processes.

**How it showed.** A site that was a minute fast took an account to 10, against a threshold of 500. Three purchases of one unit gave three more alerts.

**Cause.** An alert noted the time up to which it had told of events, but no later than the archiver's clock. The top-ups sorted before the debit, so the old balance looked like a recovery.

**Fix.** An alert notes the archive's position, and every event up to that comes before any rise. Events in memory have no positions, so a rise that is dated among told events is judged from the files. Merely lifting the cap on the time would have missed every brief recovery for as long as the clock was ahead.

**Test.** `ExpiryAndAlertsTest.nothingThatAFastClockDatesAfterATopUpMakesItARecovery`.
