# A recount that came a day late returned a duplicate a second time

**Superseded** by [generations](generations.md) and [the duplicate index](duplicate-index.md).

**How it showed.** Seeds 1538, 2689 and 4895 of `CensusInAnyOrderTest` wrote off a few units too many, which `credit` would have given away.

**Cause.** An heir adds a payment by its date, however late it comes. But it judged by the present time whether it knew a recounted payment already, and whether the other one was void.
So a recount that was held up for a retention period found the first payment, and not the record of its return.

**Fix.** A recounted payment is judged by its date throughout (`Payments`). Judging every payment's void records so failed seed 302 of `ExpiringIdsInAnyOrderTest`, so others are judged as before.

**Test.** `CensusInAnyOrderTest.aLateRecountReturnsNoDuplicateASecondTime` plays those seeds, which fail without the fix.

**Cost.** None in speed or formats. It was not run on real processes.

**An independent attempt to break it** ran 6,000 games of `CensusInAnyOrderTest` after the other changes to fences, and all kept the books exact.
