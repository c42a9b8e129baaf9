# An account that is never idle gets no adjustment

**Who found it.** The manual of release 1.0 admitted it.

**How it shows.** After a gap or a fence, an account with an event every few seconds stays unreconciled. Its purchases do not expire, and an export exits with 4.

**Cause.** A balance sums each site's totals as of its own poll, and does not say when that was. So `Reconciler` can compare it with the archive only if the account had no event meanwhile.

**Fix.** None has been built. These were worked through:

| Idea | Outcome |
|---|---|
| Read each feed's end just before and after the balance | The account must still be idle for a few round trips |
| Let expiry go on with an upper bound of the lost debits | The replay's balance stays too high, so it no longer protects a later purchase |
| Have each reply to the poll state its feed's `seq`, and sum the archive up to those | This is the likely cure. It changes the poll, the answer and the API. A capture is in the totals before its event, and a balance counts duplicates and sales from after the poll, so those must still make the archiver try again |

**Test.** `ExpiryAndAlertsTest.anAccountThatIsNeverIdleGetsItsAdjustment` is expected to fail.
