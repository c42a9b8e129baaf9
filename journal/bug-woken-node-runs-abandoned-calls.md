# A woken node runs abandoned refunds, releases and thresholds

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A follower was paused for about two seconds with the Python library's first attempt unread. The library hung up and retried at another node. Each case showed in 2 of 2 runs, and in 4 of 4 over plain HTTP. None showed without the pause.

| The retry's answer | What the caller did next | What the woken node did |
|---|---|---|
| A refund was `not_found` | It redeemed 900 under that ID | It refunded the 900. Another job of 900 then got a yes, so 1,800 were redeemed of 900 bought, with no acknowledged refund |
| A release was `not_found` | It made a hold under that ID | It released the hold. Another job spent the units, and the capture was `closed` |
| A threshold of 0 was set | It set the threshold to 500 | It set 0 again, which turns low-balance alerts off |

An earlier tester had found the same of a capture that was sent before its hold had a yes: 48 of 48 were charged after a lookup's 404.

**Cause.** By reading, a node gives a request its deadline when it reads it (`HttpConnection.take`), so the pause does not use that up. `Redemptions.isStale` and `Freezes.isStale` turn an old attempt back, but refunds, releases and thresholds have no such check. A capture relies on `Holds.mayCapture`, which keeps a lookup from saying 404 only once the hold exists.

**Fix.** The guess about the deadline was wrong: every attempt already had the right date at its node. The date was dropped at the log, since only redemptions and freezes had a field for it.
From version 12 refunds, purchases, thresholds and changes to holds enter the log with their age too. One class, `Staleness`, judges all of them, and `StaleAttempts` only asks the caller.
The same mistake let a purchase be credited after its lookup's 404, which the API had admitted. That 404 is now final too. A cancel needs no date, since no later answer can contradict it.

**What we rejected,** by argument and without building it.

| Design | Why not |
|---|---|
| The door drops whatever a caller sent before it hung up | A hang-up can be lost, or hidden by a proxy |
| The leader judges before the log, which would need no new version | The 404 may be in an entry that is still in flight, or come from another site's poll. Only the ledger sees both in order |
| Every lookup makes older attempts stale, as it does for redemptions | A lookup that finds the charge is what comes before a refund, and one that meets an open hold comes before its capture. Plain callers would get `unavailable` in ordinary use. So a site notes only the lookups that it lets end in a 404, and a steward judges a polled refund only by the polls that found nothing |

**What went wrong first.** A follower added the date that another site needs only to the calls that it knew would go there. An own ID's refund goes to the steward only once the ledger says so, and it arrived with no date.
So a plain refund through a follower was `unavailable` long after a 404. Our tests had sent their fresh refunds without a 404 before them, and `BillingIT` found it. `RefundAfterA404Test` now shows it in virtual time.

**Cost.** Two or three bytes in the log for each such call, and a second note at the steward for each 404 of an own ID. A plain caller's answer to a threshold is held for 30 ms, as a freeze's is, so that the next one is not taken for stale.
A plain call that follows a 404 at another site within one trip gets `unavailable` once. Until version 12 is active the old behaviour remains.

**Test.** `AbandonedCallsTest` plays each case at the steward and away from it, with own and minted IDs. It also shows that a caller who still waits is served, and that harmless lookups stop nothing.

## A late charge at a restarted node

In a recorded run of a build without this fix, a site charged an ID 6 s after two lookups' 404s. Two redemptions, a hold and, 3 s later, a capture of that ID had timed out there. A tester could not rule out the redemptions, which would have been another bug.

The site's feed shows that it was the capture. The node was working off its calls in order, 11.5 s behind. The redemptions on either side of the charge had first been sent within 0.1 s of the capture, and so 3 s after the ID's own redemptions.
And the feed has no timeout of that ID's hold of 8 s, though it has that of the hold which was sent next. We did not stage that run again. Its calls had no stamps, so [the misdated stamp](bug-returned-node-misdates-a-stamp.md) had no part in it.
