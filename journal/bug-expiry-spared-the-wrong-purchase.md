# An expiry spared the wrong purchase, came back as a duplicate, and took minutes

**Who found it.** A tester, on real processes. These were three finds with one cause.

**How it showed.**

- With no fault, an account had 1,000 lasting units and two purchases of 100 that expired one after the other. A job held 100 between the two times. The first purchase was spared for it, the second was withdrawn, and the capture could use only the second. 900 remained.
- Units that were credited after their expiry were withdrawn under the ID that had ended their purchase. Another site accepted it, the steward returned it as a duplicate, and duplicates last.
- One account's 200 purchases took 103 s to expire, and every other account waited.

**Cause.** `LotReplay` says which lot pays for a debit. `Expiry` decided that again for holds, by another rule, and made a hold and a withdrawal for each lot in turn. The plain ID `expiry:REF` also meant that a lot had ended.

**Fix.** An account gets one hold and one withdrawal, of `min(due, remaining) - reserved by others`, under a new ID each time. The replay books it on the soonest lots, so what waits for a hold is in those that expired last, which any capture can use. Only lots that were due at the hold count at its close. The expirer also calls the site that answers first, and takes the sites in turn only after a failure.

| Option (argued) | Why it lost |
|---|---|
| Spare the last lots, and always add a suffix | It leaves the second rule, and the calls for each lot |
| A cumulative target in the ledger | It needs a protocol version, and is stale when it arrives, so the hold must stay |
| Book a withdrawal first on the lot that it names | A reference can now have two lots, and the excess would come off the unexpired one |

**What is left.** Each account still takes four calls, so very many accounts that expire together are late. We did not try to overlap the steps, and did not measure what the nearest site gains.

**Cost.** A withdrawal no longer tells how much of each purchase has expired.

**Test.** `ExpiryTest.aHoldFromBetweenTwoExpiriesIsPaidByTheLaterLot`, `noTwoTriesHaveOneId`, `allOfAnIdleAccountsLotsTakeFourCallsAndAreNamedAfterTheSoonest`, and [the stories](an-oracle-for-expiry.md).
