# A site waited for the one node with the newest log, whose disk was full

**How it showed.** After a loss of power all nodes were up, and none led until one full disk was given room.

**Cause.** The roll call lets the others vote only for a log as new as the best one heard. Its owner could not save its own vote, and so never asked for theirs.

**Fix.** A node that cannot write stands without its own vote, and needs a majority of the others (`Elections`). Their disks then hold the term, so it may forget it.
It passes its log on as leader and hands over. While any leader is known, a node that is short of disk lets the others stand first.

**Test.** `WaitingForNobodyTest.aSiteRestartsThoughItsNewestLogIsOnADiskWithNoByteFree`.

**Cost.** A failover takes 250 ms longer if all disks are below their reserve.
