# No command started a site with one sound disk

**Who found it.** A tester of release 1.0, by following the manual.

**How it showed.** One node of three had the whole log, yet `confirm-nodes` never started the site. That happened if the other two logs were damaged, or if they were empty and the site had ever retired a node.

**Causes.** Two rules of the roll call came before the operator's word. A damaged majority was an objection that nothing could overrule. And if most members were blank, every retired node had to answer, in case the site had moved to those.

**Fix.** A damaged majority now waits for the operator's word, as an empty one does. Only a site with no sound disk at all still refuses. All retired nodes are asked only if no answer shows a log.
Otherwise the word already needs an answer from each node whose addition or return the best log lacks (`MembersProof`), which covers a site that has moved.

**Cost.** None in speed. The operator can now give up damaged disks at the same stated risk as empty ones. Nodes of release 1.0 keep the stricter rules, so a mixed site may still wait.

**Tests.** `EmptiedMajorityTest.anOperatorCanGiveDamagedDisksUp` and `.anOperatorCanGiveTheDisksUpThoughARetiredNodeIsGone` failed before.
