# A new site's slow clock changed a month that was invoiced

**Who found it.** A tester, on real processes.

**How it showed.** A site joined just after a month's end, with a clock that was five minutes slow. Its first job was dated in the old month. A complete statement went from 890 to 390, and the next month's invoice lacked the job, so it was never billed.

**The cause.** The archive takes a period for complete once it has read every member beyond it, and so assumes that a later site has no earlier events. A feed's time never goes back, but a new feed began at its own wall clock.

**The fix.** From version 12, each member sends a new site its feed's time in the entry that takes up the join, and so ahead of any rights. A joining site's feed that has no event yet moves up to that time, and then waits for its clock as after any setback.
The archiver could have moved such events instead. But two archives would then differ, and other readers of the feed would keep the bug.

**A mistake on the way.** The first draft made the tests of joins run for ever. A site at which no purchase was to expire answered any such message by telling every site its own time, and they did the same.
By reading, version 11 can fall into that loop too, if a message arrives just as its last expiry becomes two hours old. A site now answers only a message that tells it of an expiry.

**What it costs.** One message from each member. If a member's clock is fast, the new site's first events are dated by that clock.

**Test.** `NewSitesClockTest` fails without the fix.
