# After an upgrade, a moment of a fast clock expired fresh holds

**Who found it.** A tester, on real processes. [The fix for minted IDs' holds](bug-minted-id-outlasted-by-its-hold.md) had bred it, and no release has it.

**How it showed.** Soon after a finalize, a site's clock was two days fast for 2 s. With every clock right again, fresh minted holds got `expired`, though redemptions got a yes.

**The cause.** The IDs that version 11's holds may have had stay expired once they have been. That bound rose with the wall clock and never fell.

**The fix.** It stands still while the clock may be far ahead, as the forgetting of minted IDs already does.

**What it costs.** After such a jump, the bound stands still for a retention period. By reading, an ID of version 11 could make a second hold if the period is also raised in that time.

**Test.** `HeldIdsTest.aMomentOfAFastClockAfterTheUpgradeExpiresNoFreshHold` fails without the fix.
