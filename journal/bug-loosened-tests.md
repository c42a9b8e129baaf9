# Tests and checks that had been loosened

**How it showed.** An independent check listed the tests that had been loosened after they failed, and the excuses that the checks gave and the contract does not.
Each is now restored, shown to have been wrong, or named here as still loose. None of this changes the service.

## The tests

| Test | What had been loosened | Now |
|---|---|---|
| `RecoveryTest`, after an outage | Twice the usual wait became 200 ms, and late attempts went unchecked | Both strict assertions are back, and are expected to fail: `afterThatOutageFreshCallsWaitAsUsual` and `afterThatOutageNoRetryIsTurnedAway`. Its machines still never stall; `LateSeedsTest` shows what stalls do |
| The simulator's `HostileTenantTest` | A balance had 546 ms, not 500 | Restored |
| `BusyMachinesTest` | A pause of 80 ms is cut short so that it ends within 195 ms | The old test was wrong. The contract forbids `unavailable` before 150 ms, so no service answers in 200 ms through a pause from 130 to 210 ms |
| `FinalRefusalsTest` | A wait of 145 ms dropped the case of a broken connection | Restored, with [the fix](bug-charged-after-hanging-up.md) |
| `PacingTest` | At least 62 entries a second, not 83 | Restored |
| `ChargedMachinesTest` | It judged no lateness | A late answer with no fault near fails it, as in any seed. Seeds that do fail so are in `LateSeedsTest` |
| `SimulationTest` | It passes a late answer with a fault near | Still so. Each is counted by cause, and `LateAfterFaultsTest` and `TimeBoundsTest` hold strict assertions that are expected to fail |
| Its hidden heal | Only one world of several need show `heal_unheard` | That assertion only shows that the case arose, which is up to chance. Every world must give no wrong answer |
| Seeds with operations | Late answers went uncounted; with a fence, `cut_off` and finality went unchecked | All three are checked, and `cut_off` before a join too. They still lose only one site |
| `LossesBounded` | It excused sums lost in a join's census, what a lost site had acknowledged, and any duplicate on a lost steward's accounts | It excuses [what only the lost site knew](bug-what-only-a-lost-site-knew.md), and [duplicates from before the fence](bug-duplicates-before-a-fence.md), which are a known issue |
| `testing/blackbox/loss.py` | It excused IDs that survivors knew | It excuses only those that the lost site alone knew. It takes the write-off as stated, so it does not see those duplicates |
| `CensusInAnyOrderTest` | It allowed second charges of lapsed IDs | Restored, with [the fix](bug-late-duplicates.md) |
| `testing/blackbox/timeline.py` | A leader without a majority may relay for 1 s | The old rule was wrong. The figures that it rejected were the far site's own, and relaying needs no majority |
| Without UDP | `cut_off` is due after 10 s, not one | [A known issue](bug-cut-without-udp.md), whose strict test is expected to fail |
| `testing/tools/planted-bugs` | A bug may survive 1,000 seeds, not 500 | Still so. It measures the seeds and not the service, and `SEEDS=500` gives the old limit |
| `bench` | It warms its driver, and uses `nice` on a crowded machine | Still so. Neither changes what is judged, but both can spare it late answers |
| `one-site-deaths` | Its new seed had never been run | It passes in the simulator with `--scale 0.001`. We did not run it on real processes |

## The checks' excuses

| Excuse | It was given | Now |
|---|---|---|
| `cut_off` under added delay | At every site, while any link had 1 s or more | Never. It is a `wrong_refusal`, with or without a fence |
| `cut_off` after a heal | For the longest round trip and 200 ms, with delay added in the first 50 ms | Unchanged: the contract gives it, since no news of the heal need have crossed before that delay |
| `decider_out_of_reach` | To every own-ID purchase in a partition | Only if its steward is out of reach. `bench` and the simulator name the steward |
| `failover_elsewhere`, `packet_loss`, `link_healing` | For a fault anywhere in earshot, or a heal anywhere at all | Only for a site or link that the attempt may have needed |
| `fetching_rights` | To any `unavailable` after 150 ms, and anew after a failover or heal anywhere | Not to a redemption that local rights covered, and anew only for a site or link that it may have needed |
| `fetched_in_vain` | When the retry was refused | Unchanged. The contract owes the retry a verdict, not a yes, so this is only a count |

The simulator sees in the sites' logs which redemptions never waited for rights and were covered where they were decided. These need only their own site, the deciding one and the route between.
If such a one is late near a fault, and no other cause fits, its cause is `bystander`. `LateTest` and `WrongRefusalTest` have a case for each narrowed excuse but the renewal of a fetch's time.

**What is still loose.** Any other attempt is taken to have needed every site in reach, since any may hold its rights, witness its purchase or relay its messages. `bench` sees no logs, so it takes every attempt so.
Counting those as late would fail runs for what the contract does excuse.

## Late answers during operations

The fault timeline took a site that had yet to join, or had been fenced, for one that is down. All the others then seemed partitioned, which excused `cut_off` and made ordinary waits look late.
Such a site now has no members, and partitions nobody. A fenced site counts as down until the last survivor has ended its census, which holds the others to 200 ms a little longer than they can know.

    ./escrow simulate --seeds 180 --operations

None fails, and 106 have a late answer. In 73 one cause is `absent_decider`: purchases that wait for a lost steward's accounts to be reopened, and IDs minted for a site that is absent.
Of the rest we read a few. They were retries that still found no verdict 500 ms after a steward's loss, `unavailable` before 150 ms, and calls to a node that had no leader. None is traced.
`LateAfterFaultsTest.noAnswerIsLateDuringOperationsForAnUnexplainedReason` is expected to fail for them.

`./escrow simulate --seed S --operations` has also failed for the seeds 7000001, 7410021 and 8840169, on late answers. In the first and the last, some have no fault near them. None is traced, and the second has since passed.
Any change of timing can make one pass by chance, so `LateSeedsTest.noAnswerIsLateDuringOperations` fails if any of them has a late answer, and is expected to fail.

## The tests that later fixes changed

**An independent reading** of the tests that were changed from `a842324b` to `7dc62e89`, and of some earlier changes, found none that hides a wrong answer. These needed more than a look.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `twoFencesAtOnce…` | It asked for one cure, and not for safety itself | Not as first written, which never asked `isQuorum` of the survivors, though a lease goes by that |
| The games of `HostileTenantTest` | For the hostile tenant's long line, yes | Not as first written, which let the ordinary tenant wait for the further entries too |
| `SimulatedNode` | In a join or a census, yes | Not as first written, in which the ledger's own `isQuorum` decided at any time whether an operator helps |
| `Sites.deliver` | Yes, it gave a ledger frames that a node holds back | Yes. In the tests of late duplicates no count of rights is taken while it holds one back, and a ledger that takes a fenced site's frames still fails `RosterInAnyOrderTest` |
| `LongBacklogTest` | Yes, the list of own IDs is no backlog | Yes. Open files and the loop's work still include that list |
| `whenEverySiteLosesPower…`, the stories that call `Sites.meet`, and `aStewardThatTakesNothing…` | No, but each asked for something that a fix has given up, at a recorded cost | Their assertions and limits are the same |
| `LossesBounded` | It was too lax, and took a minted sale in a cut to be in the stream at once | Stricter, but for sales that were never acknowledged. It still excuses a duplicate that two survivors charged before the fence, though seeds 1 to 130 with operations no longer need that |
| Retries at a retired node, after the load | Yes, no service can answer at a machine that is off | Yes |
| `SuspensionsTest`'s operator | Yes, the command does not reopen while a purchase is undecided | Yes. Each game must still end with the accounts reopened |

The changes to `testing/blackbox/selftest.py` are stricter, and those to `FreePorts` judge nothing. With `CI=true`, a missing browser, compiler, Node.js or JDK 17 fails its test.
So does a missing `mount`. One test of `DisksIT` is still skipped without the right to mount, and `ArrivalsTest` with 8,400 file descriptors or fewer, since a build cannot install either.

## Every change since `07b9ba7`

**An independent reading** covered each line that a test, a check or a script lost between `07b9ba7` and `8b297955`, also in tests that were added meanwhile.
Where a change looked looser and the old form was easy to bring back, it ran that form. It found no new wrong answer. What is not named here or above is as strict or stricter.

| Change | The old form, run again | Now |
|---|---|---|
| `CensusTest.aBookThatClosesBetweenTheEndsOfAGiftIsExact` was deleted, with no reason given | Passes | Restored |
| `TimeBoundsTest.aRequestThatBeatNobody…` no longer required the rival's yes in 500 ms, nor `SettlingAfterACutTest.anAccountThatWasIdle…` its purchase's. Both had been narrowed as expected failures, and stayed so after their fixes | Pass | Restored |
| `RefusalsTest.aRetryIsNotCutOffWhileAnEarlierAttemptIsBound` got a far racer in place of a near one | Passes | It plays both |
| `LateSeedsTest` dropped seeds 1643 and 93009084 once they passed | The second is late again | [A known issue](bug-traced-late-answers.md#a-duplicates-units-go-to-its-payer-first), which has its own expected failure |
| A purchase's limit rose in `FloodedSiteTest`, `FoundBySeedsTest`, `HostileTenantTest` and `WaitingInAPartitionTest` | Fail: 102 ms against 100, 209 against 50, 447 against 300, 369 against 273, and 329 against 200 | Looser, and the old limits were not wrong. This is [the cost of witnesses](bug-purchases-of-a-lost-site.md). The last is in a partition, and its caller now asks to wait |
| `DispatcherTest` lets an idle stream take 46 ms from a deadline, not 2 | Not run | Looser. This is [the cost of allowing for slewed clocks](bug-slewed-clocks.md) |
| `RecoveryTest`'s slowest calls after a heal | Not run | The assertion is unchanged, but is now an expected failure and a known issue |
| `MembersIT`, `OldImagesIT`, `MembershipTest` and `RestartTest` retire a founder as the site grows, and the log's and the simulator's sites have an operator who confirms their nodes | Not run | They ask for less. This is [the cost of refusing old images](bug-old-images-overspend.md) |
| `BackpressureTest` fills the lane from another account, and `RacesTest` forces its second fence | Fail | Their assertions are the same. A fix now turns the old stories' calls away, or refuses that fence |
| `LedgerTest` bounds what 3,000 unknown accounts add to an image by 40 bytes, and not the image by 500 | Fails, as three accounts leave 550 bytes | Stricter for a leak, and blind to a fixed size |
| `ReusedIdsInAnyOrderTest` has no upper bound on the cost once a survivor's disks fill and the steward is fenced. `ExpiringIdsInAnyOrderTest` lets a use in doubt be free | Exact bounds fail, at seeds 1 and 2 | Only their newer cases are loose, for [known issues](bug-late-duplicates.md#what-remains). We did not trace those seeds, and the loose bounds could hide another bug |
| `testing/blackbox/loss.py` lets a lookup get 503 after a fence on any account, and not only on an inherited one | Not run | The old rule was wrong, since a lost site may have charged any own ID. A survivor's yes must now be found, which is stricter |
| `testing/blackbox/lateness.py` gives a verdict 500 ms if the one site that seemed down gave a fresh yes meanwhile | Not run | The old rule was wrong, since that yes shows that there was no partition |

The other new excuses in `testing/blackbox/` apply only to new kinds of call or fault.

**The changes from `8b297955` to `286d008e`** were read too, and none is looser.
`LeasesTest.retriesDoNotKeepALeaseThatHasBecomeUntrue` had required a `cut_off` that was [itself a bug](bug-cut-off-behind-a-duplicate.md), and its new story has the same assertions.
`ReturnsAfterSeveralLossesTest` draws other histories in its second game, and its earlier ones still pass.
