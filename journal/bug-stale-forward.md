# A stale attempt was late, or never charged

**How it showed.** With no fault, a far attempt that a lookup or another refused attempt had overtaken took about a second (`simulate --seed 1151`). Lookups that came more often than once a round trip kept it from ever being charged.
And a refusal in a leader's last entry was fetched again after the handover, which took 700 ms.

**Cause.** A stale attempt first waited for the steward, then went back to its caller's node, and then started afresh, by which time the next lookup had made it stale again.
A follower ignored its old leader's refusal, because the next copy could still be charged.

**Fix.**
- The leader asks [whether the caller still waits](bug-charged-after-hanging-up.md) as soon as the attempt is parked, and the reply enters the log as a `Confirmation`. Meanwhile the attempt asks the steward like any other.
  The site holds its grant, and the account's later refusals, which may rest on that grant (`HeldVerdicts`). After a no, or a second without a reply, it withdraws the ask. The steward no longer knows of staleness.
- An attempt that local rights cover, and whose caller is at this site, is turned back at once and enters the log again after the yes.
- While an attempt waits in either way, a lookup of its ID is `unavailable`, so it cannot make the attempt stale again.
- The refusal of one copy now makes the next stale. So a follower takes its old leader's refusal, unless it has told a leader that the caller waits, or has sent a far call again.

**Tests.** `TimeBoundsTest` has the three cases, which failed before. `StaleAttemptsTest` has the held verdicts, also in any order, and `FinalRefusalsTest` a stream of lookups of an own ID.

**Cost.** The loser of a race with a stale attempt waits for that attempt's confirmation. If the caller has gone and the grant is declined, the refusals that the site then waits for become `unavailable`. Each entry is a byte longer.

**What went wrong first.** We let the steward turn the stale attempt back and lend its site the units, for a second entry. Others took those units first, and 7 of seeds 1 to 150 had a new late answer.

**An independent attempt to break it** found that a declined grant cast doubt on the open refusals of *every* account at its site. So one caller who kept hanging up could keep others' refusals `unavailable`.
A site now remembers for 3 s whose asks it has withdrawn, and doubts only that account's (`Asks`, `StaleAttemptsTest.aCallerThatHasGoneCostsNoOtherAccountItsRefusal`).
It also played stale attempts across fences and joins (`RosterInAnyOrderTest`), and found nothing. That game passes too if grants are held into a census, so it does not show that they must not be.

**A bug of this fix.** If a stale far attempt won the last units, the loser could not be refused until the winner was confirmed, and those two round trips could exceed 500 ms (seed 93009084).
An ask now says how long its grant would be held (`Stale`). If a loser would be late, the steward has the grant given back (`Yield`, `Claims.askToYield`), and the other request wins.
`TimeBoundsTest.aRaceWithAStaleFarAttemptAtTheStewardIsDecidedInTime` has the winner at the steward, and `.theLoserOfARaceWithAStaleFarAttemptIsRefusedInTime` at another site. Both failed before.

**Reruns.** Seeds 1151, 1643, 93002617, 93005270, 93008461, 93009084 and 93011315 had failed on `late`, and now pass. Seed 1643 began to pass with other changes, and we did not trace it.
Seed 93009084 has since become late again, because [a duplicate's units go to its payer first](bug-traced-late-answers.md#a-duplicates-units-go-to-its-payer-first). The other six still pass.

## What is left
- A stale winner at another site than the steward gives way only in a race of two. With more, the losers still wait for its confirmation, and can be late (`TimeBoundsTest.twoLosersOfARaceWithAStaleFarAttemptAreRefusedInTime`, which is expected to fail).
  We tried asking in every race. The others then waited for the units to come back and for the new winner's confirmation: with its faults taken out, seed 591 had 228 late answers instead of 45, and seed 113 had 5 instead of none.
  A site also keeps a grant on which one of its own callers has already been refused.
- With `--machine one-core`, seeds 94000121, 94000953, 94001092 and 94001786 still fail on `late` (`LateSeedsTest`, which is expected to fail). All four pass with `--machine steady-one-core`, whose machines never stall.
  In each, the late calls meet a stall of a whole machine: 200 ms in three seeds, and 162 ms in 94000953. Each seed has a site of one or two nodes, whose majority stands still with one machine. Others take that for the silence that begins a cut.
  No design can sit out 200 ms. Had the site died instead, the others would have received exactly the same, and would have owed every waiting caller an answer by the time that the first packet comes.
  A shorter stall could be sat out with more heartbeats, and by using up the 50 ms that are [kept for busy machines](cut-or-hiccup.md). That would make more answers late as a true cut begins, so we did not build it.
  Seed 94001786 also has four refusals that are a little late, which we have not traced.
