# `cut_off` because of a grant that nobody spent

**Who found it.** A tester, on real processes of release 1.1.0, in 8 races of 8.

**How it showed.** An unrelated site was cut off, and two requests raced for the last unit. The winner was stale, so its site declined the grant. The loser had been told `cut_off` by then, and nobody got the unit.

**Cause.** `Book.within` loses a grant's units when it is made. `InsufficiencyProof` waits for the confirmation, and `refuseAsCutOff` did not.

**Fix.** From version 14, a grant to a site in reach counts as in reach until it is bound or confirmed.

That was the proposed cure, and it was not enough. A withdrawal can cross its grant, as when a retry shares its first attempt's refusal. The steward then drops the claim, while the rights are on their way and in no book. `WithdrawnGrants` counts them until the asker has passed a barrier that was sent after the withdrawal.

**Options that lost.**

- *Base the verdict on the book's remainder,* as `insufficient` does, less what is at the missing sites. The remainder includes gifts on their way to a site that has since been cut off, so such an account could never be refused.
- *Use `Ping`,* which already holds back `cut_off`. It holds back every account, and a flood withdraws all the time.
- *Count a grant to the loser's own site as spent,* and let that site discard the refusal if it declines the grant, as `insufficient` does. That saves a round trip, but needs the same rule again in `Verdicts` and in errands.

**Cost.** In a partition, the losers of a race for the last units wait for the winner's confirmation. That is one more round trip, once for each time that an account runs dry. A checkpoint gains a list that is empty outside partitions.

**Test.** `CutOffInAnyOrderTest`, with a story for each of the two ways. Its first draft left seed 99 unanswered, which looked like a bug of the fix. It was a row of stale attempts that each held the grant for its full second, since the game never confirms a caller.
