# A duplicate from before a steward's fence is written off

**Open.** Two surviving sites charge the same own ID, and the account's steward is lost before it has returned the second charge.
The census finds the duplicate, but adds it to the write-off. The account has paid twice until an operator credits that, although the contract returns the extra charge once both sites have reported.

**How it showed.** The random seeds' `LossesBounded` allowed any duplicate on a lost steward's accounts to stay unreturned. Allowing only those that the lost site was party to failed 9 of seeds 1 to 180 with operations.
It now also allows duplicates among payments from before the fence, and no others. Those 180 seeds pass.

**Cause.** A steward returns a duplicate to its pool at once, and tells its heir afterwards. So the heir cannot rule out that the lost steward [returned it and spent it](losing-a-site.md), and returning it again could overspend.

**No fix was tried.** It is not impossible: a steward could keep a returned duplicate out of its pool until its heir has confirmed the news.
The heir could then return every duplicate that it had not confirmed. While the heir is out of reach, no duplicate would come back.

**Test.** `AdmittedLedgerLimitsTest.anIdThatTwoSurvivorsChargeBeforeAFenceIsPaidForOnce`, which is expected to fail.
