# A forked log displaced the true disks

**How it showed.** An independent tester restored a site of three from a backup, let it stop itself, and put two of its three newest disks back. The third node had meanwhile committed entries of its own in a higher term. It won the election, and then either halted in MicroRaft or led without ever committing. In the simulator, true nodes also applied the fork's entries and replaced their state with its checkpoint, which is lost data.

**The cause.** Raft ranks logs by their last term and index, because committed entries are the same everywhere. That ends when a majority goes back to old copies and runs on, and nothing noticed. The two branches can even use the same terms, so that equal positions hold different entries.

**The fix.** A leader's first entry now names its run, which is partly random. Each replica keeps the last 16 such entries that it has committed, in its checkpoints too (`Lineage`). Two logs have forked if different leaders wrote the last index that both have committed. Answers to a roll call carry the lineage, and it is checked in three places.

- A roll call that shows a fork admits nobody, and the alarm names both groups of nodes.
- A node that has started follows a leader only once that one has answered with a lineage that fits. It waits half a second at most for an answer, since the leader may be in reach only by way of a relay.
- A checkpoint from another branch is never copied.

**The tests.** `ForksTest` plays short and long forks, with the same terms and with higher ones, against two true disks and against one. All of its cases failed before.

**The cost.** The log's files and messages changed, and an answer to a roll call grew by up to about 200 bytes. A restarted node may skip a heartbeat while it waits for its leader's answer. A node on a forked disk is no longer overwritten by its site, so an operator has to empty it, and until then its site does not come back from a loss of power.

## What is left

Two true disks beside one forked disk wait for the operator (`ForksTest.twoTrueDisksOfThreeServeBesideAFork`, which is expected to fail). Letting the majority go on was considered and not built. The nodes see just the same when one true disk has been put back beside two forked ones, and that majority would spend the site's rights again. Another site can sometimes tell the branches apart, but not in a cut.

By reading, a fork goes unnoticed if one branch has had 16 leaders beyond the index at which the other ends. A true node can also append a fork's entries if both branches have the same term where it ends and the leader's answers are all lost for half a second.

**An independent attempt to break it** put two true disks beside a forked one on real processes. After 3 changes of leader on the fork, every node raised the alarm. After 22, none did, in 2 of 2 runs: the forked node won elections and committed nothing, as before the fix. In one run of each kind that disk was then emptied and the nodes confirmed, and the site had all its yeses.
By reading, such a fork's checkpoint would pass for a true one too. That was not tried.
