# One node's reordered file suspends every sound node that restarts

**Who found it.** A tester of [the fix for reordered files](bug-reordered-nodes-without-a-record.md), on real processes. It is open, and that fix caused it.

**How it showed.** In a site of five, one node got an empty disk and a file with two nodes swapped, and was rightly suspended. Two others then restarted with the right file and their own disks, and were suspended too. An alarm named the peer.

**Cause.** A suspended node still tells its order. `StaleFileCheck.noteDispute` believes any one peer until the process has served, and never forgets.

**Why the fix stays.** The bug that it cured gave a wrong answer, and this one gives `unavailable`. It also needs names without ordered numbers, or a `positions.json` that an operator has written, and a rolling restart that waits for readiness stops after one node.

**Cures that are untried.** Ignoring a dispute wherever `positions.json` exists would spare the wrong node too, if its operator has written one. Better, a suspended node tells no order, and a dispute ends with its source's connection.

**Test.** There is none yet.
