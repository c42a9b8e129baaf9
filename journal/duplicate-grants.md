# A grant is a plain transfer, but an ID should rarely get two

Racers with one ID used to share a grant, and the steward kept track of which payments covered it. That caused a wrong refusal when an ID was sent with three amounts.
Now each attempt is a claim of its own, and a grant only moves rights. The asker makes an ordinary charge, and the duplicate index undoes any second one.

**One site gets one grant at a time for an ID** (argued). It charges an ID only once, so it could not keep a promise to spend a second, larger grant, and a refusal could rest on that promise.

## Granting at once was safe, and slow

The first version paid every claim that the pool covered. Four random seeds with operations then had late answers with no fault near. Three of them were also run on the old ledger, and had 0 to 4 late answers.

The first guess was top-ups during barriers, and a better [past ceiling](read-barriers.md#top-ups-during-a-barrier) changed nothing there. Printing the book at each review showed the cause:
a remainder of 0 under a ceiling of 3 for 160 ms, and on another account a ceiling of several hundred with no rights left. Callers sent each ID to two sites, and both were granted.
Until the duplicate was voided, its units could neither pay for a claim nor be left out of a refusal. Once they were back, they went to the next duplicate.

| Late answers (measured) | Seed 79 | 164 | 191 | 292 |
|---|--:|--:|--:|--:|
| Grant at once | 67 | 460 | 95 | Not run |
| That, and the payer offers voided units unasked | 63 | 545 | 80 | 188 |
| Wait behind an open grant for the ID, if rights are scarce | 67 | 104 | 57 | 44 |
| Always wait behind one | 46 | 38 | 34 | 36 |
| That, and wait until the index has compared the ask (shipped) | 0 | 38 | 22 | 40 |
| The shipped version without past ceilings | 0 | 58 | 27 | 83 |
| The shipped version, and the payer offers voided units | 0 | 35 | 22 | 61 |

Offering voided units gained nothing in these seeds, and was dropped. It [came back](regressions-of-the-new-ledger.md#a-void-and-then-a-recall) for accounts with a request waiting. The shipped version also keeps the old answer to most retries at another site, which is a replay.

Neither wait can stall a yes behind a stopped index. The comparison is waited for for 50 ms, and a confirmed grant's match for 460 ms. A grant to a site that is not up is not waited for.
The steward's own callers never wait for the comparison, since the pool is their local rights.

**What remained,** until [twins were referred to their winner](twin-asks.md#the-losers-answer-was-late). The second site's replay comes only after the first site's charge has reached the steward. For two far sites that is over 500 ms, where a shared grant was in time.
`BarrierDelaysTest.anIdThatIsSentToTwoFarSitesAtOnceIsAnsweredInTimeAtBoth` shows it. Seeds 164 and 292 still have one and two late answers with no fault near.

## A stale attempt that yields

A stale attempt that gave up its grant was turned back, and entered again after a round trip to its caller. With a barrier after that, its refusal took 1,024 ms where 838 are allowed (measured).
It now asks again as it yields, so the barrier overlaps that round trip.
