# Procedures that went wrong when followed as written

Independent testers found these on real processes. None lost data.

**Dismissing a replaced machine shut out its replacement.** Both have the same name and key, and the guide said to dismiss last. With two nodes of three replaced, the site was cut off, and with no alarm, since they were not given the new `nodes.pem`.
The guide now says to dismiss first. The command says to give the file to every node that is kept, and to restart a replacement with its new pair. It cannot tell whether one runs, so it refuses to dismiss together several nodes that their site cannot spare
(`InitCommandTest.nodesThatTheirSiteCannotSpareAreNotDismissedTogether`). The cost is that a stolen majority takes one command for each machine, or one for the whole site.

**`credit --unknown-among` hashed each line as it was.** With a space before each name it listed the wrong accounts, and so some losses were never credited. It now strips each line, and refuses one that is no account
(`CreditCommandTest.aListOfCandidatesIsRefusedIfALineIsNoAccount`, `LostSiteIT`).

**`audit` could check nothing while a fenced site was in its list,** since it wanted that site's view too. It now asks a node which sites are fenced, and leaves them out (`DemoIT.aFencedSiteIsShownAsSuchAndTheDemoResumesWithoutIt`). That costs one more call.

**Giving up on a site that never joined did not end the 503s.** After any fence, a lookup of an unknown own ID was undecided for a retention period, though such a site never had rights.
A site now remembers who was ever a member in a roster that it held or was sent (`Site.everMembers`). Any member that had heard from the newcomer has said so by the end of the census, and if none has, lookups say 404 again
(`FenceTest.lookupsSayNotChargedAgainOnceASiteThatNeverArrivedIsFenced`, `.butNotIfAnyMemberHadHeardFromIt`). If a member has ever been fenced, they still wait, since that one may have given it rights. It costs a number in the checkpoint.
A node that never had the new file also answered every balance `unavailable`, for want of a name for that site, which no balance lists (`SlipsInAddingASiteTest.aNodeThatNeverHadTheNewFileGivesBalancesOnceThatSiteIsGivenUp`).
And since [the commands compare each site's fences](bug-stale-losses.md), such a node made `fence` and `credit` exit 4 until its restart. After a census they now compare the numbers of fences, not their names (`CreditCommandTest.aPageFromANodeThatHasNoNameForTheFencedSiteIsBelieved`).

**An independent attempt to break it** was only by reading the change, and found nothing.

## A site that is added in place of one that was given up

**An independent attempt to break it** saw the 503s end on real processes when a site was given up. But when another site was then added, they came back, in both runs in which the newcomer was nearest to the steward. They did not in two runs with a far newcomer, or if no site had been given up.
A site that first heard a newcomer directly took in a roster with no fences (`Ledger.receive`), so `Site.everMembers` gained every earlier position, and the 503s lasted for the retention period from the fence.
That roster now keeps the fences that the site knows of. `FenceTest.lookupsStillSayNotChargedOnceASiteThatNeverArrivedIsReplaced` failed before, in the case in which the steward hears the newcomer first. The fix costs nothing.

**An independent attempt to break it** reran that case once on real processes, with the near newcomer, and lookups still said 404 after the join.
