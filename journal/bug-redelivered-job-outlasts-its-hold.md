# The example scheduler ran a redelivered job unpaid

**Who found it.** A tester, on real processes.

**How it showed.** The scheduler was killed, and its job was delivered again over 300 s later. The hold timed out during the job, another job took the units, and the first was never charged.

**The cause.** A repeated hold is a replay, and keeps its first timeout. The example took `open` to mean that the whole time was still ahead.

**The fix.** It extends a hold that is replayed. The caller's guide had the same gap, and now names the case. That costs one more call for a redelivered job.

**The test** is `test_the_hold_of_a_redelivered_job_outlasts_the_job`, which failed before. It runs the example against real processes, in place of the tester's script of six minutes.
