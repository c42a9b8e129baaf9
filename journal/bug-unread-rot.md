# Damage that nobody read lay unseen

**Cause.** A page was checked only when a lookup, a merge or a copy read it. Purchases' IDs lie for 30 days, names for ever, and an idle node's image until its next start.
So a majority of the disks could rot one after another, each unnoticed. It was found by reading.

**Fix.** `Patrol` reads all of the store's files at about 4 MiB a second, rests six hours, and starts again. Damage stops the node once its site can spare it, and at its next start it copies what it needs from a peer.
The image and the log are read only at a start, so they are superseded instead: a node that has applied anything saves a checkpoint at least every twelve hours.

**Test.** `DamageTest.damageThatNobodyReadsIsFoundWithinADay` fails without the patrol. `StorageTest.aQuietNodeSavesACheckpointAfterTwelveHours` tests the rest. Nothing was run on real processes.

**Cost.** Up to 4 MiB a second of reads. A node now stops for damage that might have expired unread. A file that is still in the page cache is checked there, and not on the disk. No format changes.

**An independent attempt to break it** found that the patrol could stop a serving site: it stopped a node while another of three was down, two damaged nodes at once, and a site's only node.
The node now logs the damage and asks its leader for leave each second. The leader grants that only if it has a majority of healthy nodes that have not asked the same (`Followers.grantLeave`). The log gains two messages.
Every case of `UnreadDamageTest` fails without that. Until it has leave, a node stays damaged, and a lookup that meets the damage still stops it at once. It was not run on real processes.

**An attempt at that last case.** We let a lookup that meets damage never end, in place of stopping the node. A leader whose lookups are slow hands over, and `aNeededNodeServesOtherCallsThoughARetryHasReadTheDamage` passed.
But `aDamagedNodeServesOnUntilTheNodeThatWasDownIsBack` failed, presumably since such a node must still stop once it can be spared. By reading, a site's only node would hang while it said that it was ready, and a merge of the file would stop a needed node all the same.
A cure needs lookups and merges that can fail for one key. We left the attempt out.
