# Voting after a restart

**Problem.** A node may come back with an old or empty disk, and is not told so. It may have voted, or acknowledged entries, and forgotten. Raft assumes that never happens.
The rule must be safe with any minority of such disks, and must let a site recover by itself after every node has restarted.

**The rule** (`Admission`). Every started node is unproven: it follows the log, but neither its votes nor its acknowledgements count. It is proven when either
1. it applies a `Rejoin` entry that names this run, committed by a majority without it; or
2. every member answers its roll call, twice running with no restart between, and its log reaches the best one heard. Meanwhile it counts, has spent its vote in the
   highest term heard, and votes only for logs that reach that floor.

**What was not enough.**

| Simpler rule | What goes wrong | Shown by |
|---|---|---|
| None | Two leaders in a term; lost entries | Spin, and 23 of 300 random runs |
| Withhold votes only | The node helps a deposed leader to commit | Spin and a scripted test; 0 of 300 random runs |
| No floor on terms | It votes twice in a term | Spin |
| No floor on logs | It elects a node that lacks committed entries | Spin, and 21 of 300 random runs |
| One round of roll call, our first design | An entry commits between two answers, on the caller's forgotten acknowledgement, and the leader then loses its disk too | Found by argument, then a scripted test of 5 nodes; 0 of 300 random runs |

**Model.** `testing/models/rejoin.pml` has no error in any of these. The first runs in `mvn verify`; the others were run once, with hash compaction.

| Nodes | Terms | Nodes that may lose data, one at a time | States |
|---|---|---|---|
| 3 | 2 | 1 | 621,368 |
| 3 | 2 | 3 | 20,149,793 |
| 3 | 3 | 1 | 11,328,882 |
| 4 | 2 | 1 | 11,201,406 |

It leaves out changes of members, overlapping roll calls and messages in flight. Two disks lost at once need 5 nodes, which was too large to search, so the second round
rests on its argument and its test.

**Random faults.** 20,000 seeds of `RandomFaultsTest` (1 to 20 nodes, 80 steps each, changes of members included) broke no promise and all recovered. `mvn verify` runs 300.

**Bad disks.** An independent review found six faults where no random test went. Two storms now go there, with crashes between two calls to the disk, disks that refuse
even a name, rot under a running node, and disks lost while members change: `DiskStorm` on the log alone, and `DiskStormTest` on whole nodes whose file is edited.
Once the six were cured, 4,000 and 3,000 seeds found nothing more.

| Planted by hand | Seeds that failed, of those in `mvn verify` |
|---|---|
| Retired nodes are not founders | 5 of 60, whole nodes |
| A copy is not verified | 1 of 60, whole nodes |
| A restore needs room | 7 of 60, whole nodes |
| Sealing a checkpoint needs room | 1 of 100, log |
| No voting rule | 9 of 60, and 3 of 100 |
| A damaged source does not reload | None in a first version, since a retry stops it anyway. Only `BadDisksTest` covers that |

**Founding.** A site is founded by a roll call in which every log is blank. The roll was first the nodes that were wanted, so one edit that added
three nodes and retired the old three let the newcomers found the site again: 200 units were redeemed of 100. Always awaiting retired nodes would cure that,
but they may be gone for good. So they are awaited only when most of the members that the best log names are blank. Blank nodes must also agree on the
list, or a majority of each list could elect a leader (`FoundingTest`, `MembershipTest`).

**Limits.**
- Retired nodes must be stopped, and come back only on empty disks. A majority of some earlier list of members, all rolled back and all wanted again, would look like the site.
- A node with a full disk answers the roll call. If it alone has the best log and cannot even save a vote, it [stands without its own](bug-newest-log-on-a-full-disk.md).
- When too few nodes were proven to commit, the site first waited for *all* its members, and an operator could vouch for disks with a flag.
  [Both have been replaced](absent-nodes.md), and the model has grown since the figures above.
- An old disk may name only yesterday's members, so the roll also covers those that the node is told are wanted. Without that, three founders of a site of 20 could found it again.
  If the cluster file is as old as the disk, [only a peer can tell](stale-cluster-files.md).
- If a majority know that their disks are damaged, the site stays down and says why.
