# A slow clock let an expiry take a top-up

**Who found it.** A tester, on real processes.

**How it showed.** An account spent its 100 expired units, and then bought 500 at a site whose clock was slow. The expiry left 400.

**Cause.** The top-up was dated before the job, so the replay never saw the empty account. It allowed for wrong clocks only at the two ends of a lot's life.

**Fix.** A debit cannot have had the units that are dated less than the clocks' error before it (`DebitTimes`). If the others were too few, it had expired ones. Captures had that rule for the time of their holds, so now one rule books all spending.
The first plan was to count each credit only after the error. But the lots never hold more than the balance, so that would have emptied every lot that was bought while the clocks differed.

**Cost.** While clocks differ, an expiry can take too little from an account that tops up just before a job.

**Test.** `ExpiryAndAlertsTest.aTopUpThatASlowClockDatesBeforeALateJobIsNotTaken` and the two after it failed before. On real processes, with a clock 2 s slow, 500 are now left.
