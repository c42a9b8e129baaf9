# A site started with most of its data folders empty

**How it showed.** An independent tester had a site of three sell 297 units in a cut, while one follower was down. The site then restarted, and the two current nodes found no data folder, as when a volume is not mounted.
Another site vouched, the site served from the stale disk with no alarm, and 1,197 of 900 units were spent. The contract covers only a minority of bad disks, but the nodes could see the fault, and the true disks still existed.

**Cause.** A roll call that every node answered objected only to a majority of damaged disks. Empty ones counted only when a node was missing.
A node also ceased to count as empty with the first entry that it copied. So a deposed leader could hide the fault, and `declare-lost` overlooked a node that had partly caught up.

**Fix.** A node that finds its disk empty says so in every roll call until it is proven (`Message.Loss`). If such nodes, damaged ones and those declared lost are a majority of the members, neither marks nor another site's word start the site.
The alarm names the nodes, and `escrow confirm-nodes` remains for disks that are really gone. Newcomers are not counted, nor is a node that [deleted its checkpoint to make room](bug-making-room-counted-as-damage.md).
A site that may be founded, and whose disks show no commit, needs no further word.

**Rejected.** Making an exception for a site whose leader still runs. It may have been deposed by the very nodes that are now empty.

**Test.** `EmptiedMajorityTest`.

**Cost.** A site that loses most of its disks now waits for an operator even if the remaining one is current. One field of the roll call's answer has a third value.

**What remains.** A node keeps that knowledge in memory. If it copies some entries and restarts, it looks like an old disk, and a majority of those is outside the contract.

**An independent attempt to break it** found nothing, in one run on real processes. A site of three with one stale disk and two empty folders waited with its alarm, and still did after those two had restarted on the same folders.
`declare-lost` of one of them was refused, and one true disk started the site with its last sale. Larger sites, damaged disks and a leader that still runs were only read.
