# A replica that restarted during a refund's search sent another order than its site

Status: current.

**Who found it.** A fresh seed on release 1.0: `./escrow simulate --seed 73000468 --billing`.

**How it showed.** A site had been fenced, and later a leader lost power. It came back from its checkpoint and replayed its log, and the simulator stopped it: "disagrees with its site on entry 2324 of 3344".
On real nodes the comparison of digests would have halted that replica. In a site of one node nothing would have noticed, until another site's receipt contradicted what it remembered having sent.

**The trace.** A build that printed every message showed the same entries up to 2323 in both lives of the node. In entry 2324 a few refunds' orders named payer 1, the fenced site, the first time, and payer 0 in the replay.

**The cause.** The service was wrong. After a fence a refund searches the duplicate index, whose matches can be logged some entries before its watermarks.
`Read` kept the match as a `Cost`, with a flag that says that a member's charge may have been voided. `Read.save` left the flag out, and `Read.load` made it false. So a checkpoint between the match and the watermarks turned a doubtful charge into one that had stood.

**The fix.** The flag is no longer kept. It says only whether the payer is a member, and every read starts again when the roster changes, so `Read` works it out when it needs it.
Saving the flag was the first idea. That would have changed a checkpoint's format, and so would have left the bug in place until an upgrade was finalized.

**What it cost.** Nothing. No format changes, and a replica that never restarts decides as before.

**Tests.** `RestoredReplicaTest` plays one story with and without a restart at that point, and compares the orders. It fails on release 1.0. The seed passed on that release with only the flag restored.
The test's first version gave both charges the same units, and the index then reported no match for the duplicate.
