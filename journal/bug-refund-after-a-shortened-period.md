# After the period was shortened to minutes, a fence listed duplicates and did not return them

**Superseded** by [generations](generations.md).

**How it showed.** An independent tester killed a steward on real processes, shortened `retention_s` from a day to 90 s, charged one own ID at two survivors, and fenced the steward.
The second charge went into the write-off, and not back to the account, which breaks P9.

**The cause.** The lost steward's period stays in force until its fence. [A record from before a shortening](bug-period-shortened-in-a-cut.md) is blurred by two of the old steps, which is 45 minutes for a day, since its report may have waited so long.
`Refunds` could then not be sure that both charges lay within the new period. Two kinds of record were blurred without need: the heir's own, which waited in no lane, and those that the census made in the very second of the shortening.

**The fix** changes only how exactly those are dated, and no rule for refunds. A site's own record is judged by the present step (`Clocks.madeAt`), and one that is made in that second gets a note of its date (`RequestIds.rememberAnywhere`).

**The test** is `WithheldChargesTest.soItDoesThoughThePeriodIsShortenedToMinutes`, whose three cases failed before. `butNothingReturnsForChargesThatLieOverThatPeriodApart` guards the other side.

**The cost** is a second record for each ID that is reported in that one second.
