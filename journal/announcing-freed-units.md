# Freed units are announced before anything shows them

Status: current.

[A second reading](reading-the-tests-after-holds.md) suspected that a refusal could still count a hold whose close a caller had seen. `ClosesAndRefusalsTest` shows that it could, in five ways of five.
In each, 50 of 100 units are in a hold, and a request for 50 waits. The hold's site passes the barrier and closes the hold. A caller who has seen that spends 10 elsewhere, and the steward refuses by both.

There were two causes.

## The close took effect at once, and only its own answers waited

A lookup, a replayed redemption and a local balance each showed it. So would the charge stream, and any later kind of read.

| Option | Outcome |
|---|---|
| Hold back every answer about the account | Each local yes would wait for a wide-area round trip, and the charge stream would still show the capture |
| Announce, wait for the steward, and then do everything | The ceiling is high for a round trip before the rights can be had, so an account at its limit that closes holds often can refuse nothing |
| Announce and hand the freed rights over, and make the charge after the steward's reply | Built first, as `a5e15160`. It had the same fault for own IDs, as measured below |
| **Announce the rights and the charge together, and hide the ID until the reply** | Chosen |

The third is the cleanest, since there is nothing to hide. But the charge of an own ID may be a duplicate and cost nothing, so its units could not count against the ceiling while it waited.
The first 40 seeds of `escrow simulate --holds` did not show that: they had 297 late attempts before and 295 after. A seed with refunds did.
So one account of 3,000 units was given 300 holds a second from six of twelve sites, each captured within 3 s. Each cell is one simulated run of about 3,900 calls.

| Version | Own IDs: p99.9, and answers over 500 ms | Minted IDs |
|---|--:|--:|
| With the wrong refusals | 682 ms, 70 | 697 ms, 113 |
| The charge waits | 1,292 ms, 682 | 621 ms, 63 |
| **The charge is hidden** | 682 ms, 70 | 697 ms, 113 |

Each way out of a site is closed in one place. The router lets no request under the ID through, whatever its kind. The close's event waits, and a local balance still counts the hold. Replies to the steward follow the announcement in its lane.
The charge stream can overtake that lane, so a steward that replays a charge counts none of its payer's holds until the payer's totals include it.

A whole capture under a minted ID frees nothing, so it no longer waits at all.

## A site that loses its steward stops waiting

It must, since a cut-off site serves its own holds. But the steward went on counting what that site had declared before the cut.

| Option | Outcome |
|---|---|
| A second barrier before each refusal that counts a hold | It needs no assumption, but adds two hops and misses the 500 ms |
| Use the present ceiling only while every member is up | Built first, since it would cover purchases too. It failed 11 tests of silences: where sites fall silent in turn, a refusal must need each to be heard only once |
| **Count no declared holds of a site that is silent or catching up** | Chosen. Accounts without holds are unaffected |

A site is silent after 140 ms, and a cut takes at least 700 ms to prove. So this rests on the steward's view being no more than about half a second old, and a wrong view can cost a refusal but never a right.
A purchase or a refund that a site makes in a cut still counts for its steward only after the heal.

## Holds of an ample account

A site declares its holds at every ask and barrier, before anybody knows whether the account is short. They then stayed declared, so [a capture waited for the steward](checking-billing.md#a-close-that-waits-needlessly) long after an ask that was paid.

Declaring only when the steward finds the account short would end every such wait. But the first refusal would then take four hops, and miss its 500 ms at far sites (argued). So sites declare as before, and the steward stops counting once the asks are paid (`Declarations`).
It ignores reports until the holder has replied, since one on its way may declare what the holder is about to take back. A close can still wait while an ask is open.

The first version also stopped counting after a refusal, which the oracle caught in 7 of 2,000 games. In the first 60 seeds of `escrow simulate --holds`, 9 had a late answer that is no proven limit before the change, and 8 after it.

## Checks

The exact oracle now counts a hold only until its site stops hiding its close, where it used to count it until a caller had been told.
The simulator's `RefusalsFounded` and `EnoughRights` left out every account with a hold. They now judge free rights, and the second excuses only a site where a hold has closed or may have timed out.
