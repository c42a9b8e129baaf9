# A credit paid for spent units, and took silence for death

**Who found it.** Both cases were admitted in the documents. A tester then showed them on real processes.

**How it showed.**

- A connected site spent 500 of 90,000 units under minted IDs, and was lost 15 s later. The fence wrote those units off as unspent, `credit --all` gave them back, and 90,500 were redeemed.
- A site was paused and cut off. `fence` and `credit` both took it for dead. It woke and spent what it held, so that 1,197 of 900 units were redeemed.

**The cause.** Reports served placement, so spending that was small beside a holding waited up to 20 minutes for a sweep. Nothing told the operator how stale a write-off was. And the only check that a site had stopped was that it did not answer.

## The fix

- From version 12, a charge under a minted ID queues its account, which is reported 750 ms later (`SpendingReports`). An account is queued at most once, and the queues lie on disk, so a cut adds at most one record for each account.
- A marker follows the reports, with the time up to which they are complete. `credit` and `fence` print the oldest such time among the stewards.
- `credit` gives nothing back without `--machines-stopped`.

**No design can cure the second case outright.** A cut-off site must go on redeeming, for a cut of any length. Until the heal, it sees the same whether or not it has been fenced, and the others see the same whether it is dead or alive.
So a rule that ever credits a dead site's units also credits those of a live one, which then spends them. Only someone who can see the machines knows more. A lease would bound the wait, but would stop every site whose cut outlasts it.
The same holds for what a site spends in its last moment or in a cut. A fence alone makes no rights, so it needs no such word.

## Mistakes on the way

| The first draft | What was wrong | Now |
|---|---|---|
| Reported 2,000 accounts in each entry | Entries come every few milliseconds, so that bounded nothing. The peak spreads 400,000 redemptions a second over 2 million accounts, and most would have sent a report to one of three stewards | A site sent at most 4,000 a second, and the marker said how far behind it was. That bound [now holds only for backlogs](#the-bound-on-the-rate) |
| Queued only new spending | Just after an upgrade, the marker vouched for spending that version 11 had left to the sweep | Every earlier holding is checked first, and its news counts as old as the site |
| Sent every heir the marker | An heir would have vouched for reports that were lost with their steward | It forgets the other sites' markers when it succeeds a lost steward, and the time is then called unknown |

**What it cost.** A minted redemption tests one flag, and the account's first in a while appends about 20 bytes to a queue. Twelve sites can send three stewards 16,000 more reports a second each. That was computed, and not measured at the peak.
A script that runs `escrow credit` must add the new option.

**Tests.** `SpendingReportsTest` has eight cases that fail without the fix, and two that are expected to fail, for the lag and for the site that wakes. See also `CreditCommandTest.nothingIsCreditedWithoutTheOperatorsWordThatTheMachinesAreStopped` and `LostSiteIT`.

**A tester broke the fix** on real processes, in three runs of three. A steward spent 500 units in a cut of 4 s, and was lost 15 s after the heal. The credit paid for them as before, and the printed time now wrongly vouched for that spending.
A steward's own queue moves in a cut, since it is never out of its own reach, and `TotalsSweep.onReported` drops the copy for a cut-off heir.
A queue now moves only while its reports would reach another site, which for a steward is its heir (`SpendingReports.canLeave`). That alone would not do: a steward goes on reporting to itself for placement, so the account either was never queued or had no news left when its turn came.
So such an account is queued in a cut too, and its turn sends the heir the totals even if the steward's own book has them. The marker now precedes a batch, since a steward's copies leave only at the end of the entry.
That costs one more small message for each queued account of a steward's own that was reported meanwhile. Both cases of `norIsAStewardsSpendingFromACutThatHasHealed` fail without it.

**Another tester broke it with own IDs.** A steward spent 1.57 million units in a cut of a minute, and was lost 2 s after the heal. Its charge stream had not caught up, so the credit gave back 982,720 spent units, and the printed time vouched for them.
**An attempt that failed:** we queued own IDs' accounts too in a cut. A test showed the totals arriving ahead of the marker, but the rerun on real processes still gave back 710,096 spent units.
A fence rewinds a lost site's totals of own IDs to the charges that survive (`Recount`), so no report can help, and we took the change back.

**The fix.** The marker names the last charge of each of its sender's streams. It counts for a slot only once the receiver's log says that its index has that stream on disk so far, in every range (`ReportedTimes`).
The index's watermarks would not do: an heir has none, and a steward's cover records that are still only in memory. Times are now kept by slot, because a steward of one slot used to vouch for another whose reports it had never been sent.
It costs a few bytes in each marker, and the printed time can be two seconds older. A site that is given a slot after the loss calls the time unknown.
`ownIdsThatHaveYetToBeCopiedAreNotCalledReported` fails without it, and `theyAreOnceTheirCopiesAreOnDisk` shows that the time still advances.

**An option that lost** (argued): never to write off spending that has been reported. An ID that was not copied is charged again on its retry, and only the write-off makes that good.
The survivors cannot tell such a retry from a new job, so one of the two errors must remain. An operator can credit less than a write-off, but not more.

**A second reader** did not refute the argument about a site that was only cut off, given that a dead site's units must come back. A lease fails too, since what was spent before it lapsed stays unknown.

## The bound on the rate

A site that spent from a million accounts needed four minutes to report them, however idle its steward was. The bound had been chosen for the peak's 2 million accounts, but `workloads/peak.json` mints IDs for only 12,000 of them.

Now each account that is queued while its report could leave adds one to the next batches. So a queue moves as fast as it grows, up to 120,000 accounts a second for each slot, and only the backlog of a cut or an upgrade goes at 4,000.
While `Congestion` sees a queue on any link, batches fall back to that rate and the allowance halves each time, since reports share the urgent lane with callers' asks.

| An option that lost (argued) | Why |
|---|---|
| A higher fixed rate | A cut's backlog would take the stewards' time just as the heal's retries come |
| The bulk lane, which gives way by itself | A steward must have a member's spending only from its urgent lane, or a grant could count twice |

**What it cost.** With minted IDs on very many accounts, stewards can get nearly one report for each redemption. That was not measured on real processes.

**Tests.** `aBurstOverManyAccountsIsReportedWithinASecond` and `soIsASteadyLoadOnFortyThousandAccountsASecond` fail without it. The test of the bound now spends in a cut.
Reports still lag behind a queue, which the printed time shows: `spendingIsReportedWithinASecondBehindAQueue` is expected to fail.

Neither that lag nor the one after a heal can be cured by sending faster (argued). A site can be lost while a link has yet to carry its news, and the survivors then see the same whether or not it has spent.
Only turning redemptions away would bound what is unreported, and a cut-off site must not do that.
