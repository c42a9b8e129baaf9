# A retry whose report came late was paid for twice

**How it showed.** A job was charged at one site and retried at another 23 hours later, and a cut of two hours held up the second report. The account paid twice, for good.
So it did when a steward's disks stayed full for a retention period, and when the steward's `retention_s` was shorter than the other sites'.

**The cause.** The steward compared an ID's record with the time at which a report *arrived*, and forgot records by its own clock and its own figure alone.

**The fix** (`Clocks`). Every 64th of the retention period, a site sends the others a reading of its ledger's clock. They date both of their lanes by it, as "at least so long after that reading".
No ledger's clock runs fast, so such a date is never too late, and no wall clock has a part in it.
- The steward judges a payment, or an ask, by its lane's date. So a late retry is returned, and an ID that was used again after its period, even in the middle of a cut, is not.
- It forgets a record only when every member's dates are a retention period past it. Callers are not answered from the records that are kept only for this.
- The readings carry each site's `retention_s`, and every site keeps to the longest.

**Full disks would then have been a deadlock.** The steward takes no reports until it has forgotten IDs, and forgets none until it has taken the reports. So it asks for a *preview* of the waiting IDs in the urgent lane,
stores a fresh copy of the few records that match, and forgets the rest (`Previews`).

**What the random games found in the first version.** A grant that two sites took a day late overwrote the ID's record, and a third payment then counted again. So the urgent lane is not dated past an ask that is still open.
An attempt that had waited a day for a gift was charged with that day's date; it now ends as `unavailable`. And a reading that was itself held up made all later dates too early.

**The first version also returned too much.** If an ID's first use was reported only after its second, it was taken for a retry of that. So a date now bounds its payments from above too, while the sender's clock has lost no time,
and the steward keeps the record of an ID's last use beside that of its present one.

**Tests.** `LateDuplicatesTest`, `AdmittedLedgerLimitsTest.aRetryWithinTheRetentionPeriod…` and `TightDisksTest.aRetryAtAnotherSite…` failed before. `ExpiringIdsInAnyOrderTest` retries and reuses IDs across cuts,
outages and full disks, and holds the books to the unit. `AnyViewsTest` now does so too in its games that last for days.
On real processes, `check/spot duplicate_across_a_long_cut` now holds.

**What it cost.**
- **Disk and availability.** While any site is cut off or down, a steward's redemption IDs grow without expiring, from the third hour on by default. If its disks fill, it turns new IDs away until the heal, a fence or more space.
  Any design must keep the own IDs of that time somewhere. Ours keeps the minted ones too, since they share their files.
- A date for each site whenever a leader changes, and five small messages for each pair of sites and direction in each step, which is 22 minutes by default. The rules' version is 6.
- A shorter `retention_s` takes effect only once every site has it.

**A late report's own date.** A record bears the time of its report, so a new use within a period of a late report passed for a retry, and cost nothing. A report that is late by more than about a seventh of the period
now gets a second record with the bounds of its date, and is judged by those (`RequestIds.dateArrival`; `LateDuplicatesTest.anIdCountsAgainThoughBoth…`, which failed before). That doubles the records of such a backlog, and costs a cut of two hours nothing.

**What remains.** Where the dates are in doubt, a new use still counts as a retry. A change of leader in the cut does that (`LateDuplicatesTest.anIdCountsAgainThoughALeaderChanged…`, which is expected to fail), and so can a third use of the ID before the second is reported.
In 600 games without that allowance and with 34 hours between uses, the date's record brought those with a free use from 137 to 34, and none paid twice.

If a steward is lost and fenced only after an ID's period, a duplicate that it never heard of stays paid twice and unlisted, since the census compares only what the holders still remember
(`LateDuplicatesTest.aDuplicateIsListedThough…`, also expected to fail). A cure would have every site keep its IDs while a steward is out of reach, and recount a backlog of any age. It is not built.

**An independent attempt to break it** found two ways in which a full steward never forgot its IDs, and so never recovered. Both are cured.
- Under a period of less than about three minutes, an ask that waits for the backlog is overdue, so a steady stream of them kept the urgent lane from ever being dated. A date now waits only for the asks from before it (`LateDuplicatesTest.soDoesOneThatAlwaysHasAnAskWaiting`).
- In a cut a steward spent its last space on messages that could free none, and at the last level it then took none. It now takes them just when every site that it keeps IDs for is in reach (`TightDisksTest.aStewardThatRunsOutOfSpaceInACut…`).

A cut of two hours costs no disk under the default period, since IDs are kept for three hours beyond it anyway.

After a steward's fence, a retry whose report was late stayed paid twice, since its first payer answered the heir's inquiry only within the period. It now does for three hours more by default (`LateDuplicatesTest.aRetryLateInTheDayOfAFence…`).
A longer cut still hides the duplicate, and `soIsOneWhoseCutLastsForFive` is expected to fail.
