# A new steward carried out calls that had had their 404

**Who found it.** A tester, on real processes.

**How it showed.** A purchase or a refund under an own ID lay unread at a paused follower. Its caller gave up, and a lookup said 404. After `escrow move` the follower woke, and the call counted, in 12 of 12 accounts.

**Cause.** Only the steward notes those 404s, and its notes do not travel with its accounts.

**Fix.** A site notes when it last gained accounts, and takes any older such attempt for stale. A caller who still waits confirms it, as usual. Handing the notes over would not serve after a fence, where the test showed the same bug.

**Elsewhere.** A redemption's lookup leaves a note at every site. Minted IDs and holds stay with their site.

**Cost.** A plain HTTP purchase or refund that is on its way during a move is `unavailable` once.

**Test.** `StaleAfterAMoveTest`, whose four cases failed before.
