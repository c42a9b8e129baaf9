# Crediting by the archive

**The problem.** A write-off is what the survivors think a lost site still had. On real processes a site spent 200 of 900 units in a cut and was then lost. The credit paid for those, so 1,100 units were redeemed, though the archive had every one of the 200.
A queue on a link, a stalled index and a refund that outruns its charge do the same. Earlier fixes made the reports faster and printed the time of the last one. That time could be too late, and was forgotten after a move.

**The decision.** `escrow credit --from-archive` takes the spending off, and a cluster with a registered archiver needs that or `--without-archive`. The printed time is now how far the archive has the site's feed.

After a fence, `Reconciler` compares each account with the cluster. The archive's debits less the cluster's are the *unheard* spending. The credit is the archive's write-offs less that.

| Option (argued, not measured) | Why it lost |
|---|---|
| Take off the adjustment | It also stands for purchases that the archive missed, which must be credited |
| Take off the adjustment less those purchases | The first plan. It is wrong by a whole write-off if that event is missing or repeated, and by a purchase that only the archive knows. The signed difference, taken from the archive's own write-offs, is right in all three cases |
| Faster reports | No report leaves a site that is cut off |

**Jobs that are charged again.** A survivor charges an uncopied own ID again on a retry. That job must be paid for once, so it is not taken off. Finding such pairs among all of an account's events would need memory for every ID. But unheard spending is a site's last, so `LostSpending` goes back only until it has found enough of it. Two charges more than a retention period apart are two jobs.

**What is left.** Spending that no archiver read is unknown. Debits that the archive lacks, and had not adjusted for before the fence, hide as much unheard spending, so the figure errs towards the account. A migrated account's earlier spending was such a debit until [a second reading](second-reading-of-the-fixes.md#two-wrong-answers-in-credits).

## Lots

This design [has been replaced](write-offs-as-holds.md).

**The problem.** `LotReplay` took a write-off from the lots and gave nothing back, so after a full credit 297 of 900 expiring units lasted for good.

**The decision.** Each lot keeps what write-offs took. A credit or a fall of the write-off moves those units back, and so does an adjustment as far as it stands for unheard spending, which the lot had paid for twice.

| Option (argued) | Why it lost |
|---|---|
| Book no write-off on lots | If the lost site had spent the lot, the expiry would take paid units |
| Let every adjustment refill a lot | One for a lost purchase would make paid units expire |
| Keep empty lots in `lots` | They would be due at every step until a credit that may never come. They lie in `written_off_lots`, and a credit puts them back |

**Tests.** `CreditsTest` has both parts. The ledger's four stories of unheard spending now check that the feeds make up the difference.
