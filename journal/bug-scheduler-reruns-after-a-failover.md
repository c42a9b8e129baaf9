# The example scheduler ran a job again for free after a failover

**Who found it.** A tester, on real processes.

**How it showed.** A job's hold and capture went to a second site while the first was paused. Its next delivery got a new hold at the first site, and ran. The ID counted once, so two runs cost one.

**Cause.** The scheduler takes an open hold for a job that has not run, which only the hold's own site can tell.

**Fix.** It calls one site only. A lookup before each job would stop all jobs in any cut.

**Cost.** The example starts no job while its own site is down.

**Test.** `test_the_scheduler_starts_no_job_at_a_site_that_a_later_delivery_would_not_ask`. Against the scheduler from before the fix it fails, since the job runs and is charged at another site. The tester's script can no longer set its scene: the first delivery waited for the paused site until the script gave up after 60 s.
