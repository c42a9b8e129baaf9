# A lost site's fast clock hides its gap

**Who found it.** A tester, on real processes.

**How it shows.** A site whose clock was 40 s fast died with an unarchived job, and was fenced within those 40 s. A statement lacked the job, and was called complete. Balances stayed right.

**The cause.** `Coverage.noteFence` begins the gap by the site's clock and ends it by the archiver's, so its length was negative.

**The fix.** None has been tried, and there is no test yet. The gap's end must allow for the site's clock.
