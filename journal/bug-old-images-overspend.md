# Machines that were restored from old images spent their site's rights again

**How it showed.** A site grew from 3 nodes to 7. The first three went back to images with the old cluster file, reached nobody newer, and said yes to 297 units after all 900 had been spent.

**Cause.** They were the whole site by their own files and logs, so their roll call succeeded.

**An attempt that failed.** The first fix refused any list of nodes of which some earlier members would be a minority, so that a growing site had to retire one of them.
But a retired machine can run on its old data too. With two restored members it spent the same 297 units, and a site that only took retired nodes back was not even warned by its peers.

**Fix.** A roll call now also needs a sign that the site has had no later members (`Admission`). There are three.

1. **Marks.** Once its node is proven, a machine keeps a log position in memory that outlasts the process, but that no image of a disk holds (`Mark`, in `/dev/shm`). The mark moves before the node acknowledges a change of members.
   If the best log reaches the marks of half of its members, no later change was committed. So killing every process stops a site no longer than before.
2. **Another site's word.** Each site tells all others of each new list of nodes, and they log it (`Vouching`). A site whose machines have restarted asks them, and one answer is enough.
   That is sound because a site makes no change that would let retired machines and a minority complete an earlier roll call, until every unfenced site has logged the news (`Membership`).
3. **An operator's word.** `escrow confirm-nodes` sends the site's nodes by the newest cluster file. A node whose file differs refuses, and one whose file agrees calls the roll of the real site.

Only a site that has a leader vouches. Two sites that both wait may both be old images, and would then see just what two sites see that lost power together.

## What cannot be cured

Take a site that has replaced most of its machines. Its first machines go back to images, and start where they reach nobody else.
They have the disks and the empty memory that they would have had after a loss of power when the images were taken, and they hear the same silence. Their clocks show only that the outage was long, or have gone back too.
So any design does the same in both cases. If it serves, it overspends in the first. If it waits, it breaks the promise that a cut-off site spends its own rights in the second.
Overspending is worse, so the site waits. A design that trusted clocks could shorten the wait for brief outages, but only by delaying changes of members for longer than those, and a wrong clock would then overspend.

## What remains

An image that includes a machine's memory brings its mark back too.

## Tests

`OldImagesTest` covers the marks and the command, and `VouchingTest` the other sites' word. `MembersStorm` ends by starting a restored minority beside all retired machines. `OldImagesIT` gives the command on real processes.
`VouchingTest.aSiteThatLosesPowerInACutServesWithinThirtySeconds` and `OldImagesTest.aSiteThatLostPowerStartsWithNobodysWord` show the wait, and are expected to fail.
A simulated loss of power clears the mark, and a simulated operator then gives the command only where no other site can vouch, so that the command hides no stall. The operator of `testing/blackbox/lab.py` does the same.

## Cost

- A site most of whose machines restart waits for a round trip to the nearest site. On real processes that passes within the 3 s for which it listens anyway.
- If no other site that has a leader and [a lease](#fenced-sites) is in reach, it waits until one is, or for the command. That is so in a cut, in a cluster of one site, and when every site loses power at once, where one command starts them all.
- While any unfenced site cannot be reached, a site can replace or add only so many nodes: one of three, for instance. The rest of the edit waits, with an alarm.
- A site can at most double its founders without retiring one of them. From 20 to 60 it retires one, where the first fix asked for two, and growth no longer waits for members that are down.
- An edit adds one entry to every site's log, and so does each batch of questions. The log's entries, checkpoints and messages change, so both of their versions rise.

## An independent attempt to break it

It showed the cases of [fenced sites](#fenced-sites) and of [an edit that goes back](#an-edit-that-goes-back), did not refute the argument for the wait, and found three faults that are now fixed. Each has a test that fails without its fix.

- **A replaced machine that had stayed up could keep its mark,** and so start old images beside a retired one. That happened if its own attempts to start were numbered above its replacement's, or if the restored disks had forgotten the replacement.
  A mark now holds the site's runs, and those that were begun on its machine (`OldImagesTest.norDoesAReplacedMachine…`).
- **A node refused to start a second time** if its data folder belonged to another user, as under `sudo`, since it took its own mark for a stranger's (`RuntimeFileTest`).
- **A mark that was deleted under a running node stayed away** until the next election, and systemd deletes such files when their user logs out. A node now looks for it every second (`RuntimeFileTest`).

On real processes, a cluster of one site then started by itself after its marks had been deleted, its processes killed, and its data folders given to another user.

It also found three waits that do not follow from that argument, which [detours](#detours) have since cured.

## Empty images

A site with no entries needed nobody's word. So all of a site's founders, with their first cluster file and **empty** data folders, founded it again if they reached no newer node and no other site.
That site held no rights. But it could credit a retried purchase a second time, take purchases that were then lost, and as a steward call balances too small. A review found this.

No cure leaves the first start as it was. An image that was taken before the first start has the same bits as the new machine, whatever a node writes later, and in a cut it hears the same silence as a site that is started before the others.
So a design can tell them apart only by something that it waits for: an operator, or another site, which a cluster of one site lacks and which may be empty images too. A date in the file would do only while clocks are right.

A site with no entries now waits for `escrow confirm-nodes`, which no image holds. A script that makes a cluster afresh, as the demo does, can pass `--found` to its nodes instead.
`OldImagesTest.theFoundersDoNotStartASiteFromImagesThatHoldNoData` and `VouchingTest.noOtherSitesWordFoundsASiteAgain` failed before, and `FoundingIT` gives the command on real processes.

The cost is one command for each new site. An image whose start-up scripts pass `--found` still founds a second site. A site therefore still refuses a list of which its founders are a minority, so that this also takes a retired machine.

**An independent attempt to break it** followed the guide's first start on real processes, with two sites of three nodes and TLS. Each site waited with its alarm until its own command, and then served. It did not refute the argument.

## Fenced sites

An independent tester found that a fenced site which was left running vouched for old images. It is told of no changes, and neither it nor images from before the fence know of the fence.

A fence takes a majority of the sites. So a site now vouches only under a **lease**: a majority of the sites, itself included, must have echoed a packet that its leader sent in the last 3 s.
A site that changes its members does without a fenced one only 4 s after it has learned that a majority of the sites has logged the fence. A leader whose wall clock jumps ahead drops the lease, since its machine may have been suspended.
Without a lease a site still logs changes, and still tells old images that they are outdated.

`VouchingTest.oldImagesDoNotStartOnTheWordOfAFencedSite`, `.norOnThatOfOneThatWasFencedAMomentAgo` and `.norOnThatOfOneThatWasSuspendedMeanwhile` fail without that.

**The cost** is availability. A site that has been off for over 3 s does not count towards that majority, so it starts by itself only if a majority of the sites serve and reach each other.
Of three sites, both others must. Of two, only the one that is first in the file can vouch. Otherwise it takes the operator's command. No design can spare that: the sites of a minority see the same
whether the asker lost power as they were cut off, or lived on, fenced them, grew and went back to images. A large edit also waits for up to 4 s after a fence, and after a restart of the leader in a cluster that has a fenced site.

**A fenced majority.** `--as-minority` is an operator's word that most sites are gone. If they run on, they see just what they see when the minority has lost power, and so do its old images.
So a design that refuses these images also refuses every site whose power was off for as long as a fence and a large edit take (`VouchingTest.oldImagesDoNotStartOnTheWordOfAMajorityThatAMinorityHasFenced`).

**An attempt that failed.** We let a site vouch only if it had reached every other within its lease, the asker included. That test then passed, but three others in its class failed, since any outage of over 3 s needed an operator. We took it back.
[Lengthening both times](bug-fenced-majority-vouches.md) cured it.

The lease trusts that a machine is not suspended with both of its clocks.

## Leases that outlived a fence

An independent tester overspent twice more on real processes, by 297 units each time.

**A confirmation never lapsed.** An operator confirmed a site that had a dead node, gave up, and fenced it. When that node was switched on, the site started on the old word, dated its lease from the start, and vouched for old images.
A node now takes an operator's word for 3 s, by whichever of its clocks has run further, for its own roll call. The command repeats the word while it waits.
`VouchingTest.oldImagesDoNotStartOnTheWordOfASiteThatWasConfirmedBeforeItsFence` and `OldImagesTest.anOperatorsWordDoesNotStartItLongAfterwards` failed before.

**Two ordinary fences left a fenced majority.** One of three sites fenced a second just as it lost the third, which never heard of that. It was then a majority of the two that were left, and fenced the third as well.
A further fence now waits until the earlier ones are [agreed](#fences-at-once), as the sites' census markers show.
It is `unavailable` while the sites in reach would be enough, and otherwise takes `--as-minority`. `FenceTest.aSecondFenceIsRefusedIfNoMajorityHasHeardOfTheFirst`, `.aSecondFenceWaitsOnlyUntilAMajorityHasHeardOfTheFirst`
and `VouchingTest.aSiteWhoseFenceNobodyHasHeardOfIsNoMajorityForTheNext` failed before.

The 4 s that an edit waits for a fenced site had the same fault: they ran from the fence, while a site that had not heard of it still renewed the lease. They now begin once the fence is known in that sense
(`VouchingTest.oldImagesDoNotStartOnTheWordOfASiteWhoseFenceWasLongUnknown`, which fails without that).

**The cost.** A command that has ended starts nothing, so an operator who then starts a node or declares it lost must give it again. A second fence can wait for a round trip, and so can a large edit after a fence.
If sites keep being lost before a census ends, the fence that follows the loss of most of them takes `--as-minority`. The ledger's decisions change, and no encoding does.

**An independent attempt to break it** made a retired machine's image spend 297 units beyond the 900 in two ways, each twice on real processes, with fenced sites left running and no `--as-minority`.
A site that was confirmed while it waited for a node, and was then fenced, vouched once that node came back, since an operator's lease is dated from the start and not from the command.
And a site that fenced one of two others just after losing its link to the second, and then fenced that one, left a majority that knew of no fence. With no confirmation, or with the cut 2 s after the first fence, the image waited.
One command started three sites that had lost power, also with syncs of 200 ms. The first of two connected sites waited after a loss of power, and so did one of two on the larger side of a cut.
The argument for the first of those waits rests on this design's rule that one half may fence the other: if that took `--as-minority`, each half could vouch for the other.

## Fences at once

A review found that two sites which had not heard of each other's fence could each fence another. Of four sites, the two that were fenced could be a majority with a lease, while the other two changed their members without them.
There was a simpler case too. The first of three sites fences the third just as it is cut off, and the other two then fence it. By its own roster it was the first of two, and so had a lease all by itself.

The cause was that a fence shrank the quorum as soon as it was given. It now does so only once it is **agreed**: a majority by the last agreed roster must each have had exactly the same set of fences (`Consent`).
The census's markers already show that, and now also carry what their sender knows to be agreed. Any two such majorities share a site, so there is never a second one.
Leases, further fences and the 4 s that an edit waits all go by the agreed roster. Fences that can never be agreed raise an alarm, and an operator ends that by repeating one with `--as-minority`.

`VouchingTest.oldImagesDoNotStartOnTheWordOfASiteThatWasFencedJustAsItFencedAnother` and `FenceTest.twoFencesAtOnceDoNotMakeASecondMajority` failed before.
The latter replaces a test which asked that one of the two fences be refused. Both still take effect, and their sites' rights are written off, as the operator asked.

A join had the same fault, since a majority of the sites with the newcomer need not meet one without it. So from when a site has announced a new one until every member has logged the join, its lease takes a majority of both rosters
(`FenceTest.aSiteThatHasMissedAJoinIsNoSecondMajority`, `.norIsOneWithANewSiteThatTheOthersHaveMissed`).

Having a majority promise each fence beforehand was considered. It is not enough that each site refuses a promise which would leave no majority: of five sites, three fences can each get three promises while no site gives more than two.
A site would have to promise one fence at a time, and a promise to a site that is then lost would block all others.

**The cost** is two numbers in each marker and checkpoint. For a round trip after a fence, a lease still takes a majority of the earlier roster. While a site is being added, one that loses power needs the operator's command more often.

**An independent attempt to break it** made an old image spend 297 units again in two ways, each twice on real processes and without `--as-minority`, because a fence was still accepted and agreed by the site's own roster alone.
In a cut, the first of three sites and a newcomer fenced the second, while the other two fenced the first. And a site whose fence nobody had heard of admitted a newcomer, with which it then agreed to that fence and gave another.
With the join before the cut, or with the first fence heard, neither happened. Two fences at once among four sites raised the alarm, and `--as-minority` ended it and changed no balance.
By reading, the replaced test is as strict about a second majority. The simulated operator now asks the ledger's own `isQuorum` whether a site can vouch, so it would hide a quorum that is too strict.

A fence is now accepted and agreed only by a majority of every roster that a site may still have, and a fenced site's roster counts until its fence is agreed. Of two sites with different rosters, both then need a majority of the shorter one.
`FenceTest.whileASiteJoinsOnlyOneSideOfACutCanFence` and `.aNewSiteCannotAgreeToAFenceInPlaceOfTheOldOnes` failed before.
So did `.aSiteThatHasMissedAJoinIsNoSecondMajority` in its present form: it used to let the second of two sites and a newcomer fence the first, which could have fenced the second just as well. Such a fence now takes `--as-minority`, as it would have before the join.

**An independent attempt to break it** reran both cases once on real processes, and the fences that had done the harm were refused. So was that of the first of two sites by the second and a newcomer, until `--as-minority` was given. By reading it found no second majority.
It read the changed test as no less strict: it keeps its three assertions and adds two, though the first two now hold by the operator's word. The old one was wrong, since it required a fence in a state in which the first site could fence the second, and would then have been a quorum too.

### A wait while a site is listed

**Open.** While a fourth site is listed and has not joined, a lease takes a majority of three sites and of four. Of four, half is a majority only with the first site. So if that one loses power, the other two cannot vouch for it, and it waits for `confirm-nodes`.
`SlipsInAddingASiteTest.theFirstOfThreeSitesStartsAfterALossOfPowerWhileAFourthIsOnlyListed` shows that, and is expected to fail.

**An attempt that failed.** Since an ordinary fence now needs a majority of the shorter roster too, we let a site that has not logged the join go by that roster alone. The test then passed, but `FenceTest.aSiteThatHasMissedAJoinIsNoSecondMajority` failed:
after a fence with `--as-minority` by one of two sites and a newcomer, the fenced site was still a quorum by itself, and so could vouch for old images. A wait that one command ends is the lesser harm, so we took the change back. It is not shown that every design must wait.

## A confirmation after a fence

A review found that an operator's word also gave the confirmed site a lease, so that one site could start all the others. A word that reached a fenced site, because it was held up, left running or given by mistake,
therefore let that site vouch for old images. A challenge that the command echoes would have cured only the delay. The word now gives no lease, and starts only the site that it names.
`VouchingTest.oldImagesDoNotStartOnTheWordOfASiteWhoseConfirmationArrivesAfterItsFence` failed before.

**The cost.** When every site has lost power, the operator must confirm a majority of them, and not just one. `confirm-nodes` now takes several sites, so that is still one command.
`whenEverySiteLosesPowerOneCommandStartsThemAll` asked for the very lease that was unsafe, so it has become `whenEverySiteLosesPowerConfirmingMostOfThemStartsThemAll`, with the same time limit.

An independent check found two smaller faults in the command's use.

- **The word lapsed while the command ran.** It repeated the word to all nodes together, between looks at their status, so one hung node spaced the repeats 8 s apart.
  Each node now has a loop of its own (`ConfirmNodesCommandTest.aHungNodeDoesNotKeepTheWordFromTheOthers`).
- **A false alarm blamed a full disk** between the word and the election. That is what a node says when it has long waited and lacks nobody's answer. It now says so only 5 s after its roll call last got something that it had lacked
  (`OldImagesTest.noAlarmComesBetweenTheEndOfALongWaitAndTheElection`, which also shows it for a node that answers late).

**An independent attempt to break it** found nothing. On real processes, one command that named two of three sites started all three after a loss of power. The word to a fenced site was only read.
The renamed test asks less than the old one, whose lease was indeed unsafe.

## An edit that goes back

An independent tester found that the operator's word proved only that the newest file had the images' members. If an unfinished edit went back to those, the site still had others, and the images started.

The log now records with each goal how many nodes the file lists, retired ones included. The operator's word counts only once every node beyond the best log's figure has answered the roll call, or has been declared lost.
The command also sends the retired nodes' names, so a node whose file is an old one with the same members refuses it.
`OldImagesTest.anOperatorsWordDoesNotStartOldImagesDuringAnEditThatGoesBackToTheirList` failed before. Its harness had told every log that 64 nodes were listed, and now tells it the true number.

The cost is one more number in goals, checkpoints and answers to a roll call, and an entry when a node is listed and retired at once. If that happens during an outage that needs the command, the node must be started or declared lost.

**An independent attempt to break it** only read this fix, and found no way past it but the next. It read the changes to `Site` and `DecodersTest` as no less strict; with 64 nodes listed from the start, no node could have been beyond the log's figure.

## Nodes that were taken back

If the edits since the images had only taken retired nodes back, and an unfinished one retired them again, the newest file was the very one that the images had. So the operator's word started them.

A site's entry in the file now has a list `returned`, which only grows, and the log records its length with each goal. A node that has left is taken back only if it is in the part of that list which the log has not taken up.
Otherwise the site ignores the edit, and an alarm says what to write. The operator's word carries the list's length, and counts only once every node in the part that the best log lacks has answered or been declared lost.
So a return is now treated just like an addition. It also keeps a leader with an older file from taking a retired node back.

`OldImagesTest.oldImagesDoNotStartThoughTheEditsSinceHaveOnlyTakenRetiredNodesBack` failed before. Its harness now records each return, as the guide asks, and `MembershipTest.aNodeThatHasLeftComesBackOnlyOnceTheListRecordsThat` shows what happens otherwise.
The cost is that step for the operator, and one more number in goals, checkpoints and answers to a roll call.

A rule that a retired name never returns would have been simpler, but a site has only 64 names, so one that had shrunk from 60 nodes could never have grown again.

**An independent attempt to break it** took a node back twice on real processes, once across a loss of power, and the alarm and the command did as the guide says. By reading it found no old images that still start.
But `confirm-nodes` sent every return in its URL, so with 600 of them the nodes refused it as too long, in 2 of 2 runs. With 100 it worked.
It now sends only their number (`ConfirmNodesCommandTest.theWordDoesNotGrowWithEveryReturn`).

**An independent attempt to break it** only read that last change, and found nothing.

## Detours

A connected site could wait for ever after a loss of power, and so could a large edit. The questions travelled only by TCP, from the asking node straight to the other site.
The ledger's links also use datagrams, a site's other nodes and a third site, but they need a leader at both ends, which a waiting site lacks.

A question that is unanswered after 600 ms now also takes one random route to each site, every 150 ms (`Detours`). The route may include another node of the asker's site and one or two of a third site,
and crosses between sites by TCP and by UDP at once. One answer in four returns by a route of its own, for one-way cuts. An HMAC between the two ends keeps a third site from speaking in another's name.

`VouchingTest.aSiteThatLostPowerStartsThoughOnlyOneOfItsOwnNodesReachesOtherSites`, `.aSiteThatLostPowerStartsThoughOnlyDatagramsReachOtherSites` and `.aSiteGrowsThoughItReachesAnotherOnlyThroughAThird` failed before.
The cost is two more channels between nodes, and two small messages a hop for each site that is asked. The search is blind, so it takes longer where few routes work:
by calculation, an edit waits about a minute if just one follower of 60 has a route to the other 11 sites.

**An independent attempt to break it** found nothing. On real processes with TLS, a site of three that had lost power started by itself with only UDP, with only TCP, with only one node's UDP,
and with a way out to one site and a way in from another, once each. It did not try a large edit by detours. By reading, the tests' operators give the command less often than before, but still under any packet filter, so they can hide a stall of the detours.

## Rerun

On real processes, the spot `old_images_with_a_retired_machine`, which had spent the 297 units, now holds. So do `old_images`, `old_images_stop_at_the_heal`, `site_restarts_in_a_cut`, `site_that_lost_power_is_vouched_for`,
`restored_site_stops` and `power_lost_after_a_retirement`, and `OldImagesAloneIT` and `OldImagesIT` pass. `site_loses_power_in_a_cut` fails, as it must. No Spin model covers the marks or the vouching.
