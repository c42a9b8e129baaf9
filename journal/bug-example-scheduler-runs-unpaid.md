# The example scheduler let work run unpaid

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** Three jobs each worked for 8 s. One with a limit of 2 s was charged 2, while its worker ran on. One whose scheduler got SIGTERM ran on and was charged nothing. One was delivered twice, and the copy that failed released the hold of the copy that ran.

**The cause.** The example killed only its direct child, handled no signal, and started a job whenever its hold was open.

**The fix.** A job runs in a session of its own, which is killed however the job ends. SIGTERM, SIGHUP and Ctrl-C end the job and charge for its time. A second delivery finds the job locked, and does not start.
The hold's `replayed` flag cannot serve as that lock, since the library's own retry sets it too. The lock covers one machine, and a scheduler that is killed outright needs its supervisor to end the job, as the example says.

**What it costs.** The example needs a POSIX system, and a job can leave no daemon behind.

**Tests.** The three tests of `ExampleSchedulerIT` fail without the fix.
