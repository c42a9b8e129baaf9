# A finalize from release 1.0 made old holds' captures `expired`

**Who found it.** A tester, who [measured what the upgrade costs](bug-minted-id-outlasted-by-its-hold.md). It had been left to a step in the changelog.

**How it showed.** Ten of ten open holds whose minted IDs were older than the retention period at the finalize got `expired` for their captures.

**Cause.** Version 11 has forgotten whether such an ID was charged, so later versions must refuse the capture or risk a second charge. Nothing told the operator that any such hold was open.

**Fix.** While a site is at version 11, its leader searches the holds' timers, whose labels have the IDs, and raises an alarm that names one (`OldHolds`). `escrow upgrade --finalize` refuses while any site has that alarm.

**What was rejected.** A site could itself refuse to accept the version. But another site may have accepted already, which ends the way back, and a site whose callers always have such holds would then keep the upgrade unfinished for ever.

**What is left.** The capture's answer is the same, so `HeldIdsTest` still expects its failure. A hold can grow old while a cut delays the upgrade. The search reads 256 timers a tick, so by computation a new leader needs 40 s for a million holds, and has no alarm until then. `PUT /v1/protocol` does not check.

**Cost.** None after the finalize.

**Tests.** `ReleasedFilesTest.aSiteAtTheFirstVersionNamesAHoldWhoseCaptureAFinalizeWouldRefuse` and `UpgradeSurveyTest.soDoesASitesOldHold`.
