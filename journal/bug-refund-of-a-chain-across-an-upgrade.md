# A refund was never paid, if its chain of duplicates spanned an upgrade

**Who found it.** [The earlier entry](bug-refund-never-paid.md#a-chain-that-leads-to-an-import) admitted it in its last line, with no test.

**How it showed.** An imported ID was charged at a second site 20 hours after a migration, and that duplicate was found under version 12. After the upgrade a third site charged the ID while the second was cut off, and said yes to its refund. The voids then pass the refund on to the imported charge, which no site refunds.

**The cause.** Version 12 told only the second site of the first void. The third site's order was binding, so its yes did not need that site's reply.

**The fix** (`Refunds.mayHaveAnUntoldVoid`, version 14). In a migrated cluster no order binds until the index has settled two windows, which hold every charge that can duplicate one from the first. From then on the ID's record shows whether its use began in the first window, since version 12 told everyone of all later links, and such an ID's orders never bind.
An order that does not bind needs every member's reply, and the second site's shows the void. Such records are now also listed for sites that join.

| Option (argued) | Why it lost |
|---|---|
| Stewards state the old voids at the finalize | The ledger keeps no closed void, and an index may have forgotten the imported charge |
| Replies carry the record's earliest part | It would hide a later part's void from `mayLeadToAnImport`, and turn some `unavailable` into a yes once the first payer is fenced |
| Spare clusters that migrate under version 13 or later | Every site, and each that joins, would have to know the migration's version, to save one day's refunds in cuts |

**What it cost.** After a migration, own IDs' refunds are `unavailable` in a cut for about 54 hours, where it was 27.

**A site that joined later** was not sent the record, if the chain's second link was found before version 14. It still said yes to a fourth charge's refund in a cut that hid both earlier payers.
Such a record cannot be listed afterwards. But the chain ends a window after its last link, unless there is another, and a member hears of that one with the whole use. So in a migrated cluster, a site that is no founder binds no order until the index has settled a window past its first generation under version 14 (`Refunds.mayLackAChain`).

That costs such a site about 30 hours in which its own IDs' refunds are `unavailable` in a cut, however long ago the migration was. To spare it, every member would have to keep the generation of its finalize and tell it.
`norIsOneAtASiteThatJoinedAfterTwoLinksThatWereFoundBeforeVersion14` got the false yes before, and `aSiteThatJoinedADayAndAHalfAgoRefundsInACut` shows that the wait ends.

**Tests.** `AfterAMigrationTest.norIsOneWhoseFirstLinkWasFoundUnderVersion12` and `norIsOneAtTheEndOfALongerSuchChain` got the false yes before the fix.
