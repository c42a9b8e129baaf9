# Making a refusal final

This is the first design. The promise to wait and the resend have since been [replaced by a question to the caller's node](bug-charged-after-hanging-up.md).

**Decision.** A forwarded redemption says until when its caller is sure to be waiting. If a refusal or a lookup of its ID entered the deciding
site's log after that time, the attempt is *stale*, and the ledger does not charge it. The node that took the call sends it again if the caller still waits.

## The problem
A caller is told `unavailable`, retries, is refused, and gives up. The first attempt is still in a socket, a paused node or a cut link, and is charged when it arrives.
At `30e40c5`, a cut of 1.4 s against the demo left 16 of 114 minted IDs charged after their `cut_off` (the prototype's figure). The same can happen between a follower and
its leader, and after a lookup's 404. The Java library avoided it by waiting out each attempt's deadline, but HTTP callers did not.

## Options
| Option | Verdict |
|---|---|
| Tell `unavailable` only after the attempt's deadline (argued) | A partitioned site must answer in 200 ms, and a trip between sites can take longer |
| Remember refusals, and refuse that ID for a few seconds (argued) | A job's ID must work again right after a top-up |
| Cancel the attempt with a second message (argued) | The cancellation is held up by the same fault |
| **Compare the attempt's age with recent refusals** | Chosen. It needs no synchronized clocks, and forgetting a refusal can only cause a resend |

Times cross a link on the receiver's monotonic clock, as deadlines do. The sender's reading of that clock is late by one trip, so an attempt looks older than it is, never younger.
Refusals are kept for 10 s, and at most 65,536 of them (`RecentRefusals`).

## What went wrong first
The first build gave no wrong answer, but needless staleness made answers late with no fault in sight. These are seeds 1 to 300; each row adds to the one above.

| Build | Seeds with a late answer and no fault |
|---|--:|
| The attempt says when its caller was last seen to wait | 17 |
| It promises that the caller waits for 150 ms from the start, and the node keeps that promise | 2 |
| On the longest links the promise outlasts one trip | 1 |
| (Tried instead of the next two: answer every stale attempt at once, without asking the steward) | 1 |
| The steward makes no grant to a stale attempt | 1 (one answer, from 20) |
| While no site is in doubt, the promise is 186 ms on every link | 0 |

- Without a promise, a retry sent to another site just after a refusal looked older than that refusal, and paid a second round trip.
- A stale attempt that declined its grant cast doubt on every refusal that its site was waiting for, and those callers were told `unavailable`.
- After a change of leader, an attempt's second copy was stale because its own first copy had been refused. Copies now carry the attempt's number.

## What it still costs
An attempt can be stale although its caller never gave up. That needs a round trip of over 186 ms, another call for the same ID that enters the deciding log
shortly before it and is refused, and enough units to arrive just then. It is then sent again, and can be late. Of seeds 1 to 1,200, one fails for that: seed 1151 has one yes after 1,054 ms, where 798 are allowed.
Of seeds 70000000 to 70019999, 12 fail with the same pattern, and 4 more with operations: one minted ID is sent to its own site and to a far one within 200 ms, and the far attempt takes about a second. We matched them by that pattern, and did not instrument them.
Confirming the attempt with its sender while the steward is being asked would hide most of that wait. We have not built it.
A broken connection is not an `unavailable`: an attempt whose node dies within its promise may still be charged after a refusal. The Java library waits out the deadline in that case.
