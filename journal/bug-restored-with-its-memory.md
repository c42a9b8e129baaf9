# A machine that was restored with its memory lost a yes

**Who found it.** [A model](bug-two-intact-nodes-of-three-wait.md#trusting-the-machines-memory-modelled-and-not-adopted). The simulator cannot copy a process, so `CopiedMachinesTest` runs two worlds from one seed, lets one stand still, and later wires one of its machines into the other. Nothing was run on real machines.

**How it showed.** In a healthy site of three, a restored leader or follower just catches up. With another fault there were two ways to lose a yes.

| Scene | What happened | Now |
|---|---|---|
| One node is down, and the leader goes back to a snapshot from its present term | Nobody could be elected meanwhile, so it led on. It put new entries at positions that it had used, and its follower acknowledged them as ones that it held. A charged ID got a fresh yes | Fixed, but for [a snapshot of the last moment](#what-is-left) |
| One node misses a yes, the leader dies, and the third goes back to before that yes | The two elect a leader without it, and the retry is charged again | Open |

**Cause.** A process that is restored does not know that it has restarted, so it still counts.

**Fix.** A follower's report shows the first case: it has more entries of the term, or knows of more commits in it, than the term's leader (`Leadership.hasForgotten`).
That leader now drops its open entries, gives up the lead, and counts for nothing until it is admitted as a new run. A frame of the log's files now replaces the entries that it overlaps even if they are of its own term, or a restart would bring the dropped ones back (`Replay`).
No message or file has a new form.

**Cost.** Two comparisons for each report. With one node of three down, the site then waits for that node, as it does after a restart.

**Tests.** Both cases of `CopiedMachinesTest.aLeaderThatIsRestoredWithItsMemoryLosesNoYesWhileAnotherNodeIsDown` failed before. `aRestoredNodeLosesNoYesThatOnlyADeadNodeStillHas` is expected to fail.

## What is left

The second scene is open, since no running node remembers the yes. Where other sites had heard of later entries, they stopped the site, so the test also cuts it off.
By reading, a restored leader's entry can also reach a follower that has nothing at that position, which takes a snapshot from the last entry or two that this follower got. Such an entry also stays on the leader's own disk if it crashes before it has been sent the true one. The comparison of digests halts a replica that then differs.

**An attempt by clocks.** A restored machine's monotonic clock has gone back. So we had every message of the log carry a clock of the site, which each node moves on to the highest reading that it hears. A node that had to move it by over a second stopped counting.
That passed the second scene, and `FinalRefusalsTest`. It failed the first, where the leader stood down before it had dropped its entries, though that could be mended. We left it out for these reasons, which are by reading:

- A suspended machine has lost time too. A site of three whose leader dies during a suspension could then wait for an operator, and so could one whose clocks drift apart in a long cut.
- Messages that were held up since the snapshot move the clock in small steps, which hides the jump. A hypervisor that sets the clock on hides it too.
- A restored leader's entries reach a follower before any answer. Refusing those means dropping every message that is a second late, as an overloaded site's are.

[Larger quorums](bug-two-intact-nodes-of-three-wait.md#a-second-readers-cure-for-restored-snapshots) need no clock, but a site of three could then lose no node.
