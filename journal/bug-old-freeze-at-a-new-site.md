# A given-up freeze or unfreeze at a new site undid a later one

**Who found it.** A tester, on real processes of release 1.1.0, as two bugs.

**How it showed.** A call timed out at a paused node of a site that had not joined. Its caller went on at another site, and in the end had a complete answer for the opposite. The site joined and the node woke. A frozen account then spent everywhere, or an unfrozen one was refused everywhere.

**Cause.** A freeze is stale if its account's row has changed since its caller sent it, and a new site has no rows. It gets one for a frozen account only when the list reaches that account, and never gets one for an unfrozen account.

**Fix.** From version 14 a site takes no freeze before it has the list, and the list's end counts as a change to every account. Sending the unfrozen accounts too would have needed a new message, and would still have left the time before their turn.

**Cost.** A freeze at a joining site is `unavailable` until the list has come, as its redemptions already were.

**Test.** `StandingFreezesTest.aNewSiteTakesNoUnfreezeBeforeItHasTheList` and `aFreezeFromBeforeANewSitesListUndoesNoUnfreezeThatTheListLeavesOut`.
