# A site waited for a node that had left, for newcomers, or for a node that refused its leader

**A retired node.** `/v1/status` dropped a node as soon as its removal was committed, and the operator then stopped it. If the site lost power before any disk had recorded that commit, the roll call waited for the node.
The leader now follows each removal with another entry, whose frame records the commit on every disk that takes it. The status drops the node only when that entry is committed (`Membership.leaving`).
`WaitingForNobodyTest` fails for 3, 5 and 21 nodes without that. It costs one entry for each removal.

**Newcomers.** A site that lost power while it was growing from 20 to 60 waited for its 40 newcomers, and `declare-lost` refused the 31st. The limit counted every awaited node, though only members hold data.
It now counts members (`Attendance.tooManyLost`). The cost is that restored nodes with a current file can no longer refuse an operator who wrongly declares most of their site lost; the guide warns of that.
The test is in `NewcomersNotYetStartedTest`.

**A node that is taken back.** A retired node that had kept running refused a leader that neither its file nor its old log named, and that leader, itself retiring, waited for it to join.
A node that has heard no leader for 10 s now listens to any peer until it has caught up, as a restarted one does, and a retiring leader hands over as soon as a staying member can lead.
Two cases of `MembershipTest` fail without the first change. Its cost is that such a node also listens to a retired node whose certificate has not been revoked.
A first fix covered only nodes that knew of their own removal, and seed 50166 of `MembersStorm` found one that did not.

**Reruns.** `DiskStormTest` passes seeds 701034, 702163, 703824, 704404, 704417, 704881, 705087, 705107 and 708394, which failed.
Seed 703652 was the rig's fault: a node that woke from a pause was handed two editions of the file in the wrong order. It now reads the file as it stands, as a real node does, and the seed passes.
`./escrow simulate --seed 81006426 --operations` passes. On real processes, `testing/blackbox/spot power_lost_after_a_retirement` passed three times of three.
