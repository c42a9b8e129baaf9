# Comparing each site's spending

Status: current.

**The problem.** After a gap or a fence, the archive compared two numbers for each account with the cluster's: all that it had bought, and what remained. Two bugs came from causes that look the same in those numbers.

- [A gap that is first compared together with a fence](bug-gap-beside-a-fence.md) is netted against the lost site's unheard spending.
- [Spending from before a migration](bug-archive-guessed-at-a-migration.md) passes for spending whose events are lost.

An earlier entry called the second incurable, since two stories with different right answers gave the archive the same figures. That was true only of the figures that it asked for. The stories differ in *which site* spent the units, and the ledger has always known that.

**The decision.** From protocol version 14, a site's sums also state its own spending, and a steward's that of each lost site. It is a read, so the ledger has no new state. `SiteSpending` compares them with the daily totals, which the archive already has by account and site.

- What the archive has of a lost site beyond what its steward has heard is a lower bound on unheard spending. A credit leaves out the larger of that and the old figure.
- What a member with no gap counts beyond its events can only be from before a migration.

| Option (argued) | Why it lost |
|---|---|
| Keep a running sum for each account and site | It is up to 24 million rows in every checkpoint, for a figure that is needed once in years |
| Replace the old figure with the new | The new one is too low for good if the lost site's own feed ever had a gap. The old one handles that |
| Scan the totals in every comparison | After a fence, every account's adjustment would wait for a pass over the day's events. The credit scans instead, and only if several sites have gaps |
| Compare the other members' sums, which needs no new field | The steward's sums mix its own spending with the lost sites'. And it misses two sites that are lost together |
| Use retired sites too, and sites with older gaps | A `duplicate` in such a gap would pass for unheard spending, and the customer would be credited too little |

**What the oracle said.** [The stories](an-oracle-for-expiry.md) gained two faults: a migration that lists no earlier spending, and a gap in the midst of a cut. With sites that state nothing, seed 36 had 3 miscredited accounts, and seed 20 had many that were miscredited or unexpired. Both pass now. Of the 36 fresh seeds from 1044 to 1055 and 1060 to 1071 and 1076 to 1087, only 1055 failed. That was the test's own mistake: it judged accounts for which the command says that it has no figure.

**Cost.** The sums grow by some bytes for each account and lost site. The table `heard` has a row for each of those once several sites have gaps. Neither scan was timed at 2 million accounts. That for a migration runs in the writer's turn.

**What is left.** Both cures need version 14. Neither can tell a lost site's own gap from its own heard spending, nor its own earlier spending from its unread end (`CreditsTest.norDoesOneInTheLostSitesOwnFeed`, `.earlierSpendingIsNotTakenOffIfTheLostSiteWasItsSteward`). A migration's spending at a member whose feed has a gap stays in doubt too. The first would need a report to name its last event, and the second a figure that the migration did not keep.
