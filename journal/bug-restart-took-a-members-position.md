# A node that restarted gave members' positions to new nodes

**Who found it.** It was [noted when positions began to pass on](bug-positions-for-life.md), and a tester of release 1.1 showed it on real processes.

**How it showed.** An edit gave two live members' positions to new nodes. All running nodes refused it, but one that restarted took it up. With the two newcomers it said that most disks were empty, and `confirm-nodes`, which that alarm offers, started a second site. 200 units were redeemed of 100.

**Cause.** Only a ready node checked an edit against its log.

**Fix.** The log guards its own positions. A roll call does not conclude while an empty node answers at a position that the best log gives to a member and the file to a newcomer, and no operator's word overrules that. A leader does not log such a file. Both raise an alarm that names the cure.
A node that is unready for one part, but has a leader, now checks edits too.

**What was rejected.** Refusing to start, or keeping to the file's first 64 nodes, goes by the node's own log. A node that was down while the member left would then refuse the newcomers from which it must catch up. Going by the best log of the roll call has no such case.

**Cost.** A site that is founded anew from a file of over 64 nodes cannot change its members. The manual already forbids founding a site that has served.

**Tests.** `MembershipTest.newNodesAtMembersPositionsDoNotPassForEmptiedDisks` and `.aLeaderDoesNotTakeUpAListThatPassesOnAMembersPosition`.
