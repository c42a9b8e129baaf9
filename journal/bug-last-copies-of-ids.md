# Nodes that left took a lost site's request IDs with them

**Who found it.** Two testers of release 1.0, independently, on real processes.

**How it showed.** A site that had charged 300,000 to 500,000 own IDs was fenced. The other sites then replaced or retired nodes, as the manual allows. Up to 380 of 600 acknowledged jobs were charged again on a retry, with complete balances and no alarm.
With 2,000 IDs nothing was lost, which is why no test had seen it: a tiny index wins the race.

**Cause.** The duplicate index was treated as a cache, which a payer can always fill again. For a payer that is lost it is the only copy, and three things ignored that.

1. A change of members waited only for the log, so the old replicas left seconds after the new ones had come.
2. A node on an empty disk was ready once it had the log, so an operator who emptied one disk after another could outrun the index. Until the lost site was fenced, nothing copied its records at all.
3. `Recovery` took "I have read every present node" for "I have every record".

**Fix.** All of it applies from protocol version 12.

| Part | What it does |
|---|---|
| `Comparisons.stored` | The site's log remembers how far its replicas have had each stream on a disk, for each hash range. The leader logs that at most once a second, and only when it has moved |
| `Filling` | A replica that is new or behind reads the records of cut-off and fenced payers from its site's other nodes. The mark that it has finished is on its disk, so a restart does not pass for the end |
| `Safekeeping` | Once every newcomer has joined, the index is divided among the nodes that stay. A retired node is removed only when each of those replicas is level with it, on disk. A silent one is removed unless the rest lack something that the log says was stored and that no payer can send |
| `Readiness.COPYING_IDS` | A node that starts is not ready until it is filled |
| `Recovery` | It is finished only with all that each member's log says was stored. Otherwise it raises an alarm, and reads every node again every 5 s, until a disk is back or the IDs have expired |
| `Coverage` | A source states its positions for each range. Before, one that lacked any of the asker's ranges stated none, so after a shrink every replica read every source in full, and refusals stopped for 74 s |

**What would not have been enough.** Waiting for `Recovery` before a removal cures both testers' scenes. But it does nothing while the lost site is not yet fenced, or when disks are emptied under their own names.
Cursors alone cannot say that a replica is level either, since a stand-in reader's records lie beyond its cursor. So a replica reads every neighbour once.

**Wrong turns.** The first tests of the testers' own scene passed on release 1.0 too. They slowed the retired nodes' disks, and the copy still won the race. They now hold back the index's pages for 8 s.
The mark of a filled replica first waited for the index's next commit, which made a change of members too slow for `VouchingTest`. It is now committed at once.

**Cost.** Nothing changes on a redemption's path. A site that stores other sites' IDs logs one small report a second for each slot.
A removal, and the readiness of an emptied node, now wait for the index to be copied. With a day of IDs at the peak that is half an hour or more, by computation. Such a node answers calls meanwhile, but a balancer sends it none.

**What remains.** If every disk that had a lost site's ID is gone, a retry of that ID is still charged: a site that has the rights says yes without asking the index. The loss is now reported, and no refusal rests on it.
`LastCopiesTest.aRetryIsNotChargedAgainThoughEveryCopyOfItsIdIsGone` shows that, and is expected to fail. No site can tell such a retry from a new ID, so `unavailable` would have to go to every own ID of those ranges, at every site, for a retention period. That needs a new message, would not reach a site in a cut, and is not built.
The log's figure trails the disks by about a second, so a loss of only that last second's records raises no alarm.

**Tests.** `LastCopiesTest` replaces, retires and empties nodes, both before and after the fence, and destroys all three copies of a slice. Ten of its eleven cases fail on release 1.0, and the other shows that a dead node holds nothing up.
`IndexReplicasTest.aRebuildThatOutrunsItsDiskLosesNoBatch`, which a commit about another test had deleted without a reason, is back unchanged and passes.
