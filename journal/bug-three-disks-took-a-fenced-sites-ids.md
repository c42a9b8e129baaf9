# Three lost disks took a fenced site's IDs

**Who found it.** Five of 1,046 divided seeds, after which it was listed as a limit. A tester then showed on real processes that it was worse: three nodes of 13 lost their disks half a minute apart, and a third of 300 retries were charged again.

**The cause.** A slice's replicas were the first three of its owners that were present. A team has only three owners for most slices, so a dead one was never replaced. And nothing but those three had the records.

**The fix.** A slice that has fewer than three replicas borrows a node that is none, or else one of a slice that has two more. And after a fence the records [go into the log](a-fenced-sites-ids-in-the-log.md), which says what that costs and what is left.

**A wrong guess.** We first meant to divide the slices anew among the nodes that are present. With eight left that is one slice, so three nodes would have fetched and held the whole index. And a node that alone can report its ranges never takes up others, so three stand-ins would have stayed as they were.

**Tests.** The three of `FencedIdsTest`, and `LastCopiesTest.afterAFenceEveryOwnerOfASliceMayLoseItsDiskAtOnce`. Each failed before the fix. The stories of `LastCopiesTest` that need every copy to be gone now lose the disks before the fence.

**Found in reading the fix.** A site whose disks were crowded would have raised the new alarm for ever over a site that was fenced long ago. It now leaves out payers whose IDs have expired (`LastCopiesTest.theLogTakesNoneOfThoseIds…`).
