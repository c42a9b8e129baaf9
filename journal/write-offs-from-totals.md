# Write-offs from totals

**Decision.** A write-off is computed from the book, and is not stored (`Book.lost`, `Losses`). It is what the fenced sites sold,
less their known net spending and what the members have had from them. Where a figure is in doubt, the write-off errs upwards.
At first two things were added: each duplicate that a fenced payer could no longer take back, and the spending whose own IDs were lost with it.
[A recount](recounting-a-lost-site.md) has since replaced both, and has cured what this entry lists as remaining.

**The problem.** The census found a write-off by flushing every link with markers, and taking the difference between a ceiling and what was held.
That needed a strict mode, marked gifts and a recount of payments. With cumulative totals the same figure is a sum, which is final
once every member has restated. A credit is one of its steward's sales, so a later fence writes it off like any other.

## Totals overtake their charges

We first built the rule as the model has it. In 4 of the first 100 seeds with operations (11, 28, 72 and 99), `LossesBounded` then found
that an account had been charged more than its IDs cost, by 3 to 67 units.
Totals take the urgent lane, and charges are fetched every 250 ms. A site that is lost in between has its spending counted, but no index can find the duplicates in it.
They are neither returned nor written off. After a long cut the gap is the whole backlog.

The model had missed this, because its oracle let a lost site keep any charge that no survivor knew. We foresaw the gap, and guessed wrongly that it was too narrow for the seeds to hit.

| Option | Outcome |
|---|---|
| Call it a loss beyond the fault model | Rejected. The old ledger put such a charge in the write-off, and an operator could not see what was missing |
| Send the charges with every report | Argued. It narrows the gap, but cannot close it behind a backlog |
| Count only a fenced site's checked totals | Argued. An heir has checked nothing, so it would write off all that its steward had ever spent |
| Send an heir only the totals whose charges it holds | Argued. The ledger does not know the readers' cursors, so every entry would have to carry them |
| **Note each rise of totals that is ahead of the watermark, and write off those that recovery does not reach** | Built (`UncopiedSpending`). It needs no message. The four seeds pass |

The notes lie in a spool, and are dropped unread in blocks. A steward drops them as its watermark passes. An heir logs no watermarks, so it keeps its steward's
for one further generation, which is 90 minutes by default. A note covers a whole report, so its copied and minted spending is written off with the lost charge.

*Model.* We made a copy's oracle as strict as the seeds, for games whose steward stays and whose index disks survive. Without the notes, 7 of 2,000 games failed. With them, none of 40,000 did.
The model has no report from a steward to its heir, so only `WriteOffsTest` and the seeds cover that half.

*Measured.* After this change, 400 seeds with operations gave no wrong answer, under a `LossesBounded` that has lost two of its allowances.

**What remains** (argued). A site notes only what the payer itself told it. So the write-off can still be short if a payer is lost together with the site that noted its totals,
if only a third site had a lost steward's latest totals, or if an heir's index was over a generation behind.

## A forgotten sale must not offset a later loss

Members can hold rights from a sale whose news was lost with its seller. The sum is then negative, and the surplus counts as purchased.
At first we only clamped the sum. A ported test showed the flaw: 20 such units were taken off the next site's loss of 255, which was listed as 235.
So after each fence the steward visits its books, and adds any surplus to a fenced site's `sold` (`Handover`).

## Credits

- Every copy of a sale carries the account's credited total beside `sold`. Otherwise a later sale's total could bring a credit's units to the heir without the credit, and it could be given again.
- No credit is decided until every member has restated and has passed on what it knows of the lost sites. Until then the sum may be too large.
- A credit above the present sum is `unavailable` until the index is recovered, since the sum can still grow.

## Two ways in which a write-off is too large

Each had a test in `WriteOffsTest` that was expected to fail. A credit of the whole write-off pays for these units twice, at the operator's cost.

- Own-ID spending that was copied but not reported is written off. A scan of the fenced site's records would cure that.
- A duplicate that a lost payer had taken back is added again if its steward is lost too, or was that payer, and its generation was not settled.
  The totals say how much was returned, but not for which charges.
