# Bug: a restarted node takes its replay for load

Status: fixed.

**Found by** the run of `faults.json` on [the customer's machines](customer-machines-at-1-1.md), where 91 of 113 restarted nodes logged "Real load has begun" before they had read their logs. A tester then saw that line with no load at all.

**Cause.** `SpareTime` ends the warm-up for good after three seconds in a row with 500 applied calls. The calls that a node replays or copies are applied too. So a node whose return was that long never warmed up, however idle its site was afterwards.

**Fix.** A second counts as loaded only if the node was ready when it began.

**A wrong guess.** This was listed among the causes of slow returns, but it is none. A restarted node puts its warm-up off for five minutes anyway, and under real load still gives it up, three seconds after it is ready.

**Cost.** An idle node that has restarted now spends some spare time on its warm-up, as was always meant.

**Test.** `SpareTimeTest.theCallsThatARestartedNodeReplaysAreNoLoad`.
