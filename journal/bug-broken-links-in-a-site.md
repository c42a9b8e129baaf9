# A few broken links stopped a site whose majority was well

| How it showed | Cause | Fix |
|---|---|---|
| Followers that could not reach the leader stayed ready, and 200 of 200 library calls failed | Heartbeats came through relays, or one way only, but calls go straight to the leader | A follower that is served by a relay, or that the leader misses, probes the leader directly. After 1.5 s with no answer it is not ready and raises an alarm, but its acknowledgements still count (`Following`) |
| A leader of 20 that reached 6 followers never committed. Nor did one whose majority included a full disk | Any report kept the leader in place, even from a node that took no entries | A leader that cannot commit for 2 s stands down and lets others stand first, unless too many are busy for any leader to commit (`Followers.mightFollowAnother`) |
| A restarted node was never admitted beside such a leader | A roll call leaves a leader alone | After 1 s the leader says in its answer that it is stalled, and the roll call goes ahead |
| A node asked an unreachable source for a copy for ever | The leader cannot know of that link | The leader stands in for a source that was silent (`CatchUp`) |
| A leader with a full disk called on an unreachable successor for ever. The new storm found this in 7 of 100 seeds | Nothing followed a failed handover | Its own full disk counts as being unable to commit |

**Tests.** `BrokenLinksInASiteTest`, `WaitingForNobodyTest`, `FrontsCutFromTheLeaderTest`, and `RandomFaultsTest.aMajorityCommitsBesideLinksThatStayBroken`.

**Rerun** on eight real processes with one follower's link to the leader dropped: that follower was not ready and raised the alarm, and the leader served.

**Cost.** Two small messages for each follower behind a relay every 375 ms, and a new format of the log's messages. Such a fault still stops a site for about 3 s, and longer if the next leader has broken links too.
Calls to a follower that is cut from its leader fail for the first 2 s or so. A site that cannot commit because too many nodes are dead may change its leader every few seconds.

**An independent attempt to break it** found that a retired leader called on the same unreachable successor for ever, so it never left, and it stopped taking entries for half a second at each try.
A leader now prefers successors that have not yet failed to take over. `BrokenLinksInASiteTest.aRetiredLeaderLeavesThoughItCannotReachSomeSuccessors` fails without that in sites of 12 and 20.
