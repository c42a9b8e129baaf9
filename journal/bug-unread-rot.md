# Damage that nobody read lay unseen

**Cause.** A page was checked only when a lookup, a merge or a copy read it. Purchases' IDs lie for 30 days, names for ever, and an idle node's image until its next start.
So a majority of the disks could rot one after another, each unnoticed. It was found by reading.

**Fix.** `Patrol` reads all of the store's files at about 4 MiB a second, rests six hours, and starts again. Damage stops the node as when a lookup meets it, and at its next start it copies what it needs from a peer.
The image and the log are read only at a start, so they are superseded instead: a node that has applied anything saves a checkpoint at least every twelve hours.

**Test.** `DamageTest.damageThatNobodyReadsIsFoundWithinADay` fails without the patrol. The twelve-hourly checkpoint has no test, and nothing was run on real processes.

**Cost.** Up to 4 MiB a second of reads. A node now stops for damage that might have expired unread. A file that is still in the page cache is checked there, and not on the disk. No format changes.
