# A node that missed its restart for a new site answered wrongly

**How it showed.** An independent tester added a site and left one follower running with the old cluster file. That node called an ID `invalid` which the new site had charged, and its yeses and balances named a site `site-1`.

**The cause.** A node knew sites' names only from the file that it had started with.

**The fix.** Each leader logs its file's names, and the ledger keeps the longest list. No site joins before every other has had a leader with the new file, so a node that is in step with its log knows the name in time, and answers as any other does. A node that is not in step says `unavailable` to an ID for a site that it does not know, and in place of an answer that it has no name for. The guide also no longer suggests that one can go back to the old file.

**The tests.** `SlipsInAddingASiteTest.aFollowerThatMissedItsRestartKnowsTheNewSite`, `.andAsLeaderItCallsNoChargedIdInvalid` and `.norDoesOneThatWasUnpluggedWhileTheSiteJoined`. All failed before.

**The cost.** The names are in each leader's first entry and in checkpoints. An ID for a site that does not exist gets `unavailable` instead of `invalid` at a node that has no leader.

**An independent attempt to break it** reran the first case on real processes, where the follower replayed the new site's charge and named that site. Reading the change found nothing more.
