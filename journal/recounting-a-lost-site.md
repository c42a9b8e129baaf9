# Recounting a lost site's spending

**Decision.** After a fence, the steward rewinds the lost site's totals to the settled generations. Its index then adds back the charges that have survived, less their duplicates
(`Recount`, `dedup.Recounter`). So a lost site's charge counts as spent if its ID still replays, and is written off if not. For this, totals list the own-ID spending of each unsettled generation.

## The problem

[The first rule](write-offs-from-totals.md) took the lost site's last totals and added each duplicate that it could no longer take back. That was wrong in three ways.

| Case | The write-off | How we knew |
|---|---|---|
| A charge was copied but not reported | Too large | Tests that the earlier ledger had passed |
| A new steward found a duplicate that the lost site had taken back | Too large | Seed 6 of `ReconfigurationInAnyOrderTest` wrote off 126 units for 110 |
| A charge was reported but not copied | Too small | 4 of 100 seeds. Notes of such reports cured those, but not the loss of a payer with its steward |

They have one cause. The totals and the stream describe the same charges but end at different moments, and the rule added a figure from one to a figure from the other.
The two agree only in settled generations, whose charges have all been compared and whose voids have all been answered.

## Options

These are argued, and only the last was built.

| Option | Verdict |
|---|---|
| Each record carries its payer's cumulative spending | It adds about 3 bytes to a record of 21 in the stream and 29 to 39 in each index, for a day. Records lie by ID, so finding an account's last one still takes a scan. It leaves the second case |
| Add up the records beyond the totals' position | It cures only the first case |
| List returns in the stream | It cures only the second, and a return's record can be lost while its totals survive |
| Two fixed figures, for older and newer spending | When settling lags by two generations, a figure spans settled and unsettled ones and cannot be split |
| Hold generations back until earlier ones are settled | Two figures would then do, but every generation would wait for a sweep of all books |
| **A figure for each unsettled generation, and a scan that sums** | Streams and index files do not change, and there is no new kind of message |

## How it stays bounded

A replica offers one page of 256 duplicates or 512 sums, and the next only when its own ledger lacks nothing of that one. A sum counts only if it begins beyond the book's position, and then moves that position.
So pages may be lost or repeated, and three replicas need no coordination. Duplicates come first, so a recount that is interrupted has only erred upwards.
Two million sums take about 3,900 pages of 20 KB (computed).

The price is time. The index scans the unsettled generations for duplicates, and those and one more for sums. At the busiest slot of `peak` that is up to 1.5 billion rows, or about seven minutes at
[the measured rate](duplicate-index.md#restarts-and-new-stewards) (computed, and not run). Write-offs are listed, credits are decided and generations are settled only after it. No redemption or refusal waits.

*Measured,* for this change alone. A small `Report` grows from 6 bytes to 8. With 12 ledgers and 1,024 accounts, on each of which every site had spent under an own ID,
a snapshot grew from 220 to 274 bytes an account at the steward, and from 164 to 219 at another site. The time of a local redemption, which adds to one more column, was not measured.

## What the model and the oracle found

A copy of the model got the rule first, and an oracle that bounds a write-off from both sides.

- **A new site that became the steward knew of no settled generation.** It rewound charges that the others had forgotten. Members now pass on `Settled` behind the lost sites' totals.
- **A replica that lagged behind a member's stream missed a duplicate** that the lost site had taken back. A replica now waits until it has reached the books' positions and the logged watermarks.
- **A surviving charge is no proof of a sale.** We first let recounted spending beyond the known sales raise `purchased`. In game 1715 of `OracleTest`, every copy of a settled charge was lost, so its duplicate counted in full,
  and the balance showed 80 units purchased of 77. Charges now count only as far as the known sales, or the lost site's own totals, cover them. The model has no such figure.

The model then passed 40,000 games with 26,690 fences, of which 8,248 were checked to the unit. It left out 3,255 more, in games that lost every copy of a settled charge.
Of seven bugs that were planted in the new rule, six were caught within 2,000 games. The seventh ignores the matches that come outside the recount's pages, and 10,000 games missed it.

`ReconfigurationInAnyOrderTest` is exact again, `BooksInAnyOrderTest` has lost its allowance for paying twice, and `OracleTest` also checks that a write-off is not too large. None of 100 seeds with operations failed.

A later game with moves had a void for a lost site's charge that no index still held. It was taken off a sum that did not include its charge, so the write-off was one unit too large. Such voids now wait until the sums are in.

## What remains

A write-off is still too large in these cases:

- Minted spending that was not reported is written off, as it always was.
- Some charges that were once copied are written off, after a very long stall of the index or with full disks. [Two such cases are cured, and two are left](bug-write-offs-of-copied-charges.md).

It is too small only if every copy of a settled charge is lost, which is beyond the fault model. That charge counts as spent, and its ID can be paid for again.

Refunds are not in the stream, and [have a record of their own](refunds-after-a-fence.md).
