# A write-off included charges that had been copied

**Who found it.** The authors of [the recount](recounting-a-lost-site.md) admitted both cases. Neither was seen on real processes.

**How it showed.** A lost site's write-off included units that it had spent under own IDs, although survivors had those charges. A full credit paid for them.

| When | Cause | Fix |
|---|---|---|
| The steward's index had stood still for over 18 generations | Totals add older generations to their last figure. The rewind took all of that back, but moved the position back by only 18 generations, so the older charges seemed to be counted | A slot's first steward rewinds a full list to the first unsettled generation |
| The retention period was short | A recount begins at the last settled generation, and takes earlier charges to be in the totals. But a small charge waited ten minutes for a sweep, and generations passed faster | Under a period of less than six hours, own IDs are [reported as minted ones are](bug-a-credit-paid-for-spent-units.md) |

**A mistake in the first version.** Every steward rewound that far. But an heir may not have heard of all that its predecessor had settled, and then counted those charges twice. Games 52 and 1345 of `BillingOracleTest` showed a write-off that was too small.

Recounting every generation that is still kept lost (argued). It would make the scan about ten times as long, and under a period of minutes the charges are gone before the sweep.

**What it cost.** Under a short period there are more reports. The default period costs nothing more. Both fixes need protocol version 12.

**Tests.** `WriteOffsTest.soItIsAfterMoreGenerationsThanTotalsCanTellApart`, which used to assert the wrong figure, and `SpendingReportsTest.norIsAnOwnIdThatIsSettledBeforeAnySweep` fail without the fixes.

## What was left

Version 14 [keeps such old spending as spent](bug-old-spending-was-written-off.md), which needs neither cure that this section asks for.

- **The site is lost while the index catches up after such a stall,** or the slot has had another steward. The last figure may then span settled and unsettled generations, and not all of them are counted again. A cure needs totals without a bound on their list, which is a new format.
- **A full steward has evicted charges of a generation that it could not settle,** and their payer and second reader are both lost. No copy is left to count. A cure needs a third site to stand in for a full reader, as one does for a reader that is cut off.

Three more cures for the first case were argued, and lost.

| Option | Why |
|---|---|
| Enter no generation that is 18 beyond the last settled one | A full index [makes room](evicting-from-a-full-index.md) only once it has read 18 generations beyond its oldest, so it could wait for good |
| Settle nothing until the index has nearly caught up | An index that lags steadily, as under a short period, would never let an ID be forgotten |
| A longer list in the totals | A steward keeps one for each site and account, so a long stall would fill its memory |
