# A refund is applied by every payer, and merges with voids by maximum

Status: current.

Without refunds a scheduler gave units back as a purchase, so it could make units at will. A refund must be tied to a charge. The difficulty is that an own ID can be charged at two sites, refunded at both in a cut, and only then found to be a duplicate.

## The rule

[The ledger's model](ledger-model/Model.java) had the rule before the code did: every member raises the refunded total of its own duplicates of the charge, and takes back the larger of that and the charge's void. Its four planted bugs are the simpler rules, such as refunding at one payer only.
The code follows it, with these choices.

| Question | Options | Choice |
|---|---|---|
| How does a site find a charge that it did not make? | Poll every site itself, or forward the call to the steward | Forward. It adds a round trip but no message, and only the steward's index knows a fenced site's charges. A site that knows of the charge asks nobody, so it refunds in a cut too |
| Where do the freed rights wait for the steward? | In a pool at the payer, as in the model, or on their way to the steward | On their way, [as for holds](announcing-freed-units.md). A request that waits for them is then paid a round trip sooner |
| Which lane? | Urgent or bulk | Bulk. Each message costs its receiver a lookup, and a cut would fill the urgent lane with them |
| How is `refunded` counted? | Two sums that only grow, or one figure | One. It falls when a void meets a refund, but `returned` rises then, so two totals can still be ordered |

A refund is recorded before the steward has heard, since a void that came meanwhile must see it. Only a refund reads that record, and its reply waits for the same announcement. Its event does not wait, just as a purchase's does not.

Each reply says how much of the total its sender has given back. With no fence those shares add up to the total at least, because each unit of a charge is unvoided at the earliest payer that covers it. So one test finds every charge that no member can refund, whether it is migrated or forgotten.

A refund that is sent to a site without the charge took up to eight hops, and the workload's attempts gave up after a second, so some never ended. A payer now replies to the steward without waiting for `Heard`, since that reply follows the announcement. That leaves six hops, and the workload allows the contract's two seconds.

## Balances

A balance adds the voids that follow its poll. If such a void meets a refund, the balance cannot tell whether its replies included that refund, so it polls again. That needs a duplicate that is refunded before it is found.

## What is left

**A fence** gave four wrong answers, until [every member recorded who owes each refund](refunds-after-a-fence.md). We had avoided that because it costs every site a write for each refund.

**An empty account that lives on refunds** answers late, as one that lives on top-ups does. With 300 redemptions a second and four in five refunded, the simulated p99.9 was 1,005 ms for own IDs and 1,181 for minted ones. With 200 small purchases a second instead, it was 1,166.

## Checks

`BillingOracleTest` plays the exact oracle's games with refunds, withdrawals and freezes, through cuts, joins and fences. `escrow simulate --billing --seeds N` runs whole nodes with them under random faults.

`workloads/peak-holds.json` has been run only in the simulator, at a hundredth of its size with one node a site. In one run of 768,092 requests, nothing was wrong, late or unsettled. Its p99.9 was 183 ms, where `peak.json` had 6.7 ms, because the share of calls that waited for another site rose from 0.09% to 0.12%.
The processor time of a refund has not been measured.
