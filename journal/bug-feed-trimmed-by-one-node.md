# One node's short disk trimmed its whole site's feed

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** One follower of three had little room, or a small `feed_bytes` in its file. When the leader restarted, all three nodes dropped 3,904 of about 4,020 events.

**Cause.** `ReplicaComparison` left out the members that had sent the new leader no summary, and still skipped half of all the members from the largest figure down. With a bare majority heard, it took the smallest.

**Fix.** It counts from the smallest figure up, so a silent member counts as able to keep everything. A node that is catching up no longer limits the feed by its room, since it counted the copy as used space and not as feed. That second part was found by reading, and has no test.

**Cost.** While a member is silent, the feed may outgrow one short disk. If the site needs that node for its majority, it turns callers away instead of dropping events.

**Test.** The simulator's `FeedTest.oneNodesSmallLimitDropsNothingWhileAnotherNodeIsSilent` kept 74 of 5,002 events before.

## Other majorities

| Decision | A silent member |
|---|---|
| Commits, digests and changes of the retention period | Counts against |
| A new site's first retention period, if no majority agrees | Is left out, but the site has no IDs yet |
| The site's level of free space (`Followers.majoritySpace`) | Counts as having none. That is meant, since only those who answer can commit |
| The median of the sites' wall clocks | Counts as agreeing with this site until it has first spoken |
