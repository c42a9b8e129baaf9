# Learning how loyal accounts are

Status: current.

**Decision.** From version 13, a steward learns from all of its accounts how much an account's first few requests say about its next (`Loyalty`).
**It helps roaming demand more than the peak, whose share of calls that wait for another site still misses 0.08%.** No placement can meet that.

## The problem

On `peak.json`, 0.096% of the calls wait for another site, so [p99.9 is nearly the slowest local call](waits-on-the-wan.md). After one request at a site, placement gave that site 26% of the odds, and a buyer elsewhere 53%.
On the peak the truth is 98%. Fixed weights that suited the peak had [cost `churn` 14 to 21%](waits-on-the-wan.md#what-we-tried-for-the-yeses), whose accounts move.

## What was tried

[A model](learning-loyalty-model.patch) runs the real placement classes on a book whose messages take no time. It plays a fifth of the `small` and `low` accounts in three seconds, and gave 396 waiting yeses in a million calls, where the simulator gave 394.
Each row is one run with the same seed.

| Yeses that wait, in a million calls | A first redemption | A later one | `low` | All | Transfers per 1,000 |
|---|--:|--:|--:|--:|--:|
| Before | 211 | 105 | 79 | 396 | 17.4 |
| **Weights learnt for each length of history** | 211 | 85 | 77 | **374** | 17.8 |
| The same, apart for accounts that have spent at their buyer | 211 | 89 | 76 | 376 | 17.8 |
| The same as the second row, and a recall costs half as much | 211 | 75 | 69 | 355 | 27.7 |
| A bound: trust the first site almost wholly | 211 | 75 | 71 | 357 | 16.0 |
| That, and recalls cost a quarter | 211 | 64 | 70 | 345 | 39.5 |

With the accounts of `churn`, the model's waiting yeses fell from 6.5 to 5.1% for `roaming`, and from 2.9 to 2.3% for `restless`. Transfers fell by a tenth. We had expected to help the peak and merely not to harm `churn`.

On top of the bound we also varied the constants of the request sizes, the buyer's weight and the pool's odds, one at a time. None gained more than three calls in a million, and we kept none.

The steward learns less loyalty than there is, about 81% after one request, since a site with ample rights reports late and a site with none asks at once. That errs towards the old behaviour.

These are single runs of the simulator, with one node a site, no faults, and the seeds of `testing/tools/compare-placement`. None had a wrong or late answer.

| | Yeses that waited, %: before | After | Transfers per 1,000: before | After |
|---|--:|--:|--:|--:|
| `peak` at 0.03 | 0.0642 | 0.0634 | 18.8 | 19.6 |
| `churn` at 0.02 | 5.73 | 4.66 | 974 | 870 |
| `bursts` at 0.5 | 10.08 | 10.08 | 131 | 131 |
| `silence` at 0.5 | 8.99 | 8.97 | 235 | 234 |
| `uneven` at 0.5 | 1.26 | 1.25 | 508 | 509 |
| `swing` at 0.5 | 0.104 | 0.105 | 35.1 | 35.1 |

A steward needs 500 requests for each length of history, so at these scales it learns late. We did not run the two long cuts, and the tables in `docs/placement` are from before this change.

On real processes the whole peak's share was 0.0938%, against 0.0962% before, in one run each. The later run also had a fifth steward.

## Why 0.08% is out of reach

| Calls in a million | Now | The least with any placement |
|---|--:|--:|
| Purchases, which wait for two witnesses | 250 | 250 |
| Refusals, which must hear every site | 300 | 300 |
| First redemptions, which are placed before anything is known | 211 | About 180, by [an earlier calculation](waits-on-the-wan.md#who-waits) |
| All other yeses | 175 | About 145, the best that we saw |
| **All** | **936** | **About 875** |

**Only a cheaper refusal can meet the target.** In the model, 62% of the peak's refusals come at a site that has refused the account since its last purchase, for more than was then left. Repeating those locally would make the share about 0.075%.
That needs a lease from every site that can raise a balance, since a seller in a cut does not wait for the steward. Purchases, refunds, releases and returned duplicates would all have to revoke it, and a refusal would then rest on clocks. It is not built.
