# A retiring site delays expiry, and its removal can leave a false gap

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** Neither case needed a fault.

- After `retire --drain`, an idle account's one purchase expired 44 s late, behind an account with four. That showed in 2 of 2 runs.
- After a `retire --remove` that was given before the site had closed, statements said `complete: false`, though the archiver had every event. That showed in 3 of 4 runs, and not when the command came 5 s after `closed`.

**Cause.** `Sources.members` includes retiring sites, which answer a withdrawal with `unavailable`. `Expirer.step` sends each round to the next site, retries each lot there for 10 s, and waits for all of them before its next round. That is fixed: the expirer leaves out the sites that a node's status lists as retiring, at no cost, and `purchasesExpireInTime` passes.

`SiteWatch` learns where a site's feed ends only by polling it once a second while it is `closed`. `--remove` waits for that stage and leaves at once, so the poll can miss it, and `Coverage.noteFence` then records a gap.

**Fix of the gap.** A retiring site now [waits for its archivers, and tells the other sites where its feed ends](bug-events-dropped-unarchived.md). The archiver reads that number from any member, so it need not see the stage `closed`.

**Test.** `ArchiveAmidARetirementIT.statementsStayCompleteThoughTheSiteLeavesBetweenTwoPolls` is now a plain test, and `aSiteIsNotRemovedBeforeItsEventsAreArchived` covers a real backlog. A cluster at version 11 still has the race.
