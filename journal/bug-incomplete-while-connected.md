# A balance was incomplete although every site was in reach

**Superseded** by [balances amid voids](balances-amid-voids.md).

**How it showed.** In [an independent check](checks-before-the-new-ledger.md) on full cores, four balances that were read just as a busy link was routed round said `complete: false`. Each listed all three sites' rights.

**The cause.** A site's reply to a poll can overtake the IDs that it sent before, and the totals need those. The read waited a second for them, and then gave the answer that is meant for a site out of reach.

**The fix.** Such a balance is now `unavailable`, which claims nothing (`Reads`). While a site is cut off it is incomplete, as before.
So it is while the steward's full disks keep other sites' IDs out, which can last for hours (`FullDisksTest`).

**The test** is `LedgerTest.aReadWaitsASecondForIdsThatItsPollHasOvertaken`, which had required the wrong answer. On real processes, a run of the same seed with half the ballast and six kinds of cut and failover then had no such balance among 34,935 calls. We did not show that it would have had one before.

**What it cost.** While a long cut's backlog of IDs is crossing, the global balance of an account with an ID in it no longer lists the sites' rights. `view=local` still gives each. The ledger's rules have a new version.

**An independent attempt to break it,** by reading, found that no total is lost: the old answer had none either. The wait ends with the backlog, which is [an issue of its own](bug-settling-after-a-cut.md).

## What is left
At a steward with full disks the figures that a balance states are true, but it has no totals for as long as the IDs stay out, and promise 3 allows 10 s. `unavailable` would last just as long, and say less.
`FullDisksTest.itsAccountsHaveTheirTotalsTenSecondsAfterTheLoad` shows it, and is expected to fail. It ends when the steward's older IDs expire.
A cure must compare the IDs without storing them, which [a design for long backlogs](bug-settling-after-a-cut.md#a-design-that-would-cure-it) would do. It is not built. Two smaller ones were considered and not tried:

- The steward could count the waiting payments by their sums. But a duplicate among them would then be counted twice in a balance that says `complete`, which is a wrong answer.
- It could rely on `Previews`, which show it each waiting ID. Those compare a backlog only with the steward's store, so they would miss a duplicate between two sites' backlogs.

**An independent attempt to break it** found that this is wider at an heir, in 2 of 2 runs on real processes. With its disk at level 2, one own ID that waited for one account made another inherited account incomplete, though that had never had such an ID. The balance took 1.3 s.
A first steward in the same state gave its totals, and so did the heir once it had room. For an inherited account a holder names the end of its whole bulk lane (`Holdings.bulkEndFor`). **This is open** (`TightDisksTest.aFullHeirHasTheTotalsOfAnAccountThatHasNoOwnIds`, expected to fail).
Naming only the account's own last ID would not do, since the replies to the heir's inquiries wait in one queue for that lane, and a balance without them could say `complete` wrongly.
