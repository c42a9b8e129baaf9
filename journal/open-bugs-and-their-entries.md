# The open bugs, and the entries that trace them

Status: a record of the list at `b1a99179`. [The known issues](../docs/known-issues.md) are the current one.

That page had grown to 20 KB, since each row gave its remedy, its test's full name and a link to its trace. It now groups the bugs by what a user sees. This copy keeps the way from each bug to its entry.

## Security

- By reading, [a flood of handshakes](bug-one-caller-crowds-out-others.md#what-is-left) from many addresses or through a proxy can get others' calls turned away. Put a rate limit in front of the nodes.

## Stalls

These last until a fault is mended or an operator acts.

| What happens | When | What to do | Test |
|---|---|---|---|
| A call is `unavailable` until the heal, where `frozen`, `cancelled`, a capture's `exceeds` or a hold's 404 is due | [Any site is cut off, and the call is decided at a site over 150 ms away](bug-far-refusals-in-a-cut.md) | Send it to the site of its ID or hold | `FarRefusalsInACutTest.aRetryLearnsThatTheAccountIsFrozen`, `.aRetryLearnsThatThereIsNoSuchHold` |
| `escrow refund ACCOUNT ID` is undecided | [Any site is cut off, and the ID is an own one](bug-refund-command-in-a-cut.md) | Give `--total` | `CommandBugsIT.aWholeChargeIsRefundedAtItsSiteWhileAnotherIsCutOff` |
| A library's cancel of an own ID is `unavailable`, as is its release of one that has no hold | [Its client lists a fenced site](bug-cancels-wait-for-a-fenced-site.md) | Take that site off its list | `LostSiteIT.aClientThatStillListsItCancelsAnOwnId` |
| In a partition, too large a request is `unavailable`. So is [the lookup of an own ID](bug-what-only-a-lost-site-knew.md) that only its payer has | [The duplicate index is behind, and a duplicate's units might cover the request](bug-cut-off-behind-a-duplicate.md) | Retry | `ReturnedUnitsTest.aRequestThatNoDuplicateCoversIsRefusedWhileTheIndexIsBehind` |
| A full steward answers 429 to new IDs, and does not recover as IDs age. Its accounts' refusals and duplicates wait, and their balances stay incomplete. Nothing is lost | [A site is fenced, or is added after a fence, while the steward's backlog of own IDs is larger than the room on its disks](evicting-from-a-full-index.md#what-remains) | Add space, as the alarm says | `FullDisksTest.aFullStewardRecoversWithoutAnOperatorThoughASiteIsFencedMeanwhile` |
| A redemption stays `unavailable` until the heal, or until local rights cover it | [A request is waiting for other sites' units as a cut begins,](racers.md#what-is-left) and a site that is too far to wait for its confirmation is asking for that account too | Retry with the same ID | `TimeBoundsTest.aRequestThatIsTooFarFromItsRivalGetsAVerdictDuringACut` |
| A node stops though its site needs it, and the site waits | [A call reads a rotten page while another node of three is down](bug-unread-rot.md) | Start the node that was down | `UnreadDamageTest.aNeededNodeServesOtherCallsThoughARetryHasReadTheDamage` |
| After a fence, own IDs' refusals are `unavailable` | [Two of the three nodes that hold one slice of an index are down at any site](choosing-index-replicas.md#whom-a-recovery-waits-for), even if those are a small minority | Start or retire them, as the alarm says | `LastCopiesTest.refusalsFollowAFenceThoughTwoNodesOfASliceAreDown` |
| A steward's refusals and duplicates wait until it has fetched its IDs again. With a day of IDs at the peak that takes half an hour or more, by computation | [All three nodes that hold one slice of its duplicate index are down](sliced-index.md#what-remains) | Start one of them, and [keep a slice's nodes apart](../docs/sizing.md#the-duplicate-index) | `LastCopiesTest.refusalsGoOnThoughAllThreeNodesOfASliceHaveJustDied` |
| A request for more than its site can gather is `unavailable` until the heal, where `insufficient` is due | [Several links fail, so that a steward cannot reach some site even through a third, though the caller's site reaches both](bug-partitioned-steward.md#what-is-left) | Mend a link | `BorrowingTest.aConnectedSiteRefusesTooMuchThoughItsStewardIsPartitioned` |
| New own-ID purchases on some accounts are `unavailable` | [A steward has been fenced](bug-what-only-a-lost-site-knew.md) | [Reopen the accounts](../docs/losing-a-site.md#reopening-a-lost-stewards-accounts), and use minted IDs meanwhile | `BeyondTheFaultModelTest.aNewPurchaseUnderAnOwnIdIsCreditedBeforeTheAccountIsReopened` |
| A site's purchases are `unavailable` until the heal, since it may be a new site with a wrong file | [A founder is cut off before any steward has written to it](bug-founders-from-the-file.md#a-new-site-that-its-own-file-calls-a-founder) | Let a new cluster's sites reach each other before you send calls | `SlipsInAddingASiteTest.aTrueFounderThatIsCutOffFromItsFirstStartSells` |
| A site does not start, even if most of its disks are current | [A whole site has run from a backup, and only some of its newest disks are put back](bug-forked-log.md#what-is-left) | Empty the other nodes' data folders, as the alarm says | `ForksTest.twoTrueDisksOfThreeServeBesideAFork` |
| A site does not start, since the others cannot vouch for it | [The first of three sites loses power while a fourth is listed but has not joined](bug-old-images-overspend.md#a-wait-while-a-site-is-listed) | [Confirm its nodes](../docs/recovery.md#when-a-site-waits-for-another-site) | `SlipsInAddingASiteTest.theFirstOfThreeSitesStartsAfterALossOfPowerWhileAFourthIsOnlyListed` |
| A caller's connection can be closed before it has shown its token. For a stock TLS client no design can avoid that | [Strangers flood a port from thousands of addresses, and a caller connects from one that has not shown that node a token](bug-strangers-hold-too-much.md#strangers-on-many-addresses) | Connect again, and keep strangers away from the ports | `ConnectionLimitTest.strangersDoNotEvictTheFirstHandshakeFromANewAddress` |
| A hold is made, but its caller is told `unavailable` until the heal. The same goes for extending a hold | [In a partition, the call is sent to a site over 150 ms from the hold's](checking-holds-and-slices.md#two-stalls-in-a-cut) | Send `Prefer: wait`, or use the hold's own site | `HoldFaultsTest.aRetryInACutLearnsOfAHoldThatAFarSiteHasMade` |

## Late answers

| What happens | When | What to do | Test |
|---|---|---|---|
| Calls that need a steward are `unavailable` or late, and refusals wait until every site has restated | [An operator moves a steward's accounts, or removes a retired site](bug-a-move-fetched-ids-too-late.md#what-remains) | Retry with the same ID, and choose a quiet hour | `SeedsTest.aMoveMakesNoAnswerLate` |
| Purchases expire late, and can be spent meanwhile | [Tens of thousands have one expiry time](bug-slow-expiry-and-export.md) | Spread their times, to about 3,000 a second | `ArchiveBugsIT.manyPurchasesWithOneExpiryTimeAllExpireWithinTenSeconds` |
| A few random seeds in 100 have late answers with no fault near | [An empty account lives on refunds, or a freeze is slower than its caller's timeout](checking-billing.md#the-late-seeds). Not every such seed is traced | Retry with the same ID | `KnownLateAnswersTest.aFarSiteIsRefusedInTimeOnAnAccountThatLivesOnRefunds` |
| A capture or a release waits for the steward, though the account has not run short | [Its site is asking for rights, or half of the balance is reserved](announcing-freed-units.md#holds-of-an-ample-account) | Allow 500 ms | `CallsThatMeetTest.aCaptureOnAnAmpleAccountDoesNotWaitForItsSitesRequestForRights` |
| A write through the Java library takes two round trips, and at high rates can fail | [The site is over 250 ms from the caller](bug-java-far-site.md) | List nearer sites first | `FarCallerTest.aRedemptionTakesOneRoundTripOf338Millis` |
| A refund, a freeze or a forwarded cancel gets no answer in its two seconds, and is then `unavailable` | [A site's links fail and return every second or so](checking-release-1.md#late-answers-that-remain) | Repeat the call | `FoundByTheCheckTest.aRefundOrAFreezeIsAnsweredInTwoSecondsWhileALinkFlaps` |
| A far site's refusal takes up to about 580 ms, with no fault near | [A nearly empty account lives on frequent top-ups](lateness-by-cause.md#what-remains). With 200 top-ups or [refunds](refunds.md#what-is-left) a second, it takes up to 1.2 s | Allow a second, or top up earlier | `KnownLateAnswersTest.aFarSiteIsRefusedInTimeOnAnAccountThatLivesOnTopUps` |
| A request that should be refused is still `unavailable` on its retry after 500 ms | [Two far sites race for the last units while the steward is cut off](bug-cut-off-with-enough-in-reach.md#what-is-left) | Retry again | `TimeBoundsTest.theLoserOfARaceWithoutTheStewardGetsItsVerdictOnItsFirstRetry` |
| A refusal can miss the first retry. On real processes it has taken up to 3 s, which is not traced | [In a partition that hides the steward, an ID is sent to a site far from the one that it was minted for](bug-far-refusal-without-a-steward.md) | Retry again, or send `Prefer: wait` | `WaitingInAPartitionTest.aFarSitesRefusalReachesTheFirstRetryThoughTheStewardIsCutOff` |
| A redemption takes two round trips | [An ID for a far site is redeemed just after its lookup or refusal, over a slow link](bug-lost-hang-up.md#holes-in-that-limit) | Allow for that, or retry with the same ID | `FinalRefusalsTest.aFarIdThatWasJustLookedUpIsAnsweredInTimeOverASlowLink` |
| A plain HTTP caller's `Prefer: wait` ends early, as `unavailable` | [Its own account is flooded with refusals or lookups](bug-a-flood-ends-a-wait.md) | Retry, or use the Java library | `WaitingInAPartitionTest.aPlainCallersLongWaitOutlastsAFloodOfItsOwnAccount` |
| Callers who need a cut-off site are told `unavailable` for 10 s, not one | [UDP is blocked between sites, and then a cut comes](bug-cut-without-udp.md) | Open the peers' port for UDP, as the alarm says | `DatagramsTest.withoutUdpACutGetsItsVerdictAfterItsFirstSecond` |
| Refusals take over 500 ms | [Many requests lose the last units to far attempts that lookups or refusals have overtaken](bug-stale-forward.md#what-is-left) | Nothing; the answer is right | `TimeBoundsTest.twoLosersOfARaceWithAStaleFarAttemptAreRefusedInTime` |
| A retry is `unavailable` once more, where a refusal is due | [In a partition, an account with a far steward is topped up and spent again between two retries](bug-late-near-faults.md) | Retry, or send `Prefer: wait` | `LateAfterFaultsTest.inAPartitionARetryGetsAFarStewardsRefusalAfterATopUpThatHasBeenSpent` |
| In a divided cluster, a call is `unavailable` once | [It follows another site's 404 for its ID within some tens of milliseconds, at a node that is not its part's primary](parts-in-a-process.md#the-old-stories-divided) | Retry with the same ID | `PartsTest.aBackupsStampIsFreshJustAfterAFar404` |
| An answer can be some hundreds of milliseconds late | [A call meets the start of a cut, a heal or a change of leader](bug-late-near-faults.md) | Retry with the same ID | `SeedsTest.noAnswerIsLateNearFaultsForAnUnexplainedReason` |
| For up to a second, the connected sites say `unavailable` where `cut_off` is due | [A node that was paused as a cut began wakes in it, and is slow to read its old datagrams](bug-woken-leader-lifts-a-cut.md#it-came-back) | Retry | `TracedLateAnswersTest.aCutStandsIfAWokenLeaderTakes50MillisToReadItsOldDatagrams` |
| Some answers are late, or `unavailable` where a verdict is due. In a few random seeds, no fault is near enough to explain that | [A site is being fenced or added, or a site's members change](bug-loosened-tests.md#late-answers-during-operations) | Retry with the same ID | `SeedsTest.noAnswerIsLateDuringOperationsForAnUnexplainedReason`, `RefusalsWhileAFenceSettlesTest.aLargerOneIsRefusedBeforeTheSlowSiteHasBeenCounted` |
| Other sites take a pause for the start of a cut, and tell waiting callers `unavailable`. From 200 ms on, no design can avoid that | [A machine that its site's majority needs stands still for 100 to 200 ms,](bug-stale-forward.md#what-is-left) as one-core machines do | Retry, and give each site three nodes or more | `KnownLateAnswersTest.aStewardThatStandsStillFor200MillisIsNotTakenForSilent` |
| A call is `invalid`, which the checks count as late | [Its ID names a site that is not yet in the node's cluster file](bug-known-late-counts-rose.md#the-causes-traced) | Mint IDs for a site only once it has joined | `SeedsTest.noAnswerIsLateForWantOfItsSite` |
| Calls are late or `overloaded` until the load falls, and for some seconds more. A failover can then take 3.5 s. `faults` and `churn` [have not passed reliably](benchmarks-before-1-1.md#a-cut-and-other-faults-at-12-sites) on real processes | [A leader has too little processor time for its load,](slack-on-small-machines.md#what-the-tests-show) as on [one-core nodes at the peak](benchmarks-before-1-1.md#the-whole-customer-on-separate-machines), in [the retries after an outage](bug-slow-leader-after-an-outage.md), or [when 36 cold nodes share 32 cores](bug-peak-after-the-fixes.md) | [Leave spare processor time](late-on-full-cores.md). Use two cores or more, and raise the load on new nodes gradually | `PeakOnOneCoreTest.noAnswerIsLateAtThePeak` |
| Refusals, complete balances and a duplicate's units wait for over 10 s after a heal, even where [the checks](../testing/checks.md) do not excuse that | [A cut under load has left millions of own IDs to compare](bug-settling-behind-a-backlog.md) | Retry, or mint IDs. What remains can be redeemed meanwhile | `BalanceBehindABacklogTest.theBalanceIsCompleteTenSecondsAfterTheHealHoweverLongTheBacklog` |
| Most calls that need a steward get no verdict in time | Thousands of empty accounts are asked for together. A simulated one-core steward decided about 12,500 of 60,000 such calls a second, though it decides them all for one account | Retry with a budget, as the library does, and give stewards larger machines | `StewardOverloadTest.theUsualLoadIsDecidedThoughItIsSpreadOverManyDryAccounts` |

## Open, and not yet shown by a test

- When half of the peak arrives at once at a new cluster on one machine, [tens of thousands of answers are late](the-peak-on-the-new-path.md#the-fifth-no-gain-and-a-worse-start) in its first seconds. The cause is not traced. Raise the load gradually.
- On one-core machines at the peak, [a part's primary can fill up and stay behind](parts-on-one-core-machines.md), which made 2 to 3% of the answers late. Too many parts can sink a small site for good. Use machines of two cores or more, and keep to the number of parts that `escrow init` chooses.
- [A team that is up but cannot work yet](teams.md#what-is-left) gets no stand-ins, so its accounts wait for it. If a site is fenced while a team is lost, that part's duplicate index waits for an operator, as an alarm says. Large pages of a feed can time out at a busy node that lacks their part. Read them from its team.
- In a divided cluster, a primary can [raise an alarm about retired nodes](checking-teams-and-the-vault.md) for a few seconds, when nodes that stood in for a lost team are down as they are dismissed. None is retired, and nothing needs doing.
- After a five-minute cut at the peak, a busy account [can lack a complete balance](screening-by-keys.md#whole-clusters) for over 10 s. A smaller cluster with as many IDs took 11.5 s, and `workloads/peak-cut.json` has not been run since release 1.0. Shed load until the cluster has settled.
- After a flood of calls on empty accounts, [its retries can keep the nodes full for half a minute](credits.md#on-nine-real-nodes), and other refusals are then late whenever a merge runs. A flood at a site that has had no refusal lately [gets few verdicts in time](credits.md#what-is-left). Leave spare processor time.
- Many restarts on a crowded machine [can keep a site of three from serving for 20 s or more](bug-restarts-burn-the-machine.md#the-long-failovers-traced), if one node fails while another is starting. They also make thousands of answers late, as `workloads/churn.json` shows. Restart one node at a time, and leave spare processor time.
- If a busy account runs short during a cut, [its calls can be `unavailable` or `overloaded` for 1.5 s after the heal](checking-release-1.md#late-answers-that-remain), where a second is allowed. The simulator does not show that. Retry with the same ID.
- One archiver has [stored two thirds](archive-rate.md) of the peak's 400,000 events a second on three cores, and 500,000 on six. The sites keep its backlog, and [turn new writes away](../docs/archive.md#the-sites-wait-for-it) if their disks have no room for more.
- With 36 nodes on 32 cores, [the peak falls behind](the-peak-on-the-new-path.md) if the host takes a tenth of the time. On a quiet host a few thousand refusals of the closing audit take over 500 ms, which is not traced. Leave spare processor time, above all at the stewards.
- In `testing/blackbox/run --lab --reuse --holds 10 --seed 311 --duration 40`, 47 captures, releases and extensions near a fault were `unavailable` when the check wanted a verdict. The cause is not traced; a close can wait for a steward that is not yet known to be cut off. Retry them.
- During a cut, a stall of 150 ms at any busy site makes all its open calls `unavailable`. One run of `workloads/peak-cut.json` on one machine [carried the load, but had 47,000 violations in a million requests](ending-an-overload.md#the-whole-file), which we take to be late answers, as [all those of a shorter run](stalls-in-a-cut.md#the-kinds-of-violation) were. [A cure for small sites](stalls-in-a-cut.md) is written but not fully tested. Retry, and leave spare processor time.
- [A planned handover over a slow link](bug-late-near-faults.md#a-handover-over-a-slow-link) turns some far calls `unavailable` on real processes: up to 20 of 74 with 200 ms added each way. The cause is not traced, and the simulator does not show it. Retry with the same ID.
- `escrow fence` has [refused a dead site as not cut off](checks-before-the-new-ledger.md), just after the heal of a cut in which it was killed. That is not traced, and may have gone with [a fix for fences after a failover](reconfiguration.md#a-fence-after-a-failover). Wait a few seconds, and run it again.

## Shown to be impossible

No design can keep these promises as they are worded. Each link leads to the argument.

| What happens | When | What to do | Test |
|---|---|---|---|
| A caller never learns `insufficient`, however often it retries | [Its timeout is shorter than a round trip to the farthest site and three commits,](a-verdict-for-the-retry.md#what-a-repeated-refusal-needs) as 350 ms is at `gru` and `sin` | Allow 500 ms | `ImpatientCallersTest.soDoTheTwoSitesThatAreFarthestApart` |
| A site waits, though two of its disks are intact | [One node of three is dead, and another crashes and restarts](bug-two-intact-nodes-of-three-wait.md). So does a site of 21 whose nodes have all crashed, while one stays dead | Start the dead node, or [declare it lost](../docs/recovery.md#when-a-site-waits-for-a-node) | `AdmittedLinkLimitsTest.twoIntactNodesOfThreeServe`, `.twentyIntactNodesOfTwentyOneServeAfterAllHaveCrashed` |
| A site waits, since its machines may be old images | [Most of a site's machines restart, and no majority of the sites serves within its reach:](bug-old-images-overspend.md#what-cannot-be-cured) in a cut, in a cluster of one site, or when all sites lose power | Mend the network, or [confirm its nodes](../docs/recovery.md#when-a-site-waits-for-another-site) | `VouchingTest.aSiteThatLosesPowerInACutServesWithinThirtySeconds`, `OldImagesTest.aSiteThatLostPowerStartsWithNobodysWord` |
