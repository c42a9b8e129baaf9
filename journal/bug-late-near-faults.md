# Some right answers are late near faults

**After a fence, far from the heir** (fixed). For a retention period the heir [asks every member about an own ID](bug-ids-after-a-stewards-fence.md) before it says `insufficient`.
A far site's refusal then took two round trips: 678 ms between gru and sin in the simulator, and 500 to 721 ms in [an independent check](checks-before-the-new-ledger.md).
That check saw late refusals of minted IDs too. Every refusal waited for all of the heir's inquiries so far, whatever their account.

A refusal now waits only for the inquiries about its own ID and about its account's payments. And the asker sends the far members, itself among them, a `Probe`, which one that knows of no payment answers to the heir. That makes three hops.
`LateAfterFaultsTest.aSiteFarFromTheHeirIsRefusedInTimeAfterAFence` and the test after it fail without that. It costs two messages and a lookup for each such ask and far member, a row at the heir for each inherited account in use, and new formats.
A far refusal still takes four hops if an own ID was paid for on that very account within the heir's last round trip, or if the asker's links have a queue (`andThoughTheSameAccountIsBusy`, expected to fail).

**Near cuts, heals and changes of leader** (open). The same check saw answers of up to 304 ms as a cut began, where 200 are allowed, and `unavailable` after up to 714 ms as a link healed, where 500 are.
`./escrow simulate --seeds 170 --strict` finds an answer that is late for no proven limit in 13 seeds. `LateAfterFaultsTest.noAnswerIsLateNearFaultsForAnUnexplainedReason` runs six of them.
We have not shown that they have the same causes as the real ones.

Three of those six have since stopped showing it, and we did not trace why. In seeds 62 and 66 a partitioned site is over 150 ms from the steward, so a retry can only be refused in time by a [kept refusal](bug-kept-refusal-after-a-top-up.md).
Each top-up ends that, though its units are spent again before the retry comes. `LateAfterFaultsTest.inAPartitionARetryGetsAFarStewardsRefusalAfterATopUpThatHasBeenSpent` shows this alone, and is expected to fail.
The site could ask again as it hears of the top-up; that has not been built. In seed 100 a request that was sent just after its steward went down is told `unavailable` at once on a later retry, as a [racer](racers.md) would be. We did not trace it further.

## A handover taken for a suspension

**How it showed.** The random seeds found it: in `./escrow simulate --seed 930044`, a follower at pnq holds two calls that jnb must decide, and whose IDs were sent to jnb too. Just then pnq hands over the lead, after ten idle seconds.
Both are told `unavailable` after one round trip, with every site in reach.

**Cause.** The follower is asked whether the callers still wait, and gives the calls up because it believes that [its machine was suspended](bug-suspended-machines.md) (`Attempt.sleptOn`).
Since the ledger's clock can lose time in an election, it dated a call across one by the last entry before the call. But if the old leader logged one more entry, that clock moved on by all of its idle time, which then passed for a suspension.

**Fix.** The ledger's clock is taken to have kept up with the node's own until the call came, as far as the next entry and the end of the term show it to have got (`OtherClock.missedNanos`). Time that was really lost still counts against the call.

**Tests.** `FinalRefusalsTest.aHandOverAtAnIdleSiteIsNotTakenForASuspension` and `LateSeedsTest.noFarCallIsGivenUpAtAHandOver`, which runs that seed, failed before.

**Cost.** None was found.

## A handover over a slow link

This is open. An independent tester sent 25 calls a second for sin to a follower at iad, on real processes, and stopped a leader with SIGTERM. With 200 ms added each way, 12 and 20 of about 74 calls were `unavailable` in two handovers at sin, and 1 and 6 in two at iad.
With 60 or 120 ms, at most 2 were, and with no added delay or no handover, none. A build from before the latest fixes for slow links did much the same. That breaks P29 and P32.

The cause is not traced. The answers came after 0.47 to 1.3 s, many at one instant, which suggests that the far site is taken to be silent while the new leaders find each other.
We played the same calls in the simulator, with a handover at either site and 60 or 200 ms added, and each got its yes in time.

**The simulator does show it on a slower link.** A leader's process ends 400 ms after it has handed over, and the far site sends to it for a round trip. These are the calls of 100 that were `unavailable`, in one run each, with a handover at `sin`. One at `iad` gave about the same, and without a handover there were none.

| Added each way, ms | 200 | 250 | 300 | 400 | 200, if the process ends after 20 ms |
|---|--:|--:|--:|--:|--:|
| `unavailable` | 0 | 4 | 6 | 10 | 10 |

So the calls grow with the time by which the round trip outlasts the process. We infer that real processes meet the same at 200 ms. Blocking the new leader's connections for 1 or 2 s turned no call away.
The cure to try is to stay until every site in reach has addressed the successor. `HandOverTest.aHandOverTurnsNoCallAwayOverASlowLink` is expected to fail until then.
