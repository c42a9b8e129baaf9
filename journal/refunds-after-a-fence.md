# Every member records who owes each refund

Status: current.

## The problem

Four wrong answers came from a refund that met a fence. It was refused and not written off; it was acknowledged and then taken back by a void; it counted twice; or it was refused and yet partly paid. Each had a test that was expected to fail, and [an independent check](checking-billing.md#refunds-that-a-fence-loses) had shown two on real processes.

They had one cause. The write-off took a lost site's refunds from its totals, which are one sum. No survivor could tell which refunds that sum included, so none could add a missing one or take off a repeated one.

## The rule

**Each unit of an own ID's refund is owed by the earliest payer that charged it, and every member records that. The units that only fenced sites owe take the place of what their totals show.**

- An order already went to every member. It now names the payers that its site knows of, each with its *part*: the units above its void, up to the total.
- A payer whose true part differs from the order's tells every member. So does one whose refunded charge is voided, and it names the earlier payer. Both need a duplicate, so an ordinary refund has no further message.
- Both bounds of a part only rise. Statements therefore merge in any order, and a repeat changes nothing.
- A member keeps each statement until its origin says that all have it, and passes it on if the origin is fenced. Sales already did that, and both now use `LazyBroadcast`.

Payment is as it was, so the record cannot make a right. It affects only `refunded`, `purchased` and the write-off.
A refund no longer has to wait for its units, either. If their payer is cut off, the answer is `complete: false`, and they come back after the heal or through the write-off.

## Options

These were argued, and only the last was built.

| Option | Why it lost |
|---|---|
| Replay the unanswered orders at the fence | The lost site may have applied and reported one without its reply arriving. A retry after the fence cannot be told from a new refund |
| Write off the sum of all orders, less what the members have paid | It is exact at rest. But every refund in flight looks lost, on every account and for ever after the first fence, so a credit could be too large |
| Let the payer copy each payment to every member | It doubles the messages and the writes. Totals also overtake the copies, so it needs a second figure with its own order |
| List refunds in the charge streams, and recount them | It would reuse the copying and recovery. But totals would need a figure for each generation's refunds, settling would wait for orders, and the index's files would change |
| Send every void to every member | Payers would then never need to speak. But each duplicate would cost twelve messages, refunded or not, and a long cut makes millions |
| **Record the parts, with a sum for each set of payers** | A refund moves its total and its payer's part in one entry, so nothing looks lost while it is in flight |

The sums are by *set* of payers because two sites can both claim a unit until a void decides. With a sum for each site, a fenced site's refunded duplicate would count beside the survivor's charge, which was the third bug.

## A yes that is ahead of its payment

Saying yes while the payer is cut off was a new wrong answer, which the independent check found within minutes. After the heal, the steward's poll reached the payer ahead of the order. For about 150 ms, 8 of 30 accounts were refused the refunded units, or had a complete balance without them.
Neither the model nor the oracle saw it, since both counted a refund only once it was paid. The oracle now counts it from its yes, but its games did not meet the case in three minutes with the bug planted. So only `RefundsTest` and a black-box spot guard it, and the model lacks the rule.

| Option | Verdict |
|---|---|
| Say `unavailable` again | It breaks the documented `complete: false`. It also leaves a refund that was paid on a duplicate, whose void can overtake the order (argued) |
| Pass no barrier until the bulk lane has drained | Every account would wait behind a cut's backlog (argued) |
| **Report the units as promised, until a marker has gone round** | Only the accounts with such a refund wait, and only for requests that it could cover (`RefundPromises`) |

The marker goes through the steward because a payer that still takes its steward for cut off does not wait for it. A reply straight to the origin could then end the promise before the steward had the units.

## A site that joins

A new site has missed the earlier orders, and stored IDs cannot be listed for it. So the figure comes from the steward only if that is a founder, and otherwise from the oldest member.
The model's planted bug that asks the newest site fails in game 398.

That leaves a cluster that loses every site older than some newcomer. The newcomer then starts from the totals that were copied to it as it joined. Those lack a refund that was in flight or unpaid then, and a refund from before the join that is repeated after it counts twice.
[The fault model](../docs/guarantees.md#the-fault-model-for-whole-sites) lists this.

## Cost

These figures are computed, and were not measured. Each member stores one more record for each refunded own ID, and makes one more lookup. An order grows by about 12 bytes.
An account that has had such a refund has a row at every site, with two numbers for each payer. Redemptions and minted IDs' refunds do no more work.

A paid refund used to be acknowledged after a second even if no site had replied. It now also waits for one other site in reach to have recorded it.

## Checks

The model got the rule first. It passed 200,000 games, in which 8,283 IDs' refunds were checked to the unit after a fence, 2,177 of them written off.
Each of seven planted bugs was caught within 12,000 games. One of them is the earlier rule, which fails in game 19.

`BillingOracleTest` now checks `refunded` after fences, which it did to the unit in 290 of its 2,000 games. Every fourth seed of `escrow simulate --billing` has refunds and a fence, and repeats the acknowledged refunds afterwards. `BillingBugs` plants nine mistakes, each of which is caught.

Further games of the oracle found two more faults, at about one game in 3,000.

- A lost site's charge had been voided by another lost site's, of which no copy survived. A later rise of the refund named only the voided charge, and nobody was left to pass it on. A part now remembers how much it has voided, and follows such a rise by itself.
- A lost site had paid a refund and passed the rights on, and its order was lost. The record then took the refund off, and the rights counted as a forgotten sale. The record now takes off no more than the write-off has.

The independent check found two more on real processes.

- **A surviving site halted after a fence.** It had passed on and dropped a lost site's messages, and a later one from another survivor then trimmed that spool backwards. The oracle's spool in memory allowed that, and now checks what the real one does.
- A repeated refund had a second event. The order took a survivor's voided duplicate to have stood, so the lost site's debt fell and rose again. Such a fall is now remembered.

After those cures, 4,000 fresh games with billing and 3,000 with moves passed.

## What is left

Game 9336 of `BillingOracleTest` last failed with one unit too many among the sales, after two fences. By reading, that unit came from a refund whose news was lost with its site, which is beyond the fault model. That is not proven.

A write-off can be too large for one trip between sites, while a refund's call is open. That takes three charges of one ID, of which the middle one is the fenced site's. It is argued, and no test has shown it.
