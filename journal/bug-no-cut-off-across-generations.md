# A cut across generations delayed `cut_off`

**Who found it.** A tester, on real processes.

**How it showed.** With a retention period of 60 s and overlapping cuts, 4 of 201 retries of too large a request on a busy account got `unavailable`. With the default period none of 216 did, though any cut of hours would meet it.

**The cause.** It came with [the wait for duplicates](bug-cut-off-behind-a-duplicate.md#it-came-back). A busy account's latest total is never compared, so a steward keeps an older one that has been. That one advances only when *every* member's stream has reached its generation.
A cut-off site's stream stays in the old generation. So all spending since then counted as possible duplicates, and a request within that sum waited.

**The fix,** from version 12. While some stream is in an earlier generation, `CheckedSpending` also keeps two totals that follow the payer's stream alone, each with its position. A `cut_off` goes by the latest that is checked among the sites now in reach.

**What we rejected.** A total could be marked as checked among the sites in reach when it is written. But a heal then brings in a stream that it was never checked against. So the position is kept, and judged at each refusal.

**The cost.** Four more numbers for each busy account and payer, while a stream is a generation behind.

**The test** is `ReturnedUnitsTest.norDoesItIfTheAccountIsSoBusyThatItsLatestChargeIsNeverCompared`, which fails without the fix. Its first three forms failed with the fix too, for right reasons: a refusal of an own ID needs the index anyway, and a site reports nothing until it is asked, so the steward had no older total to keep.
The tester's script was not run again.
