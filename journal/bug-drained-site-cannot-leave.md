# A drained site could not leave while the cluster got new accounts

**Who found it.** A tester's recorded check, on real processes.

**How it showed.** Other sites opened and read about 20 new accounts a second. A site that had finished retiring fell back from `closed` to `returning_rights` in 100 samples of 100, and `retire --remove` failed until the callers stopped.

**The cause.** A retiring site walks its holdings once, to hand their rights back. Reading a new account's balance adds an empty row at every site. That reopened the walk, and each visit made the site wait for a round trip on every lane again.

**The fix.** From version 12, the walk ends for good when it reaches the last row. Rights that come later were already handed back in the entry that brings them, whichever row they are in.

**What it costs.** Nothing that we know of.

**Test.** `DrainedSiteTest` fails without the fix.
