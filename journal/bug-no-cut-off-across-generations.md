# A cut across generations delays `cut_off`

**Who found it.** A tester, on real processes.

**How it shows.** With a retention period of 60 s and overlapping cuts, 4 of 201 retries of too large a request on a busy account got `unavailable`. With the default period none of 216 did.

**Cause, by reading.** It came with the wait for duplicates. The cut-off site's stream stays in the old generation, so `CheckedSpending.of` stands still, and `Book.uncheckedAmong` takes all later spending for possible duplicates.

**Status.** It is open, no fix has been tried, and it has no test.
