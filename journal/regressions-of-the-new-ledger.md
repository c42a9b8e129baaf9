# What the first full test run found in the new ledger

These simulator tests passed on d183e898, and failed once the ledger had been rebuilt. All figures are measured in the simulator.

## `cut_off` for an ID that a site in reach had charged

In a partition, a steward said `cut_off` in the entry that brought the ask, before its index had compared the ID. So a reused ID got `cut_off` instead of `id_reused`, and a retry would have missed its replay (argued).
The refusal now waits for the comparison as a grant does, for at most 50 ms. A charge that has yet to reach the index is still missed (argued).

The first version scanned each batch for claims that were being compared, and took 4,099 steps a request where `HostileTenantTest` allows under 4,000. Looking only at the next claim to refuse gave 4,000.
Skipping the gathering for a line with nothing to pay gained nothing. Finding an ask's steward once instead of twice passed, so that test has almost no margin.

## A void, and then a recall

In seed 227 a request took 772 ms with no fault near. A trace showed that the account's last unit was in a duplicate at a site 260 ms from the steward, there and back. The void took one round trip, and the recall another.
A payer now offers voided units at once if it knows that a request waits. The same request takes 514 ms, which is still late.
A payer that served its own parked request would be in time (argued), but it would have to withdraw the ask first. That was not tried.
[An earlier trial](duplicate-grants.md) of such offers made one seed with operations worse, and those seeds were not measured again.

## A far balance beside a flood

A balance from sin crosses the link to iad four times, which takes about 482 ms. The old ledger was at the limit already.

| Version | Slowest of 15 balances |
|---|--:|
| d183e898 | 500 ms |
| The new ledger | 501 ms |
| The poll and its reply wait 3 ms for a packet, instead of 15 | 501 ms |
| The forwarded read and its answer do so instead (shipped) | 491 ms |

## A flooded leader turned calls away

With syncs of 48 ms, the leader itself refused 1,909 of 320,000 calls, which its followers should have held back. The first guess was that the index's syncs delayed the log's, but simulated syncs overlap.
A trace showed one wave of entries that took 145 ms to commit, where the others took 97. A new segment of the log synced its data, and only then its name.
The old build did so too, and passed all the same. The two syncs now run side by side. The leader refuses none, and the slowest yes fell from about 350 to 320 ms.

## Two stories that the read barrier changed

One expected `insufficient` within 50 ms while a third site was silent, which [the barrier](read-barriers.md) forbids. It now expects `unavailable`.
The other made a purchase while a refusal was on its way. The refusal now leaves a round trip later, so the purchase has moved by as much.

## What remains

`LateSeedsTest` has an expected failure for each of these. Neither is traced.

- Seed 39 has nine unexplained late answers, such as a 429 that comes 340 ms after slow links have recovered.
- Seed 7 has nine late answers of up to 582 ms, probably from [top-ups during a barrier](read-barriers.md#top-ups-during-a-barrier).
