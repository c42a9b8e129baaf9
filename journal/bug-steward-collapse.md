# A moment's overload of a steward stalled every site for good

**How it showed.** Twelve sites asked for an empty account 60,000 times a second, and its steward paused for 0.6 s. Verdicts fell from 600,000 in 10 s to about none,
and stayed there for as long as the load lasted. Other accounts of that steward stalled too, and after a flood an idle account could not be drained for 23 s.

**The cause.** Only counts limited the asks that a site had open, so eleven sites could queue half a million in their urgent lanes. That is many seconds of a small steward's work.
Every verdict then came after its caller had gone. Refusals are not remembered, so each retry joined the end of the same queue.

**The fix.** `Backpressure` counts the messages in each urgent lane that the receiver has yet to confirm. A receipt says how many records have arrived as well as how many are applied, which tells a queue from distance.
A message is allowed 450 ms, or its travel plus 150 ms if that is more. A lane takes any burst, as before, until one has overstayed that in the receiver's queue, or 20,000 have gathered behind one that is unconfirmed for 2 s.
From then on the lane may hold only what its receiver confirmed in the time allowed, and at least 2,048 messages. A call that would add more is told `overloaded`, before anything is sent.
The limit ends 2 s after the last late message or turned-away call. Accounts with few calls waiting have room for 1,024 more.
The same rule covers borrowing in a partition, which writes to the lane of every site in reach.

**Options that lost.**
- *A limit that always applies* would turn away the first second of every legitimate burst.
- *Counting the asks that await a verdict* would count those that the steward has taken and holds for a backlog of IDs, so one stuck account would shut the others out.
- *Judging by the cluster file's round trip* was the first attempt. It took added delay for a queue, and seeds 85, 102, 115 and 131 had hundreds of needless `overloaded` answers.
- *Learning the route's delay from confirmations alone* would take a standing queue for distance, and let it grow.

**Tests.** `StewardOverloadTest`, whose three stories fail without the fix, and `BackpressureTest`. `RefusalsTest.anEmptyAccountBehindABacklogIsNotNoticedByAnother` now delivers the steward's receipts too, as every real packet does.

**What it cost.** The ledger's rules, its entries and its checkpoint changed. Calls that used to wait in vain are now told `overloaded`.

**An independent attempt to break it** flooded the steward with 220,000 minted purchases a second, which the limit did not cover. From the third second on none was answered within its 2 s, and redemptions that needed the steward were turned away until 6 s after the flood.
New purchases now keep to the same limit (`BackpressureTest.soAreMintedPurchases…`). Over half were then answered throughout, and all was well a second after the flood.
A flood of 44,000 balance reads a second also crowds out those redemptions, but only until 2 s after its end.

## The stall that real processes still showed

    ./escrow train
    testing/tools/overload pause

This is the first case on real processes: twelve one-node sites on six cores, beside one process that makes the calls through the library and also plays the wide-area network.
[An independent check](checks-before-the-new-ledger.md#overload) ran it at `ac4fefd`, on idle cores. Before the pause there were 601,021 verdicts in 10 s, and after it no call was told `insufficient` until 8 s after the load had stopped.

We traced it with a build that printed, four times a second, each ledger's view, claims and unanswered pings, and each second the library's attempts and every process's CPU. It had three causes, which fed each other.

| Seen | Cause | Fix |
|---|---|---|
| 60,000 calls a second made 700,000 to 900,000 attempts. The callers' process took 4.5 of the six cores, and the steward under a tenth of one | Back-off slows each call, but ten seconds of calls pile up, and each retries at least once a second | `RetryBudget`. A retry costs a token. A call earns a tenth of one, and a retry that gets its verdict earns 1.25. Retries without a token wait in the client, newest first, and those of accounts with few waiting go ahead. No call is given up before its deadline |
| With the budget, the steward still refused nobody for 13 s. It applied one or two entries every 250 ms, and each took over 100 ms | It could not refuse while a site was silent, so its line grew to 50,000 claims. It walked all of them at every tick and every change of view. That made it miss the other sites' heartbeats, and ping them all again | It examines only the front of a line unless the pool could pay some claim, or it may refuse (`Steward.mayDecideAny`) |
| It refused nobody for 3 s, though no silence lasted for over about half a second | A refusal needed one moment at which all eleven other sites were up and had answered their pings. Busy sites fall silent in turn | `CatchUps` knows, for each site, until when its purchases are known. A claim is refused once, for every site, that is later than the claim and than the last change of its book |

**Why the third fix gives no wrong refusal.** Take the later of the claim's latest ask and the moment since which the ceiling and the pool have stood still, with no purchase booked. Every site has since been up with no ping open, or has answered a ping that was sent since.
So any purchase that was acknowledged by that moment has been booked, and none was. The book was therefore complete at a moment when the request was open, and still has the same figures. The rule is not used in a partition.

**The 167 `cut_off`s were right.** In our trace all twelve nodes, each still applying entries, lost all the others within a quarter of a second, just as the callers' process stood still.
That process carries every packet between sites, so its stall of over a second was a real cut. The check's own log has the like: its load fell behind in the seconds of those answers.

**An attempt that failed.** A verdict first earned two tokens. A backlog then doubled with each round trip until it stalled the sites again, and in one run at 36,000 calls a second it never drained. With 1.25 it did, in one run.

**Tests.** Each of these fails without its fix: `RetryBudgetTest.retriesThatComeToNothingAddLittleToTheLoad` (54,337 attempts for 5,000 calls),
`HostileTenantTest.anEmptyAccountsLongLineCostsNoMoreThanAShortOneWhileASiteIsSilent` in `core`, and `SilencesInTurnTest.anEmptyAccountIsRefusedOnceEachSiteHasBeenHeard`.

**What it cost.** The ledger's rules and its checkpoint changed. After an outage of more than a second or so, the library's backlog leaves gradually: over some seconds, if its calls need a far site. A call that is near its deadline by then may end undecided where it would have had one more try.

**Rerun.** `testing/tools/overload pause` **passed** at `614e70a`, with its load and limits unchanged, on six cores of a machine whose other cores were busy.
It had 600,040 verdicts in the 10 s before the pause, and 633,484 from 20 to 30 s after it. The books were exact 2.3 s after the load stopped, other accounts kept their 120 yeses a second, and nobody was told `cut_off`.

**The recovery is not smooth.** Verdicts returned 4 s after the pause, at up to 100,000 a second. They then stopped twice more, for 4 and 5 s, so the backlog took 30 s to drain and about 700,000 calls ended undecided or turned away.
We infer that the backlog still overshoots what those cores can carry. The nodes run under `nice` beside the callers' process, whose collector is busy while calls pile up.

These are all the earlier runs, with the printing. The machine was then so busy that each fell behind before the pause, and so failed.

| Build | Calls a second | Share with a verdict before the pause | 20 to 30 s after it | Settled after, s |
|---|--:|--:|--:|--:|
| No fix, and no start-up cache | 60,000 | 0% | 0% | 11.4 |
| The budget, with two tokens for a verdict | 60,000 | 27% | 53% | 8.1 |
| And the second fix | 60,000 | 29% | 0% | 11.5 |
| The same | 36,000 | 67% | 54% | 4.9 |
| The same with 1.25 tokens | 36,000 | 70% | 121% | 1.6 |

## An independent attempt to break it

It found no wrong refusal. `SilencesInAnyOrderTest` has sites fall silent in turn while they sell, lend and spend without the steward, also after a fence and in a join.
It requires that the balance was too small at some step of each refused request, and passed 25,000 seeds. It fails if the request's own time is left out of the rule.
If the book's time is left out, `SilencesInTurnTest.aCeilingThatFellForAnUnheardPurchaseRefusesNoChargedId` fails. The attempt did find these faults. Each test fails without its fix, and none was rerun on real processes.

| Fault | Fix | Test |
|---|---|---|
| The new rule was only for empty accounts, and not for inherited ones or the census of a join | It holds for any book that stands still, and [now for any other](bug-refusal-amid-silences.md) | `SilencesInTurnTest.soIs…` |
| With one unit in the pool that no claim could use, the steward walked the whole line again | A line knows its smallest claim | `HostileTenantTest.aLongLineOfUnpayableClaimsCostsNoMoreThanAShortOne` |
| The budget starved calls that could succeed. In a partition a fifth of a client's calls may need a site that is cut off. Their retries took every token, and a call that needed two retries at a healthy site got only one | A verdict at a first attempt earns a spare token, for a quarter of a second. Those pay only for the first two retries of calls whose accounts have few waiting | `RetryBudgetTest.manyAccountsWhoseCallsFailAtAHealthySiteHoldUpNoOthersRetry` |
| A call that had waited for the budget stayed in memory until its deadline, however far off | It is kept for 10 s at most after its end | `RetryBudgetTest.aDecidedCallIsNotKeptUntilItsDeadline` |
| Starved nodes raised alarms about UDP and the MTU, which mostly cleared within some seconds | The first must last for 5 s, and the second for 10 s. A longer starvation [no longer raises them](bug-false-alarms-about-udp.md) | `BlockedConnectionTest.datagramsThatAreDroppedForSomeSecondsRaiseNoAlarm` |

**What is left.** The budget still delays calls that a healthy site would answer. A new client's 10,000 calls that meet an election of a second, and whose verdicts take 200 ms, need 5.5 s in all.
Calls that can only fail used up the spare tokens too, once they were over a third of all. [That is fixed](bug-retries-used-up.md).

## The relapses

**How it showed.** `testing/tools/overload pause` both passed and [failed](checks-before-the-new-ledger.md#overload) in independent checks, and where it passed, verdicts stopped again and again for half a minute.
At `a842324b`, on six cores of a busy machine, it failed in both of two runs, and before the pause: 16,742 and 31,161 of 600,000 calls got a verdict.

**The causes.** We traced it with a build that printed each leader's entries, stalls, pings and verdicts every second, and with a profile of the callers' process.
The steward was refusing 30,000 to 60,000 asks in most seconds, but nearly all after their callers had gone.

| Seen | Cause | Fix |
|---|---|---|
| Single entries took the steward 300 to 690 ms. It then had to ping every site, refused nobody for about a second, and had a full line again | Once it may refuse, a line of 50,000 claims was refused in one entry. That silence began the next round | An entry decides 2,048 claims of a line more than have just joined it, and the next follows within 10 ms (`Line.BATCH`) |
| The sites went on asking 40,000 times a second while no verdict came. The replies to the steward's pings waited behind those asks | `Backpressure` sees only the lane, and a steward takes asks that it cannot yet decide | A site makes no more asks for an account while 256 of them are overdue, which is after 600 ms, or more on a longer route (`Asks.areOverdue`). Such calls are told `overloaded`. It ends with the verdicts, and other accounts are not affected |
| The callers' process went from 1.3 cores to between 2.5 and 3.5, and starved the nodes. Nearly half of its samples were in the JDK's queue of timers | Each waiting call had timers of its own, among 50,000 | Calls that are due within 2 ms share a timer (`SharedTimers`) |

**Tests.** Each fails without its fix: `HostileTenantTest.aLongLineIsRefusedOverSeveralPromptEntries` in `core`, `BackpressureTest.anAccountWhoseVerdictsAreOverdueAsksNoMoreUntilTheyCome` and `RetryBudgetTest.callsThatWaitForTheBudgetShareTheirTimers`.
The batches would have let a busy account's line outlive the snapshot that refuses it; `SilencesInTurnTest.aLongLineNeedsEachSiteToBeHeardOnlyOnce` holds that off.
Two tests had to change. `BackpressureTest.aStewardThatTakesNothingLimitsItsLaneToo` makes its first calls on another account, so that it still meets the lane's limit and not the new one.
The games of `HostileTenantTest` give the steward the further entries that it asks for, with no time passing.

**Rerun.** `testing/tools/overload pause` **passed once and failed once,** with its load and limits unchanged, so the bug is still open. In the first run verdicts returned 2 s after the pause and did not stop again. The backlog was gone after 7 s, no call ended undecided or turned away after the pause,
and the books were exact 1.5 s after the load stopped. In the second, on a later commit, they returned as soon but kept stopping for a second or two. From 20 to 30 s after the pause it had 253,530, where 300,012 are needed.
These are all the runs with the printing or the fixes. The machine's other work varied, so the rows compare only roughly.

| Build | Calls a second | Share with a verdict before the pause | Backlog gone, s after the pause |
|---|--:|--:|--:|
| `a842324b`, with the printing and a profiler | 60,000 | 5% | Never |
| `a842324b`, with the printing | 36,000 | 57% | 22 |
| With the batches and the shared timers | 36,000 | 100% | 8 |
| With all three fixes | 48,000 | 100% | 16, with one relapse |
| The same, without the printing | 60,000 | 100% | 7 |
| The same, on a later commit | 60,000 | 100% | Not in 30 |

**What it cost.** The ledger's rules and its checkpoint changed. The last of 50,000 refusals leaves about 25 entries later than the first. An account with 256 overdue requests at a site has its other requests turned away there, unless local rights cover them.
In the simulator, where a refusal costs the steward nothing, the new limit lengthened the recovery from a pause of 0.6 s from 3.3 s to 4, and shortened that from a pause of 1.5 s from 5.5 s to 4.8. The library's retries and deadlines can be 2 ms later.

**What is left.** In the run that failed, the first two stops came within 4 s of seconds with 84,000 and 101,000 verdicts. We infer that the library's backlog still overshoots what full cores can carry, since nothing caps the growth of its budget.
Where the sites' leaders are starved of processor time, one of them is nearly always silent, and a refusal takes longer than a caller waits. Few calls for an empty account then get a verdict until the starvation ends. That is the README's leader with too little processor time.
We tried to show the relapse in the simulator, with twelve one-core sites of half the usual speed at 45,000 and 60,000 calls a second. Both recovered within 2 s of the pause and did not relapse, so no test in the build shows it.

## A slow link to a third site
**An independent attempt to break it** (the relapses), on real processes, found a regression. With 400 ms added each way between the steward and a third site, a refusal takes 1.1 s, which `Asks.areOverdue` did not allow for.
After one burst of 300 calls that had to fail, a call that the account covered was told `overloaded`, in 4 rounds of 4. It got its yes in 0.3 to 0.4 s after a burst of 200, or before the fix. The batches and the timers were only read, and the overload was not rerun.

`Asks.areOverdue` allowed for the way to the steward, but not for the steward's round to its slowest site, which the asking site's ledger did not know. Its leader does know from the beacons what each link adds.
It now puts the most that any working link adds into the log with its view (`View.SlowRoutes`), if that is 80 ms or more, and asks are overdue that much later. `FinalRefusalsTest.refusalsThatASlowLinkHoldsUpTurnNoCoveredCallAway` failed before.
In the tester's case on real processes, the covered call then got its yes in about 0.3 s after each of four bursts of 300.

**Cost.** An entry is a few bytes longer while a link is slow, a change of 80 ms in a link's delay costs every site an entry, and the ledger's rules have a new version. While any link is slow, an overloaded steward gets that much more of a backlog before its callers are turned away, up to 2.15 s in all.
A longer allowance at all times would have weakened the limit where it is needed.
At first every entry was a byte longer, which was enough to delay a very small disk's recovery in `FullDisksTest.itRecoversThoughTheOtherSiteGoesOnForLonger` by over a minute. That test has little to spare.

**An independent attempt to break it** only read this allowance and its encoding, and found no fault. An overload beside a slow link was not run.
