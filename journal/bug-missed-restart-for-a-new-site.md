# A node that missed its restart for a new site answered wrongly

**How it showed.** An independent tester added a site and left one follower running with the old cluster file. That node called an ID `invalid` which the new site had charged, and its yeses and balances named a site `site-1`.

**The cause.** A node knew sites' names only from the file that it had started with.

**The fix.** Each leader logs its file's names, and the ledger keeps the longest list. No site joins before every other has had a leader with the new file, so a node that is in step with its log knows the name in time, and answers as any other does. A node that is not in step says `unavailable` to an ID for a site that it does not know, and in place of an answer that it has no name for. The guide also no longer suggests that one can go back to the old file.

**The tests.** `SlipsInAddingASiteTest.aFollowerThatMissedItsRestartKnowsTheNewSite`, `.andAsLeaderItCallsNoChargedIdInvalid` and `.norDoesOneThatWasUnpluggedWhileTheSiteJoined`. All failed before.

**The cost.** The names are in each leader's first entry and in checkpoints. An ID for a site that does not exist gets `unavailable` instead of `invalid` at a node that has no leader.

**An independent attempt to break it** reran the first case on real processes, where the follower replayed the new site's charge and named that site. Reading the change found nothing more.

## A node that was paused

**How it showed.** An independent tester paused a node while a site joined. For about 100 ms after it woke, it called IDs `invalid` which the new site had charged, in 3 runs of 3.

**The cause.** The node took itself for in step, since it still led or had just read old heartbeats.

**The fix.** A node says `invalid` only after a read that it has sent through the log and applied itself (`Barriers`). `SlipsInAddingASiteTest.aNodeThatWasPausedWhileASiteJoinedCallsNoChargedIdInvalid` failed before for a leader. Its case for a follower passed before too, though real processes showed that one.

**The cost.** An ID for a site that does not exist takes a commit, and up to 2 s to be told `unavailable` at a node that has just lost its majority.

**An independent attempt to break it** found nothing. On real processes the first case now gives `unavailable` and then the yes, at a leader and at a follower.
Followers answered all of 5,205 calls for a site that does not exist with `invalid` within 350 ms, while their leader was paused and then killed. One without a majority said `unavailable`.

## A new site whose file lacks the next

**How it showed.** A review found it. Two new sites are listed at once, and the first starts with a file that lacks the second. The first then called IDs `invalid` which the second had charged.

**The cause.** The members had admitted both without the first one's word, so neither its file nor its log named the second.

**The fix.** A node says `invalid` only if it has a name for every site that may have joined, and at a new site only once that site's census has ended (`Ledger.rulesOutSitesBeyond`).
Both cases of `SlipsInAddingASiteTest.aNewSiteWhoseFileLacksTheNextCallsNoChargedIdInvalid` failed before. It was not run on real processes.

**The cost.** An ID for a site that does not exist is told `unavailable` at a site that is still joining, or whose files all lack a site that another has listed or given up, until they name it.

**An independent attempt to break it** added one site on real processes. It said `unavailable` to an ID for no site for about 5 s as it joined, and then `invalid`, also after a restart in a cut. The case of two new sites was only read, and no fault was found.
