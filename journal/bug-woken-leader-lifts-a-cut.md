# A former leader that woke lifted its site's cut

**How it showed.** In [an independent check](../check/RESULTS.md), a site was cut off as its leader was paused. Its new leader had begun to say `cut_off`, and went back to `unavailable` for 0.55 s when the old one woke.

**The causes.** The woken node's sockets held packets from before the cut, and one such packet ends a proof for 700 ms. We found two ways for one to reach the leader, and the record does not show which it took.
- The node passed on whatever had come on a connection. If that got there before a datagram, it looked as if UDP had just been blocked.
- It ignored beacons only for 10 ms after it woke, and its log shows a further stall of 33 ms just then.

**The fix.** A node that has just woken passes on nothing from other sites, which repeat what matters (`Switchboard`). That lasts until its next tick, by when it has read its sockets (`Ticker`).

**Tests.** `TroubledLinksTest.aCutStandsWhenAFormerLeaderWakesWithPacketsFromBeforeIt` and `TickerTest` fail without the fix. On real processes, `check/run --seed 9205 --faults pause_leader,all_alone,isolate,pause_follower --duration 110 --rate 40` then had no such answer.
It paused four nodes in a cut, one of them a leader. We did not show that it would have had one before.

**What it cost.** What a follower drops after a pause must be sent again.
