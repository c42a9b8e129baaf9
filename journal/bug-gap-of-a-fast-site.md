# A lost site's fast clock hides its gap

**Who found it.** A tester, on real processes.

**How it shows.** A site whose clock was 40 s fast died with an unarchived job, and was fenced within those 40 s. A statement lacked the job, and was called complete. Balances stayed right.

**The cause.** `Coverage.noteFence` begins the gap by the site's clock and ends it by the archiver's, so its length was negative.

**The fix.** The gap ends two hours after the archiver learns of the loss, since its clock and the site's may each be an hour off. The same goes for [a rewound feed](bug-rewound-feed-ends-the-archive.md).

**Rejected.** The archiver could measure each site's error as it reads, which would have passed the tester's script. But the lost events are from after the last read, when the site may have had another leader, with another clock.

**Cost.** No statement that touches the two hours after a fence is ever complete. A fence in a month's last two hours leaves the next month's invoices drafts too. A drained site leaves no gap.

**Test.** `ArchiveTest.noStatementIsCompleteForATimeAtWhichALostSitesFastClockMayHaveDatedAJob`.
