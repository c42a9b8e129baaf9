# Low-balance alerts were lost, false or doubled

**Who found it.** Two testers, on real processes.

**How it showed.** After a fence or a gap, an empty account got no alert, and one with 3,044 units got one. With no fault, 59 of 60 accounts that went 50, 10, 70 got a second alert. After a restart, all 60 that went 50, 150, 50 got none.

**Causes.** The alerts keep a balance of their own, and adjustments were appended by a path that bypassed it. And recovery was judged as events arrived, though a near site's events arrive before a far site's earlier ones.

**Fix.** Adjustments take the same path as other events, and each start sets those balances to the archive's, which mends what release 1.0 left.
An event that adds to an alerted account is now only noted, in the table `rises`. Once every site has been read again, the account's events of that time are replayed in order. A rise that is dated before the alert is judged at the alert's time, or a purchase from before the fall would pass for a recovery.

**What was rejected.** Waiting for the archive's `through` is simpler, but no account would then get a second alert during a cut. So after 3.5 s with a site out of reach, a recovery is judged on what there is, and may be wrong.

**Cost.** An alert that follows a brief recovery comes one round of reading later, which is one to two seconds. Each start sums the balances once.

**Test.** The last five cases of `ExpiryAndAlertsTest`.
