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

**Reruns.** `./escrow simulate --seed S` passes for 1151, 93002617, 93005270, 93008461 and 93011315, which had failed on `late`. Seed 1643 has one refusal after 501 ms, which we have not traced.
With `--machine one-core`, seeds 94000121, 94000953, 94001092 and 94001786 fail as they did before, and we have not traced them.

## What is left
If a stale far attempt wins the last units, the loser cannot be refused until the winner is confirmed. When both are far from the steward, those two round trips can exceed 500 ms. Seed 93009084 still fails for that, with one refusal after 510 ms.
`TimeBoundsTest.theLoserOfARaceWithAStaleFarAttemptIsRefusedInTime` shows it, and is expected to fail. The steward could instead ask for such a grant back and give it to the other request. We have not built that.
