# A former leader that woke lifted its site's cut

**How it showed.** In [an independent check](checks-before-the-new-ledger.md), a site was cut off as its leader was paused. Its new leader had begun to say `cut_off`, and went back to `unavailable` for 0.55 s when the old one woke.

**The causes.** The woken node's sockets held packets from before the cut, and one such packet ends a proof for 700 ms. We found two ways for one to reach the leader, and the record does not show which it took.
- The node passed on whatever had come on a connection. If that got there before a datagram, it looked as if UDP had just been blocked.
- It ignored beacons only for 10 ms after it woke, and its log shows a further stall of 33 ms just then.

**The fix.** A node that has just woken passes on nothing from other sites, which repeat what matters (`Switchboard`). That lasts until its next tick, by when it has read its sockets (`Ticker`).

**Tests.** `TroubledLinksTest.aCutStandsWhenAFormerLeaderWakesWithPacketsFromBeforeIt` and `TickerTest` fail without the fix. On real processes, `testing/blackbox/run --seed 9205 --faults pause_leader,all_alone,isolate,pause_follower --duration 110 --rate 40` then had no such answer.
It paused four nodes in a cut, one of them a leader. We did not show that it would have had one before.

**What it cost.** What a follower drops after a pause must be sent again.

## It came back

**Open.** In run 64104 of [a later check](checks-before-the-new-ledger.md#a-leader-that-wakes-in-a-cut), both connected sites lost their proof of a cut as the former leader of one woke. It had been paused as the cut began, so the last datagrams from beyond the cut lay in its socket.

The fix assumes that a node reads its sockets between two ticks. But Netty reads at most 16 datagrams before it looks at its timers, so a node that is short of processor time can read an old one after its second tick, and take it for new.
`TracedLateAnswersTest.aCutStandsIfAWokenLeaderTakes50MillisToReadItsOldDatagrams` has that happen, and both sites then say `unavailable` for about 0.6 s. It is expected to fail. With the datagrams read at once, 42 simulated timings of the pause and the cut showed nothing.
The real record does not show when the datagrams were read, so this cause is likely, and not proven.

Reading the whole socket at once would let a flood of datagrams hold up the loop. Ignoring them for longer would only make the case rarer, and every pause dearer. The kernel's time of arrival (`SO_TIMESTAMP`) would tell old datagrams from new ones, but that has not been built.
