# A held grant was taken for the replay of a smaller charge

**Partly superseded** by [cumulative totals](cumulative-totals.md): a held grant is charged, and the ID costs its larger amount.

**How it showed.** In a game of `StaleAttemptsTest`, a request for 6 units was told yes, and the account paid 5.

**The cause.** A steward held the grant of a stale attempt at its own site. Meanwhile it heard that another site had charged the same own ID for fewer units.
A held grant is released as a replay once its ID has a charge, and the amounts were not compared. The grant then went back to the pool.

**The fix.** Such an attempt is told `id_reused`, as a fresh one would be (`Redemptions.releaseVerdicts`). It costs nothing.

**The test.** `StaleAttemptsTest.aHeldGrantIsNoReplayOfASmallerChargeAtAnotherSite` fails without the fix. The game that showed it passes.
