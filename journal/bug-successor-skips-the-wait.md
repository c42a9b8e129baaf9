# A restored site spent at once if its first leader changed

**Who found it.** A review, which saw that only the hand-over to a faster machine waits until other sites have had time to object.

**How it showed.** In the simulator a site of three went back to a backup, and its links returned 200 ms after its election. If that leader handed over or exited meanwhile, its successor spent units that had been spent before. A leader that stayed said `unavailable`.

**Cause.** After an absence a leader takes no calls for 600 ms, or until it has heard every site. That wait belonged to the leader. Its successor had just heard a leader, so it saw no absence.

**Fix.** A node that starts together with its site notes when it first knew of a leader. If it comes to lead, it waits until 600 ms after that (`Node.noteLeader`). That covers each reason for a change of leader.

**Cost.** A second leader in a site's first 600 ms also waits to hear the other sites.

**A first attempt** made every node wait after its own start. A node that had only rejoined a working site then held up its callers, and `LateSeedsTest` had one more late answer.
So those are exempt. By reading, that leaves a node which starts within the first leader's wait, is admitted, and takes the lead before the wait is over.

**Test.** Two cases of `HandOverAfterARestoreTest` failed before. It was not run on real processes.
