# A credit paid for a grant that a steward had spent in a cut

**Who found it.** A tester's recorded check, on real processes.

**How it showed.** A steward's heir was cut off for 3 s, in which the steward redeemed a minted ID that needed a grant. 20 s after the heal the steward was lost, fenced and credited. The account then redeemed 1,400 of 900 units, though `escrow credit` had printed a last report from after the spending.

**The cause.** Spending takes one of three paths: local rights, a capture and a grant. [The prompt reports](bug-a-credit-paid-for-spent-units.md) covered the first two, since a grant is always reported with its confirmation. But a steward's report goes to itself, and its copy for a cut-off heir is dropped. Nothing sent it again before the ten-minute sweep.

**The fix.** A grant now follows the rule for local rights (`Holdings.queueUnlessReported`). No other code raises a site's spending, apart from a migration.

**The cost.** One more report after a heal, for each account that took a grant in the cut.

**The test** is `SpendingReportsTest.norIsAGrantThatAStewardSpentWhileItsHeirWasCutOff`, which failed before.
