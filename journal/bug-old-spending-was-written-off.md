# A credit paid for spending that was over a day old

**Who found it.** [An earlier entry](bug-write-offs-of-copied-charges.md) admitted it. A review found that its two expected failures had become passing tests of the wrong figures, 96 for 95 and 99 for 94, once a credit could be corrected by the archive. It was not seen on real processes.

**How it showed.** A lost site's write-off included own-ID spending that it had reported long before. The site was lost while a stalled index caught up, or together with the stalled steward, or a full steward had evicted the charges and their second reader was lost too.

**The cause.** A recount takes back all of the reported spending of unsettled generations, and counts only the charges that it finds again. In each of these cases the charges were no longer to be found: they had been forgotten or evicted, or lay before the point from which an heir may count.

**The fix** (`OldSpending`, version 14). A missing charge is written off for one reason, which is that its retry would be charged again. An ID that is 17 generations old is past its retries. Only such IDs are ever merged into the totals' last figure, forgotten or evicted.
So the steward notes what the totals had for those generations, takes off the sums and duplicates that the index reports for them, and counts the rest as spent. No message or total has a new form.

| Option (argued) | Why it lost |
|---|---|
| Totals with no bound on their list | Under a retention of 20 s, an hour's stall is 2,880 figures in each report. It also does nothing for evicted charges |
| A third site stands in for a full reader | It cures only the eviction |
| Mark the account as unsure | The figure would have to travel in the books' copies, the pages of losses and the command, and the operator would know no more than the ledger does |
| Do not rewind old generations at all | An heir cannot tell which of their duplicates the payer had taken back |

**What it cost.** Four numbers for each lost site, in the rows of accounts that have such spending. An ordinary fence has none. If every copy of an old charge is gone and it had a duplicate that nobody had found, that job now stays paid twice, as it does in a settled generation.

**What is left** (argued). The rule errs only towards the earlier, larger write-off. It does so by the old duplicates that the payer had already taken back, since the index's sums include those and the totals do not. It also does so if the steward is lost, or the configuration changes, between the rewind and the end of the counting, once a sweep has copied the rewound book or some of its sums have been counted.

Spending that no survivor has heard of is another matter, and `SpendingReportsTest.spendingIsReportedWithinASecondBehindAQueue` is expected to fail again. The survivors see the same whether or not it happened, so they cannot even name the accounts. We found nothing to add to [that argument](bug-a-credit-paid-for-spent-units.md#the-bound-on-the-rate).

**Tests.** In `WriteOffsTest`, `soItIsIfTheSiteIsLostWhileTheIndexCatchesUpAfterThat` and `aChargeThatAFullStewardHasEvictedCountsThoughItsPayerAndSecondReaderAreLost` fail without the fix. Others there lose the steward too, hide a duplicate in the stall, and interrupt or repeat the recount. The two tests of what only the feed has now run under version 13.
