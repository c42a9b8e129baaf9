# The library held its calls for a second when only its own route to the leader was lost

**How it showed.** An independent tester dropped the packets between the callers and their site's leader, on real processes. Both followers served, yet every client held its calls for up to 1,132 ms, which breaks P29 and P113.

**The cause.** A client may notice a leader's death before the followers do, so `Router` took any follower that named a lost leader to have none. It did so for a whole second.

**The fix.** A follower is believed if it still names that leader 380 ms after the client lost it, since it would have given up on a dead one by then.

**The test** is `RetrierTest.aLostRouteToTheLeaderMakesNoCallLate`, in which a call took 1,239 ms before.

**The cost.** Followers wait longer for a leader that is busy, or after [a needless election](busy-leaders.md). A call can then be sent to one too early, and is retried after its first attempt's 250 ms.

**An independent attempt to break it** on three real nodes found nothing. With the callers' route to the leader lost, both ways or one, the slowest call took 428 ms. With the leader killed, paused or unplugged it took 297 ms.
All 5,796 calls got a yes, and as many units were charged. A busy leader was not tried.
