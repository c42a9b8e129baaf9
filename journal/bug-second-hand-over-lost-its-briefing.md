# Bug: a leader that handed over at once did not brief its successor

Status: fixed.

**Who found it.** Seed 7000001 with operations, after other fixes had changed its timing.

**How it showed.** A site's lead changed twice within a few milliseconds, both times on purpose. Twenty calls that it had forwarded to other sites were `unavailable` after 840 ms, with no fault near.

**Cause.** A leader briefs its successor only if it is in touch with a majority, and it noted that only at its ticks. Before its first tick it sent an empty briefing, so the successor began its links afresh. A briefing also left out the calls that the leader had inherited and not yet seen again.

**Fix.** A leader that takes a briefing counts as in touch until its first tick, and passes on the inherited calls (`Leader.takeBriefing`, `RemoteCalls.brief`). The format is unchanged.

**Cost.** None that we know of.

**Wrong guess.** The seed adds a site, so the join was blamed. The late calls came five seconds after it.

**Test.** `HandOverTest.aLeadThatIsPassedOnAtOnceCostsAPurchaseFromAfarNoTrip`. Without the fix a purchase took 714 ms.
