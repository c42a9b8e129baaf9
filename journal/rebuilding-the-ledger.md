# Rebuilding the ledger

Read this first: it says why the ledger was replaced, what that cost, and which entry has each part. [The protocol](../docs/protocol.md) describes the result.

**The problem.** At `d183e898` the README listed over a dozen open wrong answers, and several earlier fixes had caused new ones. Most had one of two causes.
Clocks decided whether two charges were one request, and a steward's memory decided whether a duplicate was returned. A clock can stand still, and a steward can be lost, so each patch had a further exception.

**The choice** was between more patches and rules that need neither. We took the second, and changed over on one branch with no switch, since two sets of rules could not have shared a log.

## The rules
[`ledger-model/Model.java`](ledger-model/Model.java) is their executable model, for one account. `java Model.java 20000` plays that many random games. Change it before changing a rule.

| Rule | What it says | Entry |
|---|---|---|
| 1 | One entry spends rights, stores the ID and appends it to a stream | [charge-streams](charge-streams.md) |
| 2 | IDs expire by generations that all members advance together | [generations](generations.md) |
| 3 | Two other sites fetch each stream, outside their logs | [carrying-charge-streams](carrying-charge-streams.md) |
| 4, 5 | An index compares the streams, and logs matches and whole vectors of watermarks | [duplicate-index](duplicate-index.md), [its files](duplicate-index-files.md) |
| 6, 7 | Only the payer voids a duplicate, and books are sums of totals that only grow | [cumulative-totals](cumulative-totals.md), [balances-amid-voids](balances-amid-voids.md) |
| 8 | `insufficient` needs a read barrier | [read-barriers](read-barriers.md), [oversized-requests](oversized-requests.md), [duplicate-grants](duplicate-grants.md) |
| 9, 12 | A settled generation is forgotten, and a token guards purchases | [copying-sales-and-books](copying-sales-and-books.md) |
| 10 | Fences and joins are one procedure | [reconfiguration](reconfiguration.md) |
| 11 | A write-off follows from the totals and the surviving charges | [recounting-a-lost-site](recounting-a-lost-site.md) |
| 13, 16 | Every payer applies a refund, and every member records who owes it | [refunds](refunds.md), [refunds-after-a-fence](refunds-after-a-fence.md) |
| 14, 15 | A full index reads on and evicts, and a node without space sheds its newest records | [evicting-from-a-full-index](evicting-from-a-full-index.md) |

The model was changed three times while the code was written: for claims and past ceilings, for a recovery that outlives a restart, and for the recount. The three were tried apart, and then together in 20,000 games with no failure.
The migration's rules are not in it. 

## One slot for each steward
The design had 16 slots for each founding steward, and spread 30 hash ranges over a site's nodes. Both were cut down before any code was written, by argument.

| | 16 slots a steward | One slot a steward |
|---|--:|--:|
| Streams at each payer, with five stewards | 80 | 5 |
| Vectors of watermarks at a steward | 480 | 30 |
| Second readers' load | Even | Even, since each steward is the next one's |
| An heir's load after a fence | About 1.25 times | Twice, as before |
| Accounts that change steward in a migration | Depends on the hash | None |

The ledger still keeps a vector for each range, but three nodes hold all of a slot's ranges. So a large site's index nodes need as much disk as a small site's.

## What it cost
- **Wrong answers.** Of the README's 14, eleven now pass their tests, two lie outside the fault model, and one remains. Three new ones have since been cured: [an uncopied replay](replayed-charges.md), [an unnoticed restore](stream-checksums.md) and [a refused twin](twin-asks.md).
- **Size.** We expected `core` to lose 3,000 lines. It grew from 20,627 to 22,249, and has 60 kinds of message in place of 77. The estimate counted what would go, but not the index, the recount, the import, or that a Protocol Buffers `save` and `load` is longer than a packed one.
- **Late answers.** A refusal now hears every site, and racers no longer share a grant. Of 600 fresh seeds at `e4a5ba1c`, from 31000001, 130 had a late answer. The old ledger had one in 6 of seeds 1 to 60, but [on the same seeds the gap was small](lateness-by-cause.md). The model has no time in it, so it could not show this.
- **The peak** has [its own entry](peak-on-the-new-ledger.md).

## What found the bugs
The [exact oracle](exact-oracle.md) found no fault in the rules that the model covers. Every real fault lay in what the model leaves out, and something else found it: the simulator's bounds on losses, old stories of full disks,
the check on real processes, and [a second reading of the changed tests](reading-the-changed-tests.md). That reading restored three stories that had been eased, and two of them were hiding regressions.
We had also agreed to a new 404 before a join as harmless, until the second reader showed an attempt being charged after it.

The full peak was first tried on a crowded machine, where it showed nothing, and on a quiet one only when little time was left. It should have been the first thing measured once the code compiled.
