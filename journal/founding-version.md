# A new cluster begins at the newest version

**Found by** a review, when the first fixes after release 1.0 needed protocol version 12.

**How it showed.** Every new site began at the release's oldest version. A cluster founded on the new build would have had all of 1.0's bugs until its operator ran a finalize.

**Cause.** A site cannot tell from its own disk whether it founds a cluster or joins one. A joiner that began at the newest version would tell the others that it had accepted it, and they would follow, which ends their way back to the older release.

**Fix.** The sites up to the last of the first stewards are founders for certain, and their first entry names the newest version. Every other site begins at the oldest, and accepts what a header says is active elsewhere (`Upgrade.activeElsewhere`). It has no rights before that contact, so it decides nothing under the old rules.

**Designs that lost.**

| Design | Why |
|---|---|
| The cluster file names the founding version | A file that was written by hand or by 1.0 names none, so the unsafe version would be the default |
| Every site that its file calls a founder begins at the newest | A joiner with a wrong file would finalize the upgrade |
| A new cluster finalizes itself after its start | It cannot tell a first start from the restart of an empty cluster, and it serves under the old rules meanwhile |

**Cost.** Headers of version 12 are a few bytes longer, which redraws every seed of the simulator.
One test of an open bug, `FinalRefusalsTest.aFarIdThatWasJustLookedUpIsAnsweredInTimeOverASlowLink`, then passed. The bug was not cured: of 16 starting times within 200 ms, seven still took 1.29 s. The test now tries all 16.
Later changes of timing made `RecoveryTest`'s two expected failures pass too: its outage went from 14,128 late answers to none, though no fix aimed at that. They are ordinary tests now, and the bug stays listed.

**Tests.** `FoundingVersionTest`.
A second reader found that `ProtocolVersionTest` pinned version 11 without refunds, holds, withdrawals, cancels, freezes or moves. A second game now plays those. Its pin was computed by the code of release 1.0, and today's code gives the same.
