# An older gap hid a lost site's spending from the credit

**Who found it.** A tester, on real processes.

**How it showed.** A site spent 500 and retired before the archiver first ran. Another then spent 400 in a cut, all archived, and was fenced. `credit --from-archive` paid for the 400.

**Cause.** One lifetime sum held the archive's debits less the cluster's. The gap left -500 there for good.

**Fix.** `Unheard` keeps the two directions apart. Unheard spending moves only as the write-off does, so a gap before or after a fence leaves it alone. What only the cluster has is kept as `missed`. That may include a write-off whose event was lost, so a later correction of the write-off is taken out of it first.

| Option (argued) | Why it lost |
|---|---|
| A figure for each fence | A retired site that was never read counts as a fence, and an old write-off that is restated later would pass for spending |
| Clamp the sum at 0 | The same restated write-off |
| Have the steward's sums state the write-off | This was the plan. It changes a message between nodes, so it would have waited for protocol version 14. The totals in `write_off` events give the same figure under version 13, unless that very event is lost |

**What is left.** A gap that was first compared together with a fence still hid spending, until [each site was compared by itself](bug-gap-beside-a-fence.md). A sum that release 1.1.0 has already netted cannot be taken apart.

**Test.** `CreditsTest.anOlderGapHidesNoSpending`, and [the stories](an-oracle-for-expiry.md).
