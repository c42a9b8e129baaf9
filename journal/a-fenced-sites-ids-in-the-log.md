# A fenced site's IDs go into the log

**The problem.** The contract lets any minority of a site's disks be lost. But a fenced site's own IDs lay only in the duplicate index, where three nodes hold each slice, and nobody can send them again. [The bug](bug-three-disks-took-a-fenced-sites-ids.md) had been listed as a limit.

## The options

Only the last two were built. The others were rejected by reading, and their figures are computed.

| Option | Why not, or why |
|---|---|
| Make a majority of the nodes replicas after a fence | Every page passes through the leader once for each of 31 nodes. In a divided site most nodes do not run the part at all |
| Seal the index's files in the vault | An undivided site has no vault, and the files differ from node to node, so a seal would need a checkpoint of its own kind |
| Refuse own IDs while some are missing | Other sites charge own IDs without asking, so it would not even be safe |
| Replace a dead replica | It covers disks that fail one after another, also before the fence, but not a team or a slice that is lost at once. **Kept** (`ReplicaChoice.evenOut`) |
| Write the records into the log | The log, its checkpoints and the vault already outlive any minority, in both kinds of cluster. The ledger already had a list that recovery reads, for charges that it had replayed. **Kept** |

## How it works

From version 14, the leader of a site of over six nodes compares what its replicas have saved of the fenced payers with what the ledger has *inherited*. It reads what is lacking from one replica, 512 records at a time, and logs each page as a `Legacy` (`Inheritance`).
The last page of a scan carries the coverage that the replica had promised, and every page must show that the replica still has that. A node that serves a recovery or a new replica adds the inherited coverage to its own. So neither of those had to change.

Three replicas outlive any minority of six, so smaller sites do nothing. A site that grows later begins then.

## What it costs

- Each record takes about 50 bytes on every node that runs the part, for up to two retention periods, and crosses the log once.
- A part logs at most 10,000 records a second. At the customer's peak with only own IDs, a reader's part has about 200 million of one site, so that is six hours and 10 GB. None of this was measured at that size.
- The copying waits, with an alarm, while less than a quarter of the leader's disk is free.
- A new leader begins the unfinished slice again, and the pages before that stay as litter until they expire.
- A replica that is refilled after a fence may read those records twice, from a neighbour's index and from its list.
- In a site or team of 9 to 11, a node that is away for 10 s now makes another fetch a slice.

## What is left

From a site's loss until its fence, and until the copy has ended, its IDs rest on three nodes at each reader, which are replaced as they die. Logging them in every cut would cost every cut the same, for a loss that has not happened.
No Spin model has the inherited list. The stories are in `FencedIdsTest` and `LastCopiesTest`.
