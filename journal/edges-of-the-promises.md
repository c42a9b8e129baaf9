# The edges of the promises, and the tests that guard each

Status: current.

[The guarantees](../docs/guarantees.md) give each promise's reason and the limits that a caller or an operator must know. This entry has every known edge, with the entry that argues it.
*Planted* names the bugs that `testing/tools/planted-bugs` puts into the shipped code, to show that a check catches them.

## 1. Nothing is overspent

**Tests.** `overspent`; the simulator's `RightsConserved`, as it goes; `OracleTest`; `AnyOrderTest`; `AnyViewsTest`; `testing/models/escrow.pml`.
Planted: `record-twice`, `no-debit`, `broken-pledge`.

**Limits.** If a majority of a site's disks go back in time together, it stops as soon as another site can tell
(`DisksIT`). Until then, or if none can, it may spend rights again. A longer past that it has since written hides nothing that another site has read, since lanes and [charge streams](stream-checksums.md) have checksums.
If a majority come back empty, the site [waits for those disks, or for an operator](bug-emptied-majority.md).

## 2. A yes is durable, and a retry counts once

**Why.** An entry is answered only when more than half of the site's nodes have synced it: 11 of 20 (`Followers`). A restarted
node counts for nothing until it holds all that it may have promised (`Recovery`), and a copied checkpoint is verified first.
Its admission supersedes its earlier runs, so of [two machines that run as one node](bug-replaced-machine-returns.md) only one counts (`CrashVector`). A site is founded
only if every node that it ever listed is blank. A change of members never passes through a smaller site than both its ends (`Membership`).
Old images do not start a site: a roll call also needs machines that have stayed up (`Mark`), or the word of another site (`Vouching`) or of an operator. A site remembers each ID that it charged.
A minted ID has one deciding site. A caller's own ID may be accepted at two. The steward's index then finds [the duplicate](../docs/protocol.md#a-duplicate), and the later payer takes it back (`DuplicateIndex`, `Voids`).
Own IDs expire by generations, which all sites advance together, so no cut, outage or wrong wall clock ends one early (`Generations`).
A site's retention period is the one that a majority of its cluster files give, not the leader's own (`ReplicaComparison`), and all sites keep to the longest.
An attempt does not enter the log after its deadline, which is stated on the receiver's monotonic clock. The library takes a sixth off a caller's timeout, since [clocks may be slewed](bug-slewed-clocks.md).
**A refusal, or a lookup's 404, is final** for the attempts that were told `unavailable`, timed out or lost their connection before it was asked for.
Every call that changes anything carries a date: that of its [stamp](../docs/api.md), or else the earliest time at which it can have reached its node (`Arrivals`). If such an answer for its ID may have come after that (`Staleness`),
it is [applied only once its caller is found to be still waiting](bug-charged-after-hanging-up.md) (`StaleAttempts`). [Only the caller itself can say so](only-the-caller-revives.md), on a stream, as the Java library does. An HTTP or unary attempt is told `unavailable` instead, and its retry is served.
Whether a refusal may have overtaken an attempt [rests on which entries its sender had seen](bug-suspended-machines.md#order-in-place-of-clocks) (`SeenEntries`), as well as on clocks.

**Tests.** `lost`, `charged_twice`; the simulator's `SyncedByMajority`, `DeadlinesKept` and `Histories` (all replicas agree);
`ReplicationTest.halfOfAnEvenSiteIsNotAMajority`; `RestartTest.nineOfTwentyLoseTheirDisksAndThenAllLosePower`; `AbsentNodesTest`; `TwinsTest`; `ReplacingSeveralNodesTest`; `OldImagesTest`; `VouchingTest`; `LargeSitesGameTest`; `FoundingTest`; `DiskStormTest`; `StaleAttemptsTest`; `FinalRefusalsTest`; `AbandonedCallsTest`; `StampsTest`; `PausedListenersTest`; `VanishedCallersTest`; `DeposedForwarderTest`; `RetentionSettingTest`; `GenerationsTest`; `IndexGameTest`; `LateDuplicatesTest`; `ExpiringIdsInAnyOrderTest`; `IdFromTheFutureTest`; `FullDisksTest`;
`FaultsIT.killingEveryProcessUnderLoadLosesNoYes`; `FaultsIT.anIdSentToBothSidesOfACutIsPaidForOnce`; `testing/models/rejoin.pml`; `testing/models/twins.pml`.
Planted: `half-is-enough`, `ack-before-sync`, `no-voting-rule`, `image-lacks-pledges`, `grant-forgotten`, `parked-id-spends`, `past-deadline`.

**Limits.**
- **A site that loses its majority to restarts waits for all of its nodes, or for all but one if their number is even.** With one of 3 dead, restarting another stops the site
  until the first returns, since the restarted one cannot tell that its disk is current. An operator can [declare a node lost](../docs/recovery.md).
  That node then counts among the minority of disks that may be bad.
- **A site most of whose machines have restarted [waits for another site](../docs/recovery.md) that reaches a majority of the sites and has reached it in the last hour,** or for one command. So does a cluster of one site.
- **A new site waits until an operator [founds it](../docs/installing.md),** since its nodes may be empty images of a site that serves.
- **A site's only node must not run on two machines** that both have its data. Other sites [keep a copy from starting](../docs/recovery.md) only if they hear the first machine then.
- **A machine that is restored with its memory must restart its node before it rejoins the network.** It otherwise counts, unless it leads and a follower remembers more.
- IDs are kept for the retention period: 24 h by default, and at least 30 days for purchases. After it a minted one is `expired`. An own ID is new again once it is forgotten.
  For a redemption that takes 25.5 to 27 hours by default, from its latest charge at any site. So an ID that is sent to one site after another can stay free for longer. A purchase's ID does not age while its site is off.
- **While any site is cut off or down, no site forgets a redemption's own ID,** since that site may have charged it too. A reused ID counts as a retry for that much longer.
  That [takes disk space](../docs/sizing.md), and a site whose disks fill turns new IDs away.
- With a period under two hours, a caller whose clock is slow by more than the period is told `expired`. So is any caller at a site whose clock is that fast, if most other sites' clocks are too.
- A site stores 96 bits of each ID's keyed fingerprint, so a new ID can be taken for an old one. At 107,000 a second against 12 billion stored, that happens once in two million years.
  Filters never decide an answer: a match is always read from the disk.
- If a site's clock and a caller's are both hours ahead, the site may accept IDs minted in the future. It [keeps those until their time comes](bug-ids-from-the-future.md) (`EarlyIds`).
  If they had expired by every site's clock before the error ended, or it had no room for them, it calls fresh IDs of the same times `expired`.
- An own ID accepted at two sites is paid for twice until the steward has compared both charges, and both yeses may say `replayed: false`.
  If their amounts differ, each payer replays its own, and answers the other with `id_reused`. A lookup states the larger.
- A lookup calls an own ID charged only once a second site has that charge, so the ID outlives its payer (`ShownChargesTest`). The lookup is `unavailable` while the charge lies in a backlog, as after a long cut, and can be while the steward's index is down.
- An account that had over 150 trillion units before protocol version 13, or that an operator has credited beyond that, buys only with every site's consent, so that it stays within 2^53 - 1. In a partition its purchases are `unavailable`.
- `replayed: true` says that the ID was charged, not that the caller was told. An attempt that [cannot tell](sending-twice.md) whether the charge was its own gets `unavailable`.
- A refusal is final for an attempt that its caller gave up on only if the attempt had reached the node by then.
  A request with no date (HTTP without a stamp, unary gRPC, or a batch without `sent_node_nanos`) that a proxy holds, or TCP resends, until after a top-up [cannot be told from a retry](bug-charged-after-hanging-up.md#what-cannot-be-cured). The libraries date their attempts, so they have neither limit.

In a divided cluster, [the vault](the-vault.md) takes the place of whole copies of old entries. `VaultTest` decodes every part from either half of sites of 20 and 60, and the divided storms count the fragments on the disks after every fault.

## 3. Ten seconds after a heal, the books balance and any site can redeem all

**Tests.** `unsettled`, from the closing audit; `RightsConserved`; `LedgerTest.aGrantCaughtByACutIsUndone`;
`FaultsIT.aCutOffSiteServesItsRightsAndAfterTheHealRedeemsAllThatRemains`.
Planted: `duplicate-kept`, `void-in-full`, `late-grant-dropped`.

**Limits.** One is physical: **after a long cut at high load, the backlog of callers' own IDs takes more than 10 s to cross.**
Until it has, a balance has its totals with `complete: false` and `unchecked`, and any site can redeem what remains. A request that only a returned duplicate could cover is answered `unavailable`, never refused.
On one small machine, [3 million IDs settled in 5 s and 14 million in 12 s](screening-by-keys.md#whole-clusters). Two hours at the peak should take 5 to 10 minutes, by computation. A backlog yields to callers, so it takes longer between busy leaders. Rights at a site
that never returns are out of reach until it is [fenced](#6-a-lost-site-leaves-no-unit-stuck).

## 4. While connected, only a small balance is refused, within 500 ms

**Tests.** `wrong_refusal`, `late`; the simulator's `RefusalsFounded`; `OracleTest`; `BarriersTest`; `LedgerTest.oneOfTwoRacersTakesTheWholeBalance`; `RacesTest`;
`LedgerTest.aLoanOnItsWayOutCostsTheAskerNoFourthHop`; `ImpatientCallersTest`; `testing/models/escrow.pml`; `testing/models/recheck.pml`.
Planted: `count-unchecked-spending`, `ceiling-omits-due`, `no-barrier`, `hasty-purchase`, `hasty-loser`.

**Limits.**
- **A global balance, or the lookup of an own ID, can take over 450 ms,** since it goes to the steward, which asks every site. A retry starts afresh, so a caller with a shorter timeout may never get one:
  allow a second, or read `view=local`. A redemption goes on after its caller's timeout, so its retry succeeds (`ShortTimeoutsTest`).
- The 500 ms fit the delays of `workloads/wan-12.json`. Elections, packet loss and overload make answers late, and [a planned handover over a slow link](bug-late-near-faults.md#a-handover-over-a-slow-link) can make far calls `unavailable`.
- A site whose nodes are too busy to run their loops [says so from another thread](bug-slowness-taken-for-a-cut.md), and is not called cut while a majority of its nodes is there. Callers who need it are told `unavailable`. It tells enough nodes of each other site that one of any majority hears it, and also uses TCP, in case UDP is blocked. If there are other sites, a serving node whose loop has not turned for a minute halts, or only falls silent if it is waiting for its storage.
- A site that has lately replaced two or more leaders that were only overworked or briefly paused [waits longer for the next](election-storm.md#patience), so a failover then takes 0.9 s or, if overwork goes on, up to 3.5 s. The contract excuses only the first second, so the rest is [a known issue](../docs/known-issues.md). In a site of eight nodes or more, even one such mistake adds 200 ms to the wait for a hung leader, for five minutes.
- `cut_off` is right only [as far as a cut can be proven](#when-a-site-is-called-cut). Small packets [travel in datagrams](one-datagram-per-link.md), so a stalled connection does not hold them up.
- A forwarded call that meets a brief cut on its own way is told `unavailable` at 460 ms, since the contract allows a healing link no time for forwarding. A single lost packet looks the same. Under [lasting loss](bug-light-loss.md) the call keeps that time.
- Every `insufficient` waits for the farthest site, even on an empty account. So one slow link can make all refusals of a steward late.
- After a heal, a refusal can wait for the own IDs of the cut. On real networks [megabytes of those take seconds](carrying-charge-streams.md), which makes it late.
  It also waits while the steward's [duplicate index](../docs/sizing.md) is full, or is being rebuilt on all of its nodes.
- When several requests lose the last units to a [stale far attempt](bug-stale-forward.md#what-is-left), they wait for a round trip to that attempt's caller, which can make their refusals late.
- A delay that jumps by more than about 100 ms [looks like a cut at first](lookalikes.md), so callers who wait are told `unavailable` until news comes again.

## 5. While partitioned, an answer comes within 200 ms

**Why.** Local rights need no other site. After 140 ms without a heartbeat a site is silent, and callers who wait are told
`unavailable`. Once a cut is [proven](#when-a-site-is-called-cut), sites still in reach lend to each other, and what they cannot cover is
`cut_off` (`Reachability`, `PeerLiveness`, `Attempts`, `Redemptions`). A call that needs a reachable site waits 150 ms for it. After that the work goes on, and the caller is told to retry
and which site is needed (`UnavailableDetail`). A caller may instead [ask to wait for the decision](waiting-for-a-decision.md), for up to 60 s:
`Prefer: wait=N` in HTTP, `wait_seconds` or `await_decision` in gRPC, `Call.awaitingDecision()` in the Java library.
A balance has no totals while a site is out of reach, and lists the rights of only those sites that replied. If all are in reach, but their IDs have not been compared a second after their replies or shortly before its attempt ends, it has its totals with `complete: false` and `unchecked`.

**Tests.** `late`, and `wrong_refusal` for a `cut_off` with enough local rights; `LedgerTest.sitesKeepSharingWhileTheStewardIsCutOff`; `BorrowingTest`;
`FoundBySeedsTest.aLeaderThatLosesItsMajorityLetsTheOtherSitesKnow`; `BusyMachinesTest`; `WaitingInAPartitionTest`; `LeasesTest`; `PartialBalanceTest`; `ReadsTest`; `HttpIT.aCutOffSiteStaysReadyAndSaysWhatItCannotKnow`.

**Limits.**
- A physical one: **a cut cannot be noticed faster than a packet travels.** The 200 ms run from when the last packet could have arrived.
- Only 50 ms lie between the 150 and the 200, so a node that pauses for over about 50 ms at that moment answers late.
- **It needs UDP.** A new site is not ready until its beacons have passed. If UDP is blocked later, the node raises an alarm, and callers who need another site get
  a prompt `unavailable` for a cut's first 10 s, not its first second. `cut_off` may then outlast a heal until TCP has connected again.
- The answer may be `unavailable`: in a cut's first second, when the deciding site is out of reach, while rights are being fetched, or for a purchase or a refund that has [too few witnesses](#the-fault-model-for-whole-sites) in reach.
  A request that was waiting on its steward when the cut began, on an account that [a far site](racers.md#what-is-left) was asking for too, gets it until
  local rights cover it or the cut heals, and may then be charged. The contract has the receiving site decide an own ID, so this departs from it.
- A site that reaches all others, but [whose steward does not](bug-partitioned-steward.md#what-is-left), answers `unavailable` to a request for more than it can gather.
- In a partition, a request waits for the duplicate index if spending in reach that it has yet to compare could cover the request, and is `unavailable` while the index is behind. Protocol version 11 says `cut_off` at once.
- It may also be `unavailable` [for half a second](lookalikes.md) when a one-way cut closes both ways.
- A far site's refusal of a minted ID reaches the retry [under a lease](far-refusals.md). A top-up at that site then waits for a round trip to the lease's holder, or for about a second if that is out of reach.
- A refusal is repeated to a retry only once every site in reach has [vouched for its top-ups](bug-kept-refusal-after-a-top-up.md). While one is silent, the retry is told `unavailable`.
- While any site is out of reach, the lookup of an own ID is `unavailable`, since [that site may have charged it more](bug-lookup-of-the-smaller-charge.md). A retry of the redemption at the site that charged it still replays its yes, and a minted ID can still be looked up.
- While any site is out of reach, even an empty account is told `cut_off`, since that site may have taken a purchase.

### When a site is called cut
No service can tell a cut from a link that has slowed without bound, and `FORMAT.md` sets none. So we assume one thing: **a link that works is never silent for 700 ms.**
Leaders send each other a datagram with a *beacon* every 40 ms, and every 20 ms for 2 s after any trouble. So that allows any lasting delay, and a jump of 600 ms with a lost beacon.
A verdict also waits until 950 ms after the cut began, or about 880 ms after the last beacon if that is sooner, and longer after a jump in delay. That covers most longer runs of lost beacons.
Its first refusals are held until 1,170 ms after the last packet left, and taken back if another comes (`PendingReplies`). So a jump of 1.13 s, less the link's one-way delay, is no cut either.

A link joins two sites, not two nodes. While a site does not hear this one, copies of the datagrams leave by any follower and enter at any node, chosen at random (`Couriers`).
Each leader says by which `Path` it hears the other, and then gets everything by that path too. So no minority of dead nodes or lost routes cuts a site off, and no leader has to change. One that has needed such help for 10 s raises an alarm.

1. A link is *broken* once the site at its end has gone that long without a beacon, or 800 ms if its leader is new. Only that site says so, and it says when (`LinkState`).
2. A report that is late or lost shows nothing. So silences on different links never add up.
3. A site is cut only if, at one moment, the direct route and every route through a third had a broken link, all one way (`Routes`). At that moment it really was partitioned.
4. One beacon or report to the contrary ends the proof. So, for 700 ms, does a packet on a connection after the datagrams have stopped, since UDP may just have been blocked, or beacons from a majority of a busy site's nodes. A site's report lapses when it falls silent, and a new leader looks afresh.

With a proof for one site, any other that is long gone is called cut too. So is one that has been silent for 10 s, unless some site is known to be busy (`PeerLiveness`). A proof takes 700 ms and the news's travel, which fits a cut's first second.

**Tests.** `TroubledLinksTest`; `DatagramsTest`; `LostRoutesGameTest`; `LargeSitesGameTest`; `CrossedOneWayCutsTest`; `SlownessIsNoCutTest`; `BlockedConnectionTest`; the samples `CROWDED` and `LOSSY_STEPS` of `SeedsTest`.

**Limits.** `cut_off` outlasts a heal until the news arrives. The contract allows the longest round trip plus 200 ms, and counts in that round trip any delay that is added within 50 ms after the heal,
since no beacon need have crossed by then. It takes longer than that if a jump in delay holds up the news from a third site that was itself cut off one way. Jumps that come together on one link add up, and may break the assumption.

## 6. A lost site leaves no unit stuck

**Tests.** `FenceTest`; `CreditsTest`; `SurvivorsKnowledgeTest`; `WitnessTest`; `ReconfigurationTest`; `WriteOffsTest`; `OracleTest`; `SuspensionsTest`; `BooksInAnyOrderTest` and `ReconfigurationInAnyOrderTest`, which hold the books to the unit; `RosterInAnyOrderTest`; the simulator's `LostSiteTest`; `LostSiteIT`;
`AccessTest.onlyAnAdminOfAllAccountsMayFenceOrCredit`. `testing/blackbox/run --lose SITE` does it under load.
The [random seeds](operations-in-the-seeds.md) fence a site under load and faults, and hold every account to the limits below (`LossesBounded`, `HistoryAudit`).
Only the games of `ledger` lose a second site. The workload files and the models have no fence. Planted: `no-suspension`, `sale-untold`, `write-off-omits-due`.

**Limits.** [The next section](#the-fault-model-for-whole-sites) lists what can be lost.
- **A lost steward's accounts take no new own-ID purchase** until an operator [reopens them](../docs/losing-a-site.md), or for 30 days (`Suspensions`), since a purchase that got no answer may have been credited and spent there.
  Minted IDs work. The operator first blocks the payments that the heir does not know, which are then `expired`. One that the operator leaves out can be credited twice.
- A minted ID that names the lost site is `expired`, whether or not it was charged.
- For a little over a retention period after any fence, the lookup of an own ID that nobody knows is `unavailable`, not 404.
- Nothing is called `insufficient` until every member has restated. A cut pauses that, and meanwhile the sites work as in any cut.
- Losses are listed, and credits are decided, only after a further scan of the index, which at the peak is [computed to take up to seven minutes](recounting-a-lost-site.md).
- Own IDs' refusals also wait until the index has compared the lost site's charges. A new steward must first scan its own copies, which at the peak is [estimated at 150 s or more](duplicate-index-files.md#limits).
  They wait, with an alarm, while two of the three nodes that hold one slice of an index are down at any site.
- A new site answers `unavailable` until every member has heard of it.
- Only the side of a cut with most of the sites can fence, unless an operator overrides that. Two sites that then fence each other go on as two
  clusters, and if their operators reopen the accounts, both take own-ID purchases. They raise an alarm when they meet.

## The fault model for whole sites

| What | It has been copied once | That takes |
|---|---|---|
| A purchase or a credit | Two sites besides its seller have it (`Purchases`). Every other site is then sent a copy too (`SaleCopies`) | No time, since its yes waits for that. In a cluster of two or three sites, it waits for only one if the other is slow, far or out of reach (`Witnesses`). A seller that reaches too few records nothing |
| A redemption's own ID | Both *readers* of its payer's charge stream have stored it. They are the first two other members on its slot's list, and the next site in reach stands in for one that is cut off. A site that has replayed the ID also keeps a copy (`ReplayedCharges`) | About a second after its yes, and longer behind a cut's backlog, which goes to the stewards first, or at a reader whose disks are full. After a fence the survivors copy it again |
| A refund | Two other sites have recorded it, or one in a cluster of two or three (`RefundDebts`). Every member is sent an own ID's, and every site in reach a minted ID's | No time, since its yes waits for that. A site that reaches too few records nothing |
| Spending under minted IDs | The payer has reported its totals, and the steward has copied its book to the other sites (`TotalsSweep`) | The report takes about a second while the steward is in reach (`SpendingReports`). The backlog of a cut is reported at 4,000 accounts a second, shared evenly among the slots, and so is all spending while any of the site's links has a queue. The steward's copy follows within about ten minutes |

A reader keeps its copy on three nodes, however large the site is. So after two losses, an ID needs one of those three disks until it has been copied again.
A retired node leaves only once the others have its copies, and an emptied node is ready only once it has them again. If every copy is lost all the same, the steward raises an alarm, and refuses no own ID that might be among them (`LastCopiesTest`).
If other files push those disks below [their reserve](../docs/sizing.md), two of the three give up their newest IDs until they have room. A full steward gives up only IDs that no longer replay anywhere.

These are the losses beyond that model. None lets the survivors spend a right twice. The named tests are in `BeyondTheFaultModelTest`, and are expected to fail.

| When | What is lost | What to do | Test |
|---|---|---|---|
| [A seller and all of its witnesses are lost](bug-purchases-of-a-lost-site.md#a-second-witness) before a copy has reached another site. That is three sites, or two in a cluster of three | The purchase is forgotten, but for the rights from it that survivors have had. So is a refund | Compare with your payment records when you [fence the site](../docs/losing-a-site.md) | `BeyondTheFaultModelTest.aPurchaseOutlivesItsSellerAndBothWitnesses` |
| A payer is lost before its own IDs have been copied: those of its last second, of a cut, or of a cut's backlog | The ID is new again, so its retry is charged again or told `insufficient` | Credit the write-off, which holds the first charge | `.anIdThatASiteChargedWhileCutOffFromAllOthersIsNotToldInsufficient` |
| Every site that was a member when an own ID was refunded is lost, and only later ones remain | A new site is [sent the records of refunds](bug-lost-refund-counts-as-a-sale.md#a-repeat-after-a-join) as it joins. Until those arrive, and for refunds from before protocol version 12, the write-off can miss an unpaid refund or count a repeated one twice | Credit by the archive's `refund` events | |
| A payer and both of its readers are lost together | The ID is new again likewise, and the write-off may lack its first charge | Retry no job that a lost site had acknowledged | `.anIdOutlivesThreeSitesThatAreLostTogether` |
| A site is lost before its spending under minted IDs has been reported or its own IDs have been copied, or together with the steward that alone knew of it | That spending is written off as if it were unspent, so a credit without the archive pays for it twice | `escrow credit --from-archive` leaves out what the archive has, and says how far that goes. Credit by your own records of the time since, with `--up-to` | |

**Tests** of what must survive: `EnoughWitnessesTest`; `CopiedIdsTest`; `SurvivorsKnowledgeTest`; `IndexReplicasTest`; `OracleTest`, with up to three fences.

## 7. A replica that goes wrong does not stay wrong unnoticed

**Tests.** `DigestTest`; `DivergenceTest`, which plants wrong rights in a follower and in a leader. Every simulated and real run also shows that right replicas do not halt.

**Limits.**
- This detects a divergence and does not prevent it. A wrong leader goes on answering for up to about a second, and what it has sent to other sites stays sent.
- A wrong row that affects nothing is found within about 17 minutes for each million rows of its table, and later at an idle site, since digests advance only with entries.
  A wrong stored ID, or a wrong waiting request, is found only when it changes an answer, a message or a row.
- Every node takes what one node found when it looked up an entry's IDs (`Findings`), if that node had stored and forgotten exactly what the others had. So what a node keeps in memory for those lookups is [checked on use](bug-wrong-stored-ids.md),
  and one flipped bit there changes no answer (`WrongLeaderTest`, `FlippedBitsTest`). Requests, messages and answers that are passing through memory have no such check, and nor have the duplicate index's newest records, so use memory that corrects errors.
- A bug that makes the same mistake on a majority is not found. Without a majority for any digest, the site raises an alarm and serves on.
  A node that then copies the wrong replica's checkpoint sides with it.

## When a site is short of capacity

The contract does not promise this, but first attempts are served before retries, and before other sites' backlogs of request IDs. Retries get as much of a site's log as adds about 12 ms to an entry's least delay, and a small share even of a full site's (`EntryBudget`), and a backlog is sent faster than it grows, so both drain. [The status and metrics](../docs/runbook.md) say what limits a leader.

A purchase or redemption counts as a retry if its minted ID is over 500 ms old, if its call on the gRPC stream or in a batch says `retry`, or if it has the header `Escrow-Retry: true`. The libraries say so by themselves. So mint an ID when you first send it, not long before.

A call that the site has no room for waits in the Java library, behind fresh calls and newer retries, and is `overloaded` if its time is up first. However many wait, the library goes on sending. While fresh calls wait there or at a follower, only 64 retries are open at a time.
It also keeps retries that come to nothing to about a tenth of its calls, after a first second's worth. A site that decides calls at their first attempt earns as many early retries besides, and while it gives any verdicts, the first two retries after `unavailable` are free, unless many of that account's are waiting. The rest wait in the client, newest call first, until the site gives verdicts again or their time is up.
In all three libraries, an account that its steward had no room for [spends only by credit](../docs/libraries.md). In Java that holds for single attempts too, and for the retries of any account that a node has turned away. If you retry by other means, give your policy [such a budget](bug-steward-collapse.md#the-stall-that-real-processes-still-showed) too.

Redemptions and new holds that lack local rights, balances, and lookups of own IDs all wait for a steward. Once hundreds of them are late, or the site's own commits have slowed, its leader keeps only as many waiting as that steward has lately decided in time, and answers the rest `overloaded` with `steward_busy` (`Admission`).
That room is shared equally among reads and redemptions, modest and other tokens, and accounts that ask for much, less and little. Replays, captures, releases, and retries of a call that is still being decided always pass. A silence narrows nothing, and a steward that is cut off has no such limit.

**Tests.** `StewardFloodTest`, `RetriedOverloadTest`, `EndlessRetriesTest`, `RecoveryTest`, `BacklogLookupsTest`, `WaitingCallsTest` and `RetryBudgetTest`. The journal has the measurements of [the budget](one-budget.md) and of [credits](credits.md).

**Limits.** While a site works off the retries of a long outage, first attempts wait several times as long as usual. A retry under your own ID that does not say so passes for a first attempt.
A flood is admitted whole until its delay shows, so its first second or two make other calls late. While the retries of a flood are worked off, a nearly full site may still give other calls their refusals late. If a steward's disks suddenly slow down, a busy site takes up to 16 s to tell that from a flood, and turns calls away meanwhile.

## One tenant beside others

The contract does not promise this, but one account's calls should neither stall a site nor take all the room in a queue.

**Why.** An entry examines only the front of an account's waiting requests, and decides a long line in batches, so its work does not grow with their number (`ClaimQueue`).
An account may take only as much of a queue's shared room as it leaves free, and may always have 16 places (`Quota`). [The measurements](hostile-tenants.md).
A request for more than its account has leaves the account's rights where they are (`RemainderHints`, `OversizedRequestTest`).

| What waits | The most for one account | The next call gets |
|---|--:|---|
| Balance reads and lookups, at any one node | 1,024 | `overloaded` |
| Calls that await a decision (`Prefer: wait`), at any one node | 4,096 | The answer that it would get without that preference |
| Redemptions that lack rights, at one site | 50,000, and 100 for one ID; fewer while [their steward is overloaded](#when-a-site-is-short-of-capacity) | `overloaded`; `unavailable` if its ID is waiting already |
| Minted purchases that the steward has yet to hear of, at one site | 50,000, or fewer [behind a late lane](bug-steward-collapse.md) | `overloaded`; `unavailable` if its ID is waiting already |
| Redemptions at the steward, from all sites | 50,000 IDs, and 8 attempts that reuse one of them with other units | `unavailable` |

The HTTP and gRPC listeners share their room too. Each connection is weighed, and when a port holds too many connections or bytes, the token that holds the most loses a connection (`ConnectionLimit`).
Callers without a token have separate room, shared by network address. A token may take at most half of a node's gRPC streams and of its open calls (`Shares`).
One that is revoked or has expired loses its streams within 2 s, and its connections 5 s later. Its calls that asked to wait are tried no longer, and are answered `unavailable`, since an earlier try may count.
When a port gets over 2,000 requests a second without a good token, it reads tokenless connections more slowly (`StrangersPace`). An address that has shown it no token gets 200 handshakes a second.

A token is *modest* at a node while it has at most 64 calls open there, or an eighth of that node's. Modest calls have windows and a line of their own on their way to the log, so another token's flood of writes does not get them turned away (`Throttle`, `AttemptQueue`).

**Tests.** `FloodOfWritesTest`; `GreedyCallersTest`; `HostileTenantTest` in `ledger`, which counts the ledger's work in bytecode steps, and in `simulator`.

**Limits.** All of an account's global reads pass through its steward's leader, so it gets about 2,000 to 4,000 a second; `?view=local` has no such bound.
Room is shared by account, so a tenant that floods hundreds of accounts counts as hundreds of tenants.
Among tokens that are not modest, writes beyond a site's capacity are turned away whoever sent them. New connections and their handshakes are not paced. Limit each tenant's rate in front of the service if that matters.

## Whom the service trusts

With `--tls`, the network is not trusted, and neither are retired nodes and revoked certificates. Current members are trusted, but for the last two rules here.

| Rule | Why it holds |
|---|---|
| No outsider can forge or replay a message, beacons and pulses included | Connections use mutual TLS. Datagrams are numbered and sealed under a key that only their two nodes have (`Seals`) |
| A revoked certificate is refused, without a restart | A peer must hold the key that `nodes.pem` lists for it, and the keys of datagrams and relayed packets derive from that key (`NodeKeys`) |
| A retired node is refused | Its own site ignores it from 10 s after it has left the log's members, and other sites once their cluster files retire it and its site has told them that it has left. No follower carries its packets to another site once it has left (`PacketRouter`, `RaftLog`) |
| A fenced site is not heard | Its beacons, the packets that it relays and its reports of sites' sizes are dropped. Its own packets are only answered with the news of its fence, over TCP and UDP (`PacketRouter`, `PeerNetwork`) |
| A dismissed machine has no power | Its certificate is revoked and the token keys that it held are retired. Operators' commands trust only the keys in `nodes.pem` |
| No node can speak to a site in the name of a third | A packet or beacon must come from a node of the site that it names. A relayed packet carries its author's HMAC (`Authenticator`) |
| A false `FENCED` packet or receipt stops a site only briefly | The site stops at once, which is the safe answer. It goes on when the other site's leader, having committed an entry since it was asked, denies the objection (`Objections`, `Challenges`) |

**Tests.** `StolenNodeTest`; on real sockets with TLS, `PeerNetworkTest`, `SecuredNodeIT` and `DismissalIT`; `SealsTest`.

**Limits.**
- **A current member that lies can still do lasting harm.** It can corrupt its own site's log, tell its own site anything about the others, send rights or news of a fence
  in its site's name, and mint any token, an admin's included, unless the nodes hold [only public keys](../docs/security.md). The protocol tolerates crashes, not Byzantine faults. Dismiss such a node.
- Retiring and fencing end with [dismissing the machine](../docs/security.md). Until that step it can mint tokens with any shared secret, and a node that is catching up still hears it,
  since that node has yet to learn of the retirement or the fence. A node that has had no leader for 10 s hears its site's retired nodes too, since they may hold the only data.
  A fenced site's claim to have fenced this one raises an alarm until then.
- A current member can suspend another site's nodes by overstating that site's size. They serve again once the liar is dismissed and they are restarted,
  after any nodes of other sites that repeat the figure.
- A node knows only its own copies of `cluster.json` and `nodes.pem`. One that is restored with old copies trusts whom they trust.
- Someone who controls the network can hold true beacons back and deliver them late, which looks like a slow link. Callers are then told `unavailable` instead of `cut_off`, for up to 10 s.
- Until a node that has just started has connected to a peer, it judges that peer's datagrams by the two wall clocks. If the peer's is ahead by some time, that much of its old datagrams
  can be replayed once. If it is behind, its datagrams are refused for that long or until they connect, so `cut_off` can outlast a heal by a handshake.
  Each process of a peer has numbers of its own, so the last datagrams of one that has ended can still be delivered once, if they were held back.

## What the tests do not show

Each random seed has a second scenario, with a fence, a join or a change of members. Both count their late answers by cause.
With a fence, the sites' own logs are [judged in place of the closing audit](operations-in-the-seeds.md), and so are `cut_off` and the finality of refusals.
No seed loses a second site or floods a node. Only scripted tests and the games of `ledger` do. IDs expire in the mixed seeds, but no own ID is used again there.

A late answer fails a workload file, but a random seed only if no fault was near. A site that has yet to join or has been fenced, and a node that is no member, count as faults.
With `--strict` a seed also fails for one that is [not shown to be the network's limit](late-answers.md), and some of every hundred do.

The checks give only [the excuses that they list](../testing/checks.md), but [cannot always tell which sites an attempt needed](bug-loosened-tests.md#the-checks-excuses).
They take a purchase, and a redemption that waited for rights, to have needed every site in reach. `bench` takes every attempt so, and the reports count these as `failover_elsewhere` and `packet_loss_elsewhere`.
Workload files and seeds judge global balances only in the closing audit; `testing/blackbox/` judges them under load.

`DisksIT` skips its full disk without the right to mount one, and `ArrivalsTest` its thousands of sockets without enough file descriptors. The models are small: three sites, or up to four nodes.
`testing/models/escrow.pml` has no barrier, duplicate index or generations. `OracleTest` checks those rules on real ledgers.
