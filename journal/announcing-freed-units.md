# Freed units are announced before anything shows them

Status: current.

[A second reading](reading-the-tests-after-holds.md) suspected that a refusal could still count a hold whose close a caller had seen. `ClosesAndRefusalsTest` shows that it could, in five ways of five.
In each, 50 of 100 units are in a hold, and a request for 50 waits. The hold's site passes the barrier and closes the hold. A caller who has seen that spends 10 elsewhere, and the steward refuses by both.

There were two causes.

## The close took effect at once, and only its own answers waited

A lookup, a replayed redemption and a local balance each showed it. So would the charge stream, and any later kind of read.

| Option | Outcome |
|---|---|
| Make those three answers wait too | It leaves the cause, and the next reader of the state repeats the bug |
| Hold back every answer about the account | Each local yes would wait for a wide-area round trip, and the charge stream would still show the capture |
| Announce, wait for the steward, and then do everything | The ceiling is high for a round trip before the rights can be had. On an account that is at its limit and closes a hold in every round trip, no request could ever be refused |
| **Announce and hand the freed rights over, and do the rest after the steward's reply** | Chosen |

These were argued, and only the last was built. The steward gets the news and the rights together, as before. The record, the charge and the answers all change in the later entry, so there is nothing to see early.
Two things need care meanwhile. A local balance adds the rights that have left, and a redemption of the same ID waits to replay the capture.

The units of a waiting capture stay declared under a minted ID. Under an own ID they cannot, since the charge may be a duplicate and cost nothing. A whole capture under a minted ID frees nothing, so it no longer waits at all.

## A site that loses its steward stops waiting

It must, since a cut-off site serves its own holds. But the steward went on counting what that site had declared before the cut.

| Option | Outcome |
|---|---|
| A second barrier before each refusal that counts a hold | It needs no assumption, but adds two hops and misses the 500 ms |
| Use the present ceiling only while every member is up | Built first, since it would cover purchases too. It failed 11 tests of silences: where sites fall silent in turn, a refusal must need each to be heard only once |
| **Count no declared holds of a site that is silent or catching up** | Chosen. Accounts without holds are unaffected |

A site is silent after 140 ms, and a cut takes at least 700 ms to prove. So this rests on the steward's view being no more than about half a second old, and a wrong view can cost a refusal but never a right.
A purchase or a refund that a site makes in a cut still counts for its steward only after the heal.

## Checks

The exact oracle now counts a hold only until its site closes it, where it used to count it until a caller had been told.
The simulator's `RefusalsFounded` and `EnoughRights` left out every account with a hold. They now judge free rights, and the second excuses only a site where a hold has closed or may have timed out.

The first 40 seeds of `escrow simulate --holds` gave no wrong answer before or after. They had 297 late attempts in 10 seeds before, and 295 in 12 after, all near faults.
