# A late site gave every request more time

**Who found it.** A review of the checks that earlier fixes had eased.

**How it showed.** It never showed in a run. When a simulated site was switched on after the load, the ten seconds in which every request must have its answer counted from then, for all sites' requests. So a request that another site left open for 20 s passed.

**The fix.** Only a request that began at the late site, or whose time ran out on an attempt there, gets the later deadline (`Load.isOverdue`). Our first rule gave it to any request that had ever been sent there. Callers who retry at other sites soon try every site, so that would have covered nearly all of them.

The balances are still read only after the late site's ten seconds, since an account's books are open until its last request has ended.

With the stricter rule, 68 of `SeedsTest`'s scenarios that add a site and lose none had no wrong answer and nothing unsettled. Nor had seed 52000400, for which the time was first given, with fifteen other settings.

**The test** is `LateSiteTest`.
