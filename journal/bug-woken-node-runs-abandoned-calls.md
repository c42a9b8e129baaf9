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

**Fix.** No fix has been tried yet.

**Test.** The four tests of `AbandonedCallsTest` are expected to fail.
