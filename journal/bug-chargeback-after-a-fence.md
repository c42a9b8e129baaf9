# `escrow withdraw --up-to --id` was undecided after any fence

**Who found it.** A tester of release 1.1, on real processes. The second flaw was [left by an earlier fix](bug-withdrawal-of-nothing.md).

**How it showed.** For a retention period after a fence, the command exited with 4 for every new own ID. And a run that took nothing exited with 0 though it could not cancel its ID at sites whose addresses it lacked, so a rerun there took units.

**Cause.** It went on only after a 404 for its ID. A steward withholds that while the lost site may have charged the ID.

**Fix.** If the lookup stays undecided, the balance is complete, the cluster has a fenced site and a second lookup is undecided too, the command goes on as a plain withdrawal would.
A run that takes nothing is refused unless it can reach every member. The withdrawal goes to the oldest member first, since a site that has joined since an earlier run knows of no cancel. If that member is draining, it goes to the chosen site.

**What was rejected.** Dropping the lookup and relying on `id_reused` fails for a rerun at another site, which would take a second amount.

**Cost.** After a fence the command waits out its timeout and three more seconds.

**Tests.** `LostSiteIT.aChargebackOfWhatIsAvailableIsDecidedAndCountsOnce` and `CommandBugsIT.itDoesNotCallItsIdUsedUpWhileSomeMemberHasNotHeardOfThat`.
