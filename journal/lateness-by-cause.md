# Late answers of the rebuilt ledger, by cause

Status: current.

**The problem** seemed to be that 22% of random seeds had a late answer, against 10% before the ledger was rebuilt. All figures here are from the simulator.

**Most of that was the sample.** The 10% came from seeds 1 to 60, and the 22% from 600 others. On the same 300 seeds, from 31000001, the old ledger has 54 with a late answer and the rebuilt one had 60.

| Seeds with a late answer, by the checker's cause | `d183e898` | Rebuilt, at `65ab2ea4` |
|---|--:|--:|
| Any | 54 | 60 |
| `extra_hop` | 22 | 30 |
| `unexplained` | 29 | 29 |
| `race_cut_short`, which is a proven limit | 22 | 24 |
| `no_fault`, which fails the seed | 0 | 1 |
| The others together, counted once for each cause | 14 | 16 |

The large counts are the same seeds in both, and nearly all are retries in a partition. The checker's causes go by the faults nearby, so we read the examples and traced messages instead. That found three causes that were new.

## Three causes

1. **One own ID at two far sites,** in 12 of the 300 seeds. The winner now [sends its charge straight to the loser](twin-asks.md#the-losers-answer-was-late).
2. **A withdrawn grant erased every past ceiling.** In seed 31000249 a grant was made and given back within one entry, and a refusal that was proved already waited 500 ms more. A grant now raises only the ceilings that can have counted it: those noted after it, and for an unbound grant only its own site's. The model passed 30,000 games with that.
3. **Small requests starved a larger one.** A top-up covered the smallest claims first. Their grants kept the ceiling up until they were confirmed, so an older request for 4 units was neither paid nor refused for a second, through a dozen top-ups. The oldest 64 claims are now covered first.

Each was added in turn, and run on 22 seeds that had been chosen for these causes. A seed's counts move with any change of timing, so only large differences mean anything.

| Version | Seeds with no late answer | `no_fault` answers | `extra_hop` answers |
|---|--:|--:|--:|
| Before | 1 | 18 | 210 |
| Past ceilings rise | 1 | 10 | 190 |
| That, and the nearer twin is granted (dropped) | 2 | 9 | 188 |
| Past ceilings, and twins are referred | 8 | 6 | 243, of which 128 are in one seed |
| That, and the oldest are covered first (shipped) | 8 | 0 | 92 |

The last two rows also have holds and other changes of the same hours beneath them.

With all three, and the other changes of those hours, 51 of the same 300 seeds have a late answer, 21 of them an `extra_hop`, and none fails. Seeds 1 to 300 have 66.
Seed 164 with operations had 52 late answers, and has none.

## Seventy seeds, sorted

At `25a7267b`, 81 of the plain seeds 1 to 400 had a late answer, and 69 had one that is no proven limit. With [purchases spread sooner](spreading-purchases.md) they are 81 and 70. The goal is 3 in 1,000.
We sorted the 70 of a build between those two by their first late answer, and printed why each kept refusal was not repeated.

| Seeds | Cause | Such as |
|--:|---|---|
| 23 | In a partition, a top-up ended the refusal that was kept for a retry, and a new fetch takes over 150 ms | 66, 177, 307 |
| 3 | Such a retry found no kept refusal for another reason | 194, 210 |
| 17 | No fault mattered, but the last units needed a further hop. In those that we traced, one own ID was at two sites, or a purchase was lent out just as it was asked for | 103, 140, 227 |
| 23 | Cuts, changes of delay or elections came close together. In two of them an answer took 200 to 203 ms | 19, 58, 361 |
| 4 | A site's disks were all slow | 30, 150 |

**None of these was cured.** The first is the largest, and we see two ways, both only argued.
Fetching again at each top-up would leave a round trip after each one uncovered, which is enough to make a busy account's seed late.
Repeating `cut_off` despite the top-up would be in time, and promise 5 allows it. But it refuses units that are in reach, which [was once a bug](bug-kept-refusal-after-a-top-up.md), and a right answer comes before a timely one.

## What remains

- **Rights that cross an ask.** In seeds 7 and 31000231, loans are on their way to a far site, or it sells units, just as its requests run out. Refusals and yeses there take 510 to 670 ms. The traces suggest that the steward waits for those rights to come back, but that is not proven.
- **429 on a slow and lossy link,** in seed 31000111 alone, which the old ledger did not give. It is not traced.
- **Retries in a partition,** which are most of the late answers in either ledger.
