# A hold that a library has moved can stay open after its release got a 404

**Who found it.** A tester, on real processes.

**How it shows.** A hold failed over to a site whose disk stalled. Its release at the first site got a 404, and the units stayed reserved until the timeout.

**The cause,** by reading. An undecided hold names no site, and a release ignores the client's record of moved jobs.

**Status.** It is open. No fix was tried, and it has no test.
