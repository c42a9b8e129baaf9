# Starting a site without some of its nodes

**Decision.** A roll call waits only for the answers that safety needs, so an even site can spare one node. An operator can declare
further nodes lost (`escrow declare-lost`), and each then counts as an empty disk. The flag `--trust-disk` is gone.

**Problem.** The [roll call](voting-after-restart.md) waited for every member. In a simulated site, 59 of 60 nodes came back from a power cut and
committed nothing in 60 s. So did 20 of 20, because a 21st was listed and had never been started. The only way out was `--trust-disk`, which made a
node vote at once. With 11 of 20 nodes started that way, two of them on blank disks, committed entries were lost, although two bad disks of 20 are within the contract.

**How many answers are needed** (`Attendance`). A committed entry is on a majority. The roll call finds it if one of that majority answers with an intact disk.
So the absent nodes and the bad disks must together be short of a majority.

| Nodes | Majority | Bad disks allowed | Absent nodes allowed |
|---|---|---|---|
| 3 | 2 | 1 | 0 |
| 20 | 11 | 9 | 1 |
| 60 | 31 | 29 | 1 |

A node that has not restarted is known to be intact, which lowers the number of disks that can be bad. A node that is declared lost is one of the bad disks, and so is not absent as well.
While the members change, the sum must hold for the lists before and after; if those differ by more than one node, nobody is spared.

**Leaving a node out needed two more rules.** An absent node may be running, and may hold promises that a restarted node has forgotten.

| What goes wrong | Rule | Cost |
|---|---|---|
| A paused leader holds an acknowledgement from a node that then lost its disk, and commits with it later | The nodes that answer first move to a new term and sync it, so they refuse that leader | One sync, in an outage only |
| A candidate holds a vote from a node that then lost its disk, and wins with it later | A candidate with a majority asks its voters again, and only the second answers count (`Recount`) | One round trip within the site and no sync, in each election among four or more nodes |

**Options that were not taken.**

| Option | Why not |
|---|---|
| Keep `--trust-disk`, and refuse it on a blank disk | An old disk looks like a current one, so it would still lose entries. It also needs a restart, and can be left in a script |
| Start a blank stand-in for the lost node | It works, and still does, but needs a machine with that node's address and certificate during an outage |
| Put the declaration in the log | There is no leader when it is needed |
| Save the declaration on disk | It would use up part of the allowed minority in later outages, when nobody remembers it |

**A wrong guess.** A declaration first stayed with the nodes that were told. In `AbsentNodesTest` the only node with the last entries started after the
command, and kept waiting, so nobody could be elected. Answers to a roll call now carry the declarations of a node that is still waiting.

**Evidence.** `testing/models/rejoin.pml` lets a roll call do without nodes that keep running. It also asserts that each decision still has its majority when it is made.

| Nodes | Terms | Variant | Result | States |
|---|---|---|---|---|
| 3 | 2 | One may be declared lost | Holds | 3,525,375 |
| 4 | 1 | One spared, one may be declared lost | Holds | 4,464,953 |
| 4 | 2 | The same, elections only | Holds | 2,150,124 |
| 3 | 2 | An odd site spares one | Fails | 39,798 |
| 3 | 2 | Lost nodes do not count as bad disks | Fails | 35,307 |
| 4 | 1 | No new term | Fails | 31,408 |
| 4 | 2 | No recount, elections only | Fails | 475,172 |

Four nodes with two terms and entries were too many to search: a run was stopped after three minutes and 2.7 GB. The model has no changes of members, and does not use the
knowledge that a node has not restarted. `AbsenceStorm` has both: it restarts most of a site around paused nodes, and declares nodes lost whether they are dead or not.
Seeds 0 to 1,999 broke no promise, and each ended with a site that started without its lost nodes. `mvn verify` runs 100.

| Planted by hand | Failures in `AbsentNodesTest` (19 cases) | Found by 100 storms |
|---|---|---|
| No new term | 1, with a lost entry | No |
| No recount | 1 | No |
| One more node is spared | 8 | Yes |
| One more node may be declared lost | 2 | No |
