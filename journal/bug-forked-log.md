# A forked log displaced the true disks

**How it showed.** An independent tester restored a site of three from a backup, let it stop itself, and put two of its three newest disks back. The third node had meanwhile committed entries of its own in a higher term. It won the election, and then either halted in MicroRaft or led without ever committing. In the simulator, true nodes also applied the fork's entries and replaced their state with its checkpoint, which is lost data.

**The cause.** Raft ranks logs by their last term and index, because committed entries are the same everywhere. That ends when a majority goes back to old copies and runs on, and nothing noticed. The two branches can even use the same terms, so that equal positions hold different entries.

**The fix.** A leader's first entry now names its run, which is partly random. Each replica keeps all such entries that it has committed, in its checkpoints too (`Lineage`). Two logs have forked if different leaders wrote the last index that both have committed. Answers to a roll call carry an excerpt of the lineage, and it is checked in three places.

- A roll call that shows a fork admits nobody, and the alarm names both groups of nodes.
- A node that has started follows a leader only once that one has answered with a lineage that fits. After half a second one of that leader's followers may answer instead, since the leader may be in reach only by way of a relay.
- A checkpoint from another branch is never copied.

**The tests.** `ForksTest` plays short and long forks, with the same terms and with higher ones, against two true disks and against one. All of its cases failed before.

**The cost.** The log's files and messages changed, and an answer to a roll call grew by up to about 200 bytes. A restarted node may skip a heartbeat while it waits for its leader's answer. A node on a forked disk is no longer overwritten by its site, so an operator has to empty it, and until then its site does not come back from a loss of power.

## What is left

Two true disks beside one forked disk wait for the operator (`ForksTest.twoTrueDisksOfThreeServeBesideAFork`, which is expected to fail). Letting the majority go on was considered and not built. The nodes see just the same when one true disk has been put back beside two forked ones, and that majority would spend the site's rights again. Another site can sometimes tell the branches apart, but not in a cut.
That holds for any design that does not trust clocks. Both branches begin with a start from the same disks, and differ only in which of them ran first, which no disk records.
Nor is either safe to drop: each may hold answers that callers were given, and only the operator can compare those with other records. So the site waits, and says which disks differ.

**An independent reading** found that this does not hold for every design, so the case stays open. A backup that is taken from a running site leaves a true branch that goes on with no start, while the fork must begin with one, and the disks could record that.
And a start takes another site's word or an operator's, which could carry a number that orders the two. It holds only if both branches began with a start, and nobody in reach can say which came first.

**An independent attempt to break it** put two true disks beside a forked one on real processes. After 3 changes of leader on the fork, every node raised the alarm. After 22, none did, in 2 of 2 runs: the forked node won elections and committed nothing, as before the fix. In one run of each kind that disk was then emptied and the nodes confirmed, and the site had all its yeses.

## A fork that has had many leaders

That attempt worked because a replica kept only its last 16 leaders, and took a log that ended before those for its own. In the simulator such a fork's checkpoint also overwrote a true disk.

A replica now keeps up to 65,536 leaders. A roll call says how far the caller's log is committed, and each answer carries 16 leaders that include the one at that index, so answers are no longer than before.
Beyond 65,536, a disk that ends among the dropped leaders is taken for a fork, so it is never overwritten, and an operator must empty it.

`ForksTest.aForkIsNamedThoughItHasHadManyLeadersSinceTheTrueLogsEnd`, `.theOnlyTrueDiskOutlivesSuchAFork` and `.itCopiesNoCheckpointOfSuchAFork` failed before.
The cost is about 15 bytes in each checkpoint for each leader that the site has had, and a number in each roll call.

**An independent attempt to break it** found nothing. On real processes, once each, the fork with 22 leaders now raised the alarm on every node, and a true disk that had missed 22 changes of leader rejoined.

## Answers that were lost

A node used to follow a leader unasked once it had waited half a second. If both branches had the same term where the true log ended, it then appended the fork's entries. A review suspected that, and `ForksTest.theTrueDiskDoesNotAppendAForksEntries` showed it.
The node now needs an answer, from the leader or from a follower in its term that has committed at least as much as the node. The cost is that a restarted node which no such node can answer does not follow the log meanwhile; it could not have voted anyway.
