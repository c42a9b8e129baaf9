# A second reading of the tests that the new ledger changed

Rebuilding the ledger changed or deleted assertions in dozens of test classes. A port can hide a regression by easing a story until it passes.
So the changes to tests and checks since `d183e898` were read a second time, against the decided changes to the contract. Where a reason was in doubt, the old story was run again on the new code.

## A 404 before a join was not final

Two tests in `FenceTest` had demanded `unavailable` for a lookup while a listed site has yet to join. The port accepted a 404, since a new site now charges nothing until every member knows of it.
The independent check's `lookup_before_a_join` failed for the same reason, and we were about to call that 404 true.

It was true when it was given, but not final. An attempt can lie in one of the new site's nodes while its caller gives up and looks the ID up elsewhere. No poll reaches that site, so it charges the attempt once it has joined.
`FenceTest.anAttemptThatANewSiteHeldDuringA404IsNotCharged` showed that. `Reads` again gives no 404 while a site is expected, and the two assertions are back.

## What was restored

| Test | How the port had eased it | The old story on the new code |
|---|---|---|
| `RacesTest.everyRefusalIsRightWheneverTheStewardIsLost` | The steward's charges reached its heir before the loss | It passes without that step, though it had failed when it was ported |
| `LedgerTest.aSiteThatHasRewrittenItsPastIsNotHeededAndStopsServing` | The two histories differed in asks, and no longer in charges | **It fails.** A restored site serves on, since charge streams have no checksum. Both stories are kept, and the old one is expected to fail |
| `FullDisksTest.aSiteThatIsJustBelowItsReserveTrimsItsLogAndGoesOn` | The payer's disks shrank, and no longer the steward's | **It fails.** The steward has no leader 450 s later. Both stories are kept likewise |
| `ReconfigurationTest.anHeirCountsALateSecondGrantOnce` | The write-off was 30 units smaller, which another site held | The old figure holds again, and is what the lost steward held |

Three games had been given allowances for wrong write-offs. [The recount](recounting-a-lost-site.md) removed those.
We also wrote a story for a write-off that is too small, in which a payer is lost with its steward. It passed both before and after the recount, so it does not reproduce the gap that [was argued](write-offs-from-totals.md). It stays in `WriteOffsTest`.

## What was accepted

Most changes follow from the contract: an ID outlasts a cut, a refusal waits for every site, racers share no grant, and a new site serves only once all know of it. These go further, and were judged by reading.

| Change | Why it stands |
|---|---|
| A steward that charged 5 units answers `id_reused` to another site's 7 | Every other site always did, and each payer still replays its own yes |
| A sale that a steward made alone must outlive it only once the bulk lane has crossed too | That lane no longer holds the cut's IDs. The gap is still longer than it was |
| A stale attempt with a grant is charged, where it got `id_reused` | Its caller confirmed it, and the ID costs its larger amount |
| Two stories make a stand-in reader's copy by hand | Choosing the stand-in is now the node's work, which `IndexReplicasTest` covers |
| `RacesTest`'s game of copied grants has up to 440 steps, not 120 | With 120 nothing unsafe happened, but only one request was paid from a copy, and the test wants over six |
| The independent check counts an own ID's period from its latest charge at any site | The contract promises only a least period. But the check stops that period for any node that is down, so it would miss an ID that one dead follower keeps alive |
| Seed 164 with operations may be late | This is a regression and a known issue. The unchanged assertion is expected to fail, and any other failure still fails the build |

## The known issues

| Rows at `d183e898` | Their tests pass | Now the contract | In the fault model | Remain |
|---|--:|--:|--:|--:|
| 14 wrong answers | 11 | 0 | 2 | 1 |
| 29 stalls and late answers | 7 | 1 | 0 | 21 |
| 18 called impossible | 3 | 3 | 2 | 10 |

Two of the 11 pass with other amounts than before, since an ID can no longer expire in their cuts. Three of the seven stalls still occur, by argument, in harder cases than their tests play, and stay listed without a test.
Three "impossible" rows were cured with their assertions unchanged. Their arguments assumed that an ID must expire on time, or that every overtaken caller must be served, and the contract has given those up.
Of the ten that remain, none rests on either assumption, and we found no way round them. That judgement is from their rows and their tests' stated reasons, not from a new reading of each entry.

## A replayed ID that was not copied

One story of `BeyondTheFaultModelTest` is outside the fault model only by its letter. A connected steward replays its own charge to another site, and is lost before the stream has left.
Only one site is lost, and a survivor has a record of the charge, so a design could keep it: that site could hand the record to its own index. It was therefore listed as an open bug, and [has since been cured](replayed-charges.md).

The stories of three lost sites are a chosen price and no impossibility, since more copies would cure them. Only those of sites that are destroyed while cut off cannot be cured.
