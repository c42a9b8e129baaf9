# A write-off fell, and no event told of that

**Who found it.** The check of the feeds' write-offs that came with [the mixed seeds](mixed-seeds.md): seed 72 with `--billing`, and 90000234 and 91000071 with `--mixed`.

**How it showed.** An account's `write_off` events came to 50 units where the ledger listed 49, and in another run to 246 where it listed none. The balances were within their bounds. An operator who credited before the fall gave back too much.

**The cause.** `WriteOffEvents` took a write-off to change only by a refund's rise once the count had ended. It changes in three more ways.

- A lost site's refund is written off, but its charge was never copied. A survivor that has charged the same ID then pays that refund.
- A site that only the lost site had admitted becomes a member afterwards, and brings the only copies of its last charges. A trace of seed 91000071 showed that.
- A member's charge reaches the index late, and voids the lost site's. That is a rise, which we found by reading.

**The fix** needs protocol version 12.

- A fall has a `write_off` event with negative units. The members keep the sums of rises and of falls apart, so that both still merge by maximum.
- The books are visited after every recount, after the void of a fenced site's charge, and when version 12 becomes active.
- A credit that would add units is `unavailable` while the steward expects a new site.

**Options that lost** (argued).

| Option | Why |
|---|---|
| A new type of event | The Java library and the archiver of release 1.0 throw on a type that they do not know. Any reader that adds up units is right with negative ones |
| Call no write-off final while a new site is expected | `escrow fence`, moves and the archive's adjustments would all wait for a site that may never start |

**What it cost.** Credits wait from the time that the cluster file names a new site until it has joined or is fenced. After a loss, each join or move takes one more paced pass over the books.

**Tests.** Three stories of `FallingWriteOffTest` and `WriteOffsTest.theFeedTellsWhenAMembersLateChargeVoidsTheLostSites` failed without the fix. The oracle's games now add up these events too, though those with billing and with moves did not meet the third way.
This entry used to say that the simulator allowed for the first way. It fails a seed for any difference, and `BillingSeedsTest` no longer excepts seed 72.

**What is left.** In the first way the write-off is too large from the start, since it includes [a charge that no survivor has](bug-a-credit-paid-for-spent-units.md), and its refund as well. A credit before the fall pays for both:
`FallingWriteOffTest.aCreditDoesNotPayForARefundWhoseChargeIsForgotten` is expected to fail. The refund's record proves that there was a charge, but the recount has only sums, and cannot tell whether they include it.
