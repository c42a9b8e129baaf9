# A node that had made room for a copy counted as a damaged disk

**How it showed.** One node of three deleted its outdated checkpoint to have room for a current one. Another's disk then proved damaged, and the site stayed down for good.

**Cause.** A log without its checkpoint looks like damage, and a roll call refuses when a majority is damaged.

**Fix.** The node leaves a file that says that it deleted the checkpoint itself, until it has another. It then answers as an empty disk, across restarts too.
That loses nothing, since a majority without it had committed a later entry than any it held. It is unproven like any node that forgets in `testing/models/rejoin.pml`, so the model is unchanged.

**Rejected.** Raising no objection whenever a proven node answers. That node may lag, and a site whose majority really is damaged would then lose entries without a word.

**Test.** `TightDisksTest.aNodeThatMadeRoomForACopyIsNotCountedAsADamagedDisk`.

**Cost.** One empty file.
