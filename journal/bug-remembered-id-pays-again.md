# A remembered own ID pays again after a smaller retry

**Who found it.** A tester's recorded check, in one of 3,199 IDs that wandered between sites.

**How it shows.** One own ID is sent for 20 units to one site, for 5 to a second, and for 20 to a third. Each call is within a retention period of the one before, and the third is over a period after the first.
Every lookup says 200, yet the ID costs 35, and a refund with the total 15 gives back 25.

**The cause.** The index pairs only charges that are at most 17 generations apart, so the third is voided by the 5 alone. [Prolonging](bug-refund-of-a-late-retry.md) links all three into one use, so a refund applies to both the first and the third.

**The fix.** The oracles changed first: a charge is covered by the largest earlier one in its run of duplicates (`TrueBooks`, `IdHistory`).

- A link to a smaller duplicate records the earlier charge's units, at every member.
- From that record the steward derives the matches that no index can see (`Chains`), in the entry that logs the index's own match. They take the usual paths: the void, open balances, and a lost site's recount.
- The steward also keeps each charge that follows a smaller one. An index may report the second and third charges' match before that of the first two, and the third must then be voided afterwards.
- Such a void cannot state its earlier charge's age in five bits. It says `FAR`, and its payer finds in the record who owes the refund.
- Once only the 5 replayed, a lookup said 5 and a refund of 15 was refused. Both now read the record too, which adds one key to each lookup of an own ID.

**Options that lost** (argued).

| Option | Why |
|---|---|
| Let the first payer, which has kept its charge, tell the steward | Until that message came the ceiling would be too low, so a refusal could be wrong |
| Keep the cost at 35, and only stop the refund from overpaying | The contract remembers an ID from its latest charge |
| Store the first charge in the index again | Records never change, and payers forget them by generation, so a new replica could not fetch it |

**What it cost.** Nothing for an ID that has one amount, or whose charges share a generation. Any other match reads and writes a few records at the steward, which may wait for its disk. A far match sends each member one bulk message. It needs protocol version 12.

**Tests.** `RefundsOfDuplicatesTest.anIdCostsItsLargestChargeThoughASmallerOneHasKeptItRemembered` fails without the fix, as do the stories after it with a longer chain, another order of matches and a fence.
