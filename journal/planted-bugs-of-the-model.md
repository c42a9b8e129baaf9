# Planting the model's bugs in the ledger

The ledger's model has 53 deliberate bugs. That the model notices them says nothing about whether the code's tests would.
`testing/tools/planted-bugs` had only six of them among its 22, and only the simulator hunted them.

It now has 64 bugs, of which 48 are the model's. **At `83e50c90` all 64 were caught,** in under 13 minutes on four cores of a crowded machine, with `SEEDS=40`. The work found no bug in the ledger itself.

## Which check hunts a bug

| Option | Outcome |
|---|---|
| The simulator hunts every bug | It tests the whole node, but each of the ten catches below took about one to five minutes of a core |
| Every core test runs with every bug | Not tried. `OracleTest` alone takes 214 s on one core when it passes |
| **Each bug names its hunter** | Most catches take a few seconds. With the property `failFast`, `OracleTest` stops at its first failing game |

Twelve of the older bugs moved from the simulator to a core test. So this run does not show that the simulator still catches those, and it now hunts no bug in refusals or fences.

A test's catch counts only if that test passes on the unchanged classes. This control mattered three times. In the first run `OracleTest` failed at seed 4 by itself, and seemed to catch every bug.
Later, two new tests were wrong and failed either way.

## The model's bugs without a counterpart

| Bug | Reason |
|---|---|
| `REFUND_ADDS`, `REFUND_AT_ONE_PAYER`, `REFUND_UNANNOUNCED`, `REFUND_ANY_USE` | The ledger has no refunds |
| `HEARD_BEFORE_RESTATED` | The ledger does not hold `Heard` back until members have restated. The model needs that rule only when a slot moves between live sites, which no command does. Such a command must add the rule |

The others have the model's names, except that `SELL_WITHOUT_TOKEN` is `no-suspension`.

## What survived at first

Seven bugs survived the oracle's first 400 games. Each got a short, directed test instead of more games, so it is not known whether all 2,000 would catch them.
They are `joiner-ignores-ticks`, `refuse-before-restated`, `recovered-under-any-config`, `checked-ignores-generations`, `old-barrier-counts`, `claim-outlives-match` and `settle-before-recovered`.
`report-leaves-tick` got a test without being tried on the oracle.

`parked-id-spends` survived `AnyViewsTest`, which caught it in the old ledger. It still does harm: a smaller retry is paid from local rights, so a race's winner is told `id_reused` after its loser has been refused. A new test plays that story.

## Wrong guesses

- *One edit removes one rule.* `no-barrier` and `no-barrier-for-minted-ids` also survived 400 games, because `Refusals` checks the barrier before `InsufficiencyProof` does. The edits are now in `AskBatch`, which both use.
  `settle-before-recovered` likewise had to remove the wait for the recount, so its survival says little about the oracle. `BugsTest` cannot notice this, since a harmless edit still compiles.
- *Any failure is a catch.* The first `recall-to-refuse` failed with a `NullPointerException` of its own making. The tool accepts any failure of a test, so the failures must be read.

## Results

`OracleTest` caught 30. Its seeds start at 0.

| Bug | First failing seed | Failure |
|---|--:|---|
| `count-unchecked-spending` | 0 | wrong refusal: the ceiling is too low |
| `ceiling-omits-due` | 4 | wrong refusal: the ceiling is too low |
| `voided-without-totals` | 0 | wrong refusal: the ceiling is too low |
| `totals-overtake-confirm` | 13 | wrong refusal: the ceiling is too low |
| `ceiling-omits-lost-net` | 0 | stall: too much is not refused |
| `no-barrier` | 24 | wrong refusal: the balance was enough |
| `no-wait-for-ask-watermark` | 0 | wrong refusal: the ID was charged |
| `unchecked-claim-counts` | 0 | wrong refusal: the ceiling is too low |
| `no-wait-for-positions` | 249 | wrong refusal: the ID was charged |
| `unbound-grant-counts` | 231 | wrong refusal: the ceiling is too low |
| `hasty-loser` | 231 | wrong refusal: the ceiling is too low |
| `hasty-purchase` | 51 | wrong refusal: the balance was enough |
| `joiner-serves-at-once` | 1 | stall: too much is not refused |
| `refuse-before-recovered` | 42 | wrong refusal: the ID was charged |
| `own-claim-counts` | 370 | wrong refusal: the balance was enough |
| `recover-from-one-node` | 6 | too few copies of a charge |
| `recover-before-fence-is-known` | 6 | too few copies of a charge |
| `only-steward-recovers` | 6 | too few copies of a charge |
| `no-suspension` | 18 | overspent: a purchase was credited twice |
| `write-off-omits-due` | 6 | books: the write-off is too small |
| `forget-one-early` | 8 | wrong refusal: the ceiling is too low |
| `settle-with-open-voids` | 83 | wrong refusal: the ceiling is too low |
| `forget-by-generation` | 20 | wrong refusal: the ceiling is too low |
| `void-in-full` | 2 | overspent: a request is not paid for |
| `void-second-arrival` | 2 | wrong refusal: the ceiling is too low |
| `void-adds` | 15 | overspent: a request is not paid for |
| `order-by-site` | 0 | a charge is ordered before one that preceded it |
| `grant-and-its-copy` | 35 | overspent: rights were made |
| `late-grant-dropped` | 164 | stall: too much is not refused |
| `image-lacks-pledges` | 28 | NullPointerException |

Other tests caught 24.

| Bug | Test |
|---|---|
| `checked-ignores-generations` | `ComparisonsTest.spendingCountsOnlyOnceEveryMembersWatermarkHasReachedItsGeneration` |
| `no-barrier-for-minted-ids` | `BarriersTest.aPurchaseThatTheStewardHasMissedIsWaitedFor` |
| `old-barrier-counts` | `BarriersTest.aReplyToAnEarlierBarrierDoesNotCoverALaterAsk` |
| `claim-outlives-match` | `BarriersTest.aGrantThatTurnsOutToBeADuplicateDoesNotCountAgainstAnotherRequest` |
| `refuse-before-restated` | `BarriersTest.aFencedSitesGiftIsNotRefusedWhileItsReceiverHasYetToRestate` |
| `joiner-ignores-ticks` | `GenerationsTest.aNewSiteThatHasHadOnlyHeadersOrdersItsChargesAfterTheMembers` |
| `recovered-under-any-config` | `ComparisonsTest.afterASecondFenceARefusalWaitsForASecondRecovery` |
| `restate-before-copies` | `RacesTest.aWinnerWhoseStewardIsFencedGetsItsGrantFromTheLoser` |
| `sale-untold` | `BooksInAnyOrderTest`, seed 2 |
| `token-ahead-of-ids` | `SuspensionsTest.aSlotThatMovesIsSuspendedUntilItsTokenHasFollowedItsIds` |
| `window-too-short` | `GenerationsTest.aChargeAtTheEndOfAGenerationReplaysForSeventeenMore` |
| `majority-advances` | `GenerationsTest.aCutSiteHoldsEveryGenerationBackUntilItIsFenced` |
| `settle-before-recovered` | `ComparisonsTest.afterAFenceAGenerationIsSettledOnlyOnceTheIndexHasRecovered` |
| `settled-ahead-of-sweep` | `WriteOffsTest.aReturnedDuplicateIsNeverTakenForSpentWheneverItsPayerAndStewardAreLost` |
| `report-leaves-tick` | `ComparisonsTest.aStewardsChargeIsOrderedAfterEveryChargeThatItsIndexHasReported` |
| `watermarks-merged-by-max` | `ComparisonsTest.watermarksOfWhichOneWouldFallAreIgnoredWhole` |
| `watermarks-may-fall` | `ComparisonsTest.eachRangeKeepsItsOwnWatermarksThroughASnapshot` |
| `one-range-is-enough` | `ComparisonsTest.spendingCountsTowardsARefusalOnlyOnceEveryRangeHasPassedIt` |
| `matches-sent-once` | `IndexGameTest`, seed 1 |
| `cursor-outlives-matches` | `IndexGameTest`, seed 2 |
| `rebuild-skips-if-either-is-old` | `IndexGameTest`, seed 0 |
| `parked-id-spends` | `BarriersTest.aWinnerIsChargedInFullThoughLocalRightsCouldPayASmallerRetry` |
| `cursor-outlives-disk` | `DiskIndexStorageTest.damageThatALookupMeetsEmptiesTheIndexInsteadOfGivingAnAnswer` |
| `recall-to-refuse` | `BarriersTest.whatAnOversizedRequestPullsGoesBack` |

The simulator caught 10.

| Bug | Seed | Failure |
|---|--:|---|
| `record-twice` | 1 | rights were made |
| `no-debit` | 2 | rights were made |
| `duplicate-kept` | 3 | rights were lost |
| `broken-pledge` | 1 | rights were made |
| `grant-forgotten` | 1 | rights were lost |
| `findings-ignored` | 3 | a node disagrees with its site on entry 365 of 366 |
| `half-is-enough` | 11 | site 1 applies an entry that only 2 of its 4 nodes have synced |
| `ack-before-sync` | 11 | site 1 applies an entry that only 2 of its 4 nodes have synced |
| `past-deadline` | 24 | an attempt entered the log of site 0 at 3277 ms past its deadline |
| `no-voting-rule` | 20 | a node disagrees with its site on entry 487 of 490 |

## After holds, slices and full indexes

The list has grown to 95. One hunt with 300 seeds caught 93. The exact oracle missed `past-ceiling-keeps-a-grant` and `eviction-outlives-configuration`, so each now has a direct test as its hunter, and a second hunt of those two caught both. That the oracle's games never reach them is a gap in the games.
