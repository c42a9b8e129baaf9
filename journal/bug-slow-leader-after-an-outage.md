# Bug: any machine led a site through the retries after an outage

Status: fixed. A site whose fastest machine is too slow for the retries still turns some away.

**Who found it.** `RecoveryTest`, whose outage went from 14,128 late answers to none and then to 19,026, through changes that had nothing to do with it.

**How it showed.** Nine one-core nodes lost power for 8 s under 50,000 calls a second. In the second second after their return, retries were told `overloaded`.

**Cause.** Machines differ in speed, and a large site gives the lead to its fastest. But the election after an outage knows no speeds, and a new leader kept its place for 5 s. The retries come within 3 s. So whether they were served depended on who won.
A trace of the leader's entries showed it 4 to 9% idle, at about 150,000 calls a second. The fastest machine was 16% faster, and that was enough.

No commit had broken it. The commit at which the test had passed gave 73,163 late answers with the workload's seed 1 in place of 14.

**Fix.** In the first 600 ms of its term, the first leader after an outage hands over to a machine that is at least a tenth faster (`Leadership.isAheadOfTheRush`). The usual bar of a quarter pays for a cold successor, but here every node is cold.
[We had argued this away](after-an-outage.md), since a successor would skip the wait in which other sites can say that this one has gone back in time. So the leader sits that wait out first. It also stays if any node needs a copy, since a successor would not put copies off.

A real node knew its speed only after 8.4 s, and a simulated one at once, so the fix would have worked only in the simulator. `MachineSpeed` now takes its first 21 samples in a row.

**Tried, and no better.**

- *The usual bar of a quarter.* It cured seed 1, and left seed 14 as it was.
- *Holding overdue calls for 240 ms in place of 120 before turning them away.* Together with the fix, that gave 10,018 late answers, in a run whose site began to serve 0.2 s later.

**Cost.** One more change of leader in an outage's first second. A machine's first figure leaves out the time that its host steals.

**What remains.** The margin is thin: the fastest machine is about a tenth idle through the rush. None of this ran on separate machines.

**Tests.** `RecoveryTest.afterThatOutageNoRetryIsTurnedAway` and `.afterThatOutageFreshCallsWaitAsUsual` are ordinary tests again, with their earlier limits. Both failed without the fix.
