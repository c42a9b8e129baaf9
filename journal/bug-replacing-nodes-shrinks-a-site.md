# Replacing several nodes could shrink a site to one disk

**How it showed.** One edit retired two of three nodes and added two. The retiring nodes crashed before the newcomers had joined, and the site went on with one member.
That node's disk was then lost, and 200 units of 100 were spent. A site of 20 that replaced ten nodes committed on 6 disks.

**Cause.** The leader removed a retiring node as soon as it had been silent for 250 ms, however few members that left.

**Fix.** A node is removed only while more members are left than the edit asks for (`Leadership.changeMembers`). Newcomers are thus added first, and the site is never smaller than both ends of an edit.
A sequence of edits is never smaller than its smallest list. An edit that only retires nodes is carried out, since no node can know that another will follow; the guide says to add first.

A sibling: a node that had missed an edit could become leader, and remove the nodes that its file did not list. The log now holds the list that the site is moving to, and a leader whose file lacks one of those nodes leaves it alone.

**Tests.** `ReplacingSeveralNodesTest` and `MembershipTest.aLeaderWithAnOlderListDoesNotUndoALaterOne` fail without their fixes.
`MembersStorm` replaces most of a site in one edit, starts newcomers late and loses disks meanwhile. It fails without the lower limit, and passes 1,100 seeds with it.

**Cost.** A retiring node that is dead stays a member until enough newcomers have joined, so the site tolerates fewer further failures meanwhile. If the retiring nodes are a majority and stop early, the site waits for them.

**Rerun.** `ReplacingTwoNodesIT`, on real processes, passes.
