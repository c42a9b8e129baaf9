# A stopped example scheduler left a finished job unpaid

**Who found it.** A tester, on real processes.

**How it showed.** The hold's site was paused for 8 s as a job ended, and SIGTERM came meanwhile. The scheduler died with `KeyboardInterrupt`. Nothing was redeemed, and 60 units stayed reserved.

**Cause.** A signal became an exception, which was caught only around the wait for the job. Nor did the scheduler redeem at another site, as the caller's guide advises.

**Fix.** Once the hold is open, a signal is only noted, so no line can be interrupted. A wider `except` would have left gaps between the calls. A supervisor kills a process that lingers, so after each undecided capture the scheduler also redeems the cost at any site. It then goes on with the capture: stopping at the other site's yes would leave the hold open, and [a later delivery would run for free](bug-scheduler-reruns-after-a-failover.md). A job that dies of the same supervisor's signal is charged too.

**Cost.** A stopped scheduler stays until its site answers or it is killed. The account can pay twice until the duplicate is returned. If the scheduler is killed before any site has its charge, the job is unpaid, and if before its capture, a delivery within the hold's timeout runs again.

**Test.** `test_a_scheduler_that_is_stopped_in_an_outage_charges_elsewhere_and_stays_to_capture`. The tester's script now finds 3 units redeemed and none reserved.
