# A site that replaced a lost one ignored that site's charges

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** A cluster of more than 19 generations fenced a site, added another and moved the accounts to it. A job that the lost site had charged 100, and a survivor 10, was looked up as 10, and its refund of 100 was refused. A job that only the lost site had charged got 503.

**Cause.** A lookup searches the duplicate index for 19 generations after a fence. A new site adopts the fence from its first lane header before it takes the generation from that header, so it counted from 0.

**Fix.** Under version 12, a site that is no founder dates the lost IDs again, once, when it has heard from every member. Taking the generation before the configuration looked simpler. But a new site reads its first headers under version 11, whose rules must stay, and sites that joined under release 1.0 would have stayed wrong.
No other part keeps the generation in which it heard of a fence.

**Cost.** An added site that knows of a loss searches the index at lookups for one more retention period after the upgrade. Redemptions are not touched.

**A second bug,** found by reading. A new site did not learn how old a fence is. So for a retention period after its join, it said 503 in place of 404 for the unknown own IDs of accounts that were moved to it.
Each member now tells it how much of that period is left (`LostIds`), which costs one small message at a join. The figure is a duration, so no two clocks are compared, and it is ignored if another site has been lost since.
`aSiteThatJoinsCountsALostSitesRetentionPeriodFromItsFence` fails without that.

**Test.** `ChangesInTurnTest.aSiteThatJoinsAnOldClusterFindsTheChargesOfOneThatWasLostBefore` fails without the fix, with the join under either version.
