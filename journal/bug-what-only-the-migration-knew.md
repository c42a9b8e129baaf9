# What only the migration knew

**Who found it.** A tester who ran the operator's procedures one after another on real processes, and compared every answer with a model. Each procedure had passed its own tests. No test had followed a migration with a join or a move.

**How it showed.** No fault was needed.

- A move to a site that had joined under the old release credited an old payment's retry again, so that 1,800 of 900 units were redeemed.
- A move or a drain forgot the payments that `reopen` had blocked under the old release.
- A site that joined after the migration acknowledged the refund of an old job in a cut, and nobody paid it. While connected it refused that refund but recorded the debt, which a later credit paid.
- Such a site, as a new steward, told the retries of old jobs `insufficient` until it had fetched their IDs.

**The cause.** `LedgerImport` builds a state that no history of messages leads to, and the protocol passes on only what its own history can have made. This is every fact that only the import sets or omits:

| Fact | Did it reach a later site or steward? |
|---|---|
| Generation 0 is imported (`Generations.firstIsImported`) | No. That explains both the refunds and the refusals |
| Every member has had the purchases' IDs since it joined | The handover assumed it, and the old release had not seen to it |
| Some ID is blocked here, which forbids a move | No. The old release had no such note, and the import wrote none |
| Totals, credits and names | Yes, with the books |
| Large accounts | Yes, by `Headroom` |
| A fenced payer's charges, which each steward lists as its own | Yes, with that steward's stream |
| How long a lost site's IDs are in doubt | Not needed. A new site starts that time afresh when it learns of the fence, and a test now shows it |
| Tokens and suspensions | Not needed. A suspended slot cannot move, and an heir suspends it afresh |
| Minted IDs and the clocks | Not needed, since they belong to one site |
| The write-offs that the opening balances leave out | As far as those of any earlier fence do (`WriteOffEvents`) |

## The fix

It is in version 12, at which a migration now begins. A cluster that 1.0 migrated takes the same steps when its upgrade is finalized, so there is one path for both.

- `Ready` says whether generation 0 is imported. Every member sends that to a new one ahead of its restatement, and a site that learns it passes it on.
- The handover's last stage sends every member the imported IDs that this site sold or blocked, and those of fenced sellers. It does so again after a fence. No slot moves before that stage has ended.

| Option | Why it was not taken |
|---|---|
| Give every site all exports' IDs in the conversion | It cannot mend a cluster that is already migrated |
| Write the missing note if the import has a block | A block lies under a key that is derived from a hash, and cannot be told from a purchase of one unit |
| Forbid all moves for 30 days after a migration | It would also forbid drains, and would not help an heir |

**A mistake on the way.** The list of purchases takes an ID each time that it is heard of. The first draft passed on every imported ID of a fenced seller in the list, so each fence would have multiplied them by the number of sites. A site now passes on only what it had when it learned of the migration.

**What it cost.** Each old purchase's ID crosses the bulk lane once to every member, and a fenced seller's once from every member. Its receivers keep it for a new 30 days, in which its reuse is a replay there. Moves wait for that copying. Redemptions are not touched.

**What is not mended.** A payment that 1.0 has already credited twice stays so. A debt that it recorded for a refused refund is part of a sum, and cannot be picked out.

**Tests.** `AfterAMigrationTest` plays each case for a new migration, and for one by 1.0 that is upgraded before or after the join or the move. Without the fix 15 of its 18 cases fail; the other three are those of the lost site's IDs.
