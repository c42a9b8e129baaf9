# A refusal was not final across a change of leader

**How it showed.** Two stories in the simulator charged an ID after its 404 or `insufficient`.
1. A far call that met a handover promised the deciding site that its caller would wait for 186 ms, and the caller was told to retry after 150.
2. A deposed leader still held a copy of a call whose other copy had been refused. A new leader at the far site took it, since copies of one attempt were exempt from each other's refusals.

**Fix.** Both mechanisms are gone. [Nothing is promised about a caller](bug-charged-after-hanging-up.md), and the refusal of one copy makes the others stale.
Only the refusal of a forwarded attempt's *first* copy spares a later one, whose sender ignores that refusal from then on. A stale copy is charged only if the node that took the call says that its caller still waits,
and a node says that only to the leader of its present term. So it does not matter whether the old leader knows that it is deposed, or was paused.

**Tests.** `FinalityAcrossAChangeOfLeaderTest`, and `DeposedForwarderTest`, also with the old leader paused. Both failed before the fix, and were the cases that first showed the bug.

**Cost.** A second copy that arrives while its first is parked waits for one question to its node.

**What went wrong first.** With no exception at all, a far call that lost its refusal in a handover took 548 ms, which `FoundBySeedsTest` does not allow.

**An independent attempt to break it** made one call for each of 150 IDs while leaders handed over, paused or were cut off at both ends, briefings were lost and links failed (`OneCallGameTest`).
In 850 seeds no refused call was charged. The game does fail if a follower takes every refusal of its old leader.
