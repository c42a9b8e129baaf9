# An exact oracle over real ledgers

The ledger's rules were first checked in a model, which leaves out pledges, borrowing, witnesses, reads and snapshots, and cannot show that the code follows it.
The older random games judge mostly at the end, when all is quiet. So a ceiling that is too low for a moment goes unseen, unless a caller happens to ask for just that amount.

`OracleTest` plays the model's games on real ledgers and real indexes, and judges after every entry. A game has 2 to 7 sites, up to three fences, joins, suspensions, restarts from snapshots,
and a few IDs that are repeated for several retention periods. Links stall, index disks are lost, and reports are lost, repeated and reordered.

## How it knows the true balance

| Option | Outcome |
|---|---|
| Read the sites' totals | They are what is under test |
| Add up the rights that are held and in the lanes, as the model does | A pledged loan is in a lane and in the pool at once, so the oracle would have to repeat that protocol |
| **Infer each arrival from the change in what a site holds** | It needs only sales, charges, returns and departures. A gain in an entry without a frame is itself a failure |

A refusal may rest on a grant that is still on its way. The oracle does not decide which grants are safe to count, since that would repeat the rule under test.
It notes the grants that were open, and checks at the end of the game that enough of them were spent.

## What it found

It found no wrong answer in 12,000 games, which took 107 s on four cores. They had 195,746 refusals, 75,172 returned duplicates, 14,238 joins and 15,347 losses of index disks, and 1,033 of them had three fences.
Its three false alarms were its own mistakes:

- It took a sale to happen in the entry of its request. A new site parks purchases, so four of 300 games seemed to make rights.
- It expected records to be forgotten as soon as their generation was settled, though `Settled` waits for a sweep. That failed 29 of 300 games.
- It let a new site's index store records before that site had heard of an earlier fence. The records came from a fenced site that ran on, and nothing is promised about those. That failed two games in several thousand.

## Planted bugs

A passing oracle proves little, so 19 bugs were planted in the ledger, one at a time, for up to 2,000 games each. The first version missed five.
A ceiling has slack from unreported spending, which hides most errors in a restatement. So the oracle now compares the transfers from fenced sites exactly, and checks that the order of charges follows causality.
Generations also pass as fast as the ledger lets them, and a steward may be fenced just as it refuses a race's loser. Those changes were measured only together.

The table gives the first game that failed.

| Bug | Game |
|---|--:|
| A new site serves at once | 4 |
| A slot is complete before members restate | 1 |
| `Restated` counts under any configuration | 55 |
| A fence that leaves the steward in place restates no totals | 403 |
| A header's generation is ignored | 1 |
| A header's tick is ignored | 1 |
| A site restates before grants' copies have come | None |
| A duplicate is voided in full | 1 |
| The ceiling omits what is due | 1 |
| Unchecked spending counts | 1 |
| Checked positions ignore generations | 458 |
| A refusal does not wait for recovery | 238 |
| A refusal does not wait for its barrier | 25 |
| A refusal does not wait for the barrier's positions | 131 |
| A refusal does not wait for its ask to be compared | 1 |
| A claim outlives its match | 85 |
| Generations are a ninth too short | 232 |
| A generation is settled with open voids | 105 |
| A grant and its copy are both taken | 369 |

The one that it misses needs a fence between the two hops of a copy. `RacesTest.aWinnerWhoseStewardIsFencedGetsItsGrantFromTheLoser` catches it.

It does not cover `cut_off`, stale attempts, several accounts, full disks, changes of preference lists or time limits. Other tests do, apart from the changes of lists, which no command makes yet.
