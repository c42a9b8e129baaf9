# A fence stalled the surviving sites, and could fill their disks for good

**Superseded** by [one procedure for fences and joins](reconfiguration.md).

**How it showed.** A site charged a million own IDs while its steward was down, and the steward was fenced.
1. Local redemptions on real nodes went from 2 ms to a median of 3.9 s, with 29 elections in a minute.
2. With disks near level 1, the site was below its reserve 960 ms after the fence, and never recovered.
3. At level 3 the fence freed nothing, and no site could say `insufficient` again.

**Causes.**
1. The census looked up 8,000 IDs of the lost steward's backlog in each entry, on every replica's loop.
2. It sent each to every member in the bulk lane, and paced itself by the urgent lane. So it copied the backlog into every outbox.
3. Level 3 took no messages, and only the end of the census dropped the backlog.

**Fixes.**
1. The leader reads the next 16 KiB of the backlog, looks their IDs up in the background, and puts both into an entry (`Unsettled`, `RecountLookups`).
   Followers read neither the backlog nor the IDs. Records whose IDs have all been forgotten go into the log blank.
   A spool that is read in order, as that backlog and the accounts' names are, is read eight blocks ahead in the background. So a loop still waits for the first few blocks of each.
2. The recount waits while any member has yet to confirm 1,024 records, or 64 if the site's own disks are short.
3. Level 3 takes messages during a census, and from the moment that a census's marker arrives. A new level 4 stops that while half a margin is still free.
   A retention period after the fence no round could recount the backlog, so it is dropped whether or not the census has ended. Even a site at level 4 thus recovers by itself.
   Level 3 also takes the urgent lane at a steward that keeps IDs only because it has not heard from the other sites.

**Attempts that failed.** Level 4 first counted log that will be trimmed as free, as the other levels do. The census's own entries then took the site below its reserve.
And while forgotten IDs went through the log in full, they kept a site at level 4.

**Tests.** Both cases of `RecountTest`; `TightDisksTest`'s `aFenceFreesDisksThatAreAtTheLastLevel`, `aFenceFreesDisksThatHaveNoRoomEvenForItsCensus` and `aStewardThatTakesNoMessagesStillForgetsItsIds`;
and `StoreTest.aSpoolThatIsReadInOrderMakesTheLoopWaitOnlyAtFirst`.

**Cost.** Entries and the log's reports change format. A recounted ID takes about 40 bytes of its site's log, by our estimate, and the recount moves at most a megabyte in each round trip to the farthest member.
An heir that has no room for the recounted IDs holds the census up until older ones expire.

**Rerun.** The first story on real nodes, with reads delayed by 100 µs: the census took 30 s, and its 1,450 local redemptions had a median of 13 ms and a longest wait of 85 ms.

**An independent attempt to break it** found two lasting stalls at level 4, which took no messages: a site never heard of a fence that was ordered elsewhere, and a steward never forgot its IDs.
That level now takes 4 KiB of the urgent lane each second, while a census's marker waits there or while every site for which it keeps IDs is in reach. Opening the lane fully was tried first, but what had queued up then took the site below its reserve for good (`aFullStewardOutlastsALongCutAndThenForgetsItsIds`).
`TightDisksTest` has both cases, which failed before. The steward's test had let a checkpoint lift its disks to level 2, and now holds them at each level.
None of this was run on real processes.

**A census at level 4.** It still waited a retention period for such a member, however little was asked of it. That member now takes 4 KiB of each lane a second during a census, up to 4 MiB of the bulk lane for each leader, since IDs stay on the disks.
It recounts a kilobyte a second, in which forgotten IDs take almost no room. `aCensusEndsSoonThoughAMemberHasNoRoomForIt` fails without that.

That was about 50 live IDs a second, so a large backlog still held the census up, [until the log was shortened](#a-short-log-in-a-census).
Recounting 16 KiB at a time, as at the other levels, was tried, and the first part took one of the test's disks below its reserve. A pace that follows the free bytes would do better on large disks, but followers report only their level.

**A second independent attempt to break it** looked at that test's disks. The census took the fullest node of three below its reserve, where it stayed after the site had recovered, since a node that takes no entries forgets no IDs.
Such a node now asks the leader every 30 s for its checkpoint, and replaces its own if that makes room, as a node that was away does (`Following`, `CatchUp`). It counts as an empty disk until it has caught up.
`aNodeBelowItsReserveRejoinsOnceItsSiteHasForgottenTheIdsThatFillIt` fails without that. It was not run on real processes. A census could still take a node below its reserve until then, since the level goes by the best majority.

**A pace that follows the free bytes was tried.** Each follower at level 4 reported its room beyond a quarter of a margin, and ten times a second the leader let the census take a 32nd of the least. It did not help the test, and was not kept.
The three disks there have about 50, 180 and 250 KB beyond their reserves, and the log alone swings by more than 150 KB between two trims, while 60,000 IDs need over a megabyte of it. So the least room was always zero.
A cure needs the log to be trimmed far more often at that level. The same run showed the fullest node falling below its reserve in one burst, in which about 80 records were recounted within a second, probably because a checkpoint had lifted the majority to level 3, which has no pace.

## A short log in a census

**Cause.** A recount leaves nothing on its own site's disks but log. That log was trimmed in steps as large as all the room that the last level has, so no pace could be both safe and quick.

**Fix.** A node that is at level 3 or 4 in a census, or leads a majority that is, takes a checkpoint at once. Until the census ends it keeps an eighth of its usual log, and saves that much more often (`Checkpoints.keepLogShort`).
The leader recounts, and takes the bulk lane, only while no checkpoint is due or under way (`Drafts.watchSpace`). So the checkpoints set the pace, and the free bytes need not be known.

**Tests.** `TightDisksTest.soDoesOneThatHasManyLiveIdsToRecount` was expected to fail. Its census of 60,000 IDs now takes about ten seconds, and the test also requires every disk to keep its reserve throughout.
That failed while level 3 still had no pace. `soDoesOneThatMustCompareThemWithItsOwn` has a full site that only receives the recount.

**Cost.** In such a census a node saves up to eight times as many checkpoints, and a follower that falls behind needs a copy of one sooner. A census at level 3 is slower than it was. No format changed. It was not run on real processes.

**What remains.** A steward stores the IDs that it takes in, and an heir every one that is recounted. No trimming gives that room back, so at level 4 such a site still takes only a trickle (`soDoesOneWhoseHeirMustTakeThemIn`, expected to fail).

**An attempt that failed.** We had the heir store a recounted ID only if another payment for it was known, with the second payer passing on the first one's. That test then passed.
But what is passed on cannot show that the lost steward had not returned the duplicate, so duplicates stayed paid twice in five other tests, and it was not kept. Passing that word on too would need the checks that [prevent a second refund](bug-duplicate-returned-twice.md) at a third site.

**An independent attempt to break it** only read the short log, and found nothing. It ran no census on full disks.
