# A steward that other sites had filled did not recover by itself

**Partly superseded** by [the full index](bug-full-index.md): other sites' IDs no longer enter the log.

**How it showed.** In the simulator, another site charged 5,000 own IDs a second for 16 s, and the steward's disks held 2 MiB. A quarter of an hour later, with a retention period of a minute, the steward still answered every call with `overloaded`.
An independent check came upon it while it tested [balances at a full steward](bug-incomplete-while-connected.md#what-is-left).

**The cause.** The steward had stopped taking IDs at the second level of shortage, as it should, and 680 KiB of them had gathered in its leader's inbox. Then a checkpoint freed enough to lift the majority to the first level.
The leader judges the disks only at each tick, and nothing limited what it took between two. So the whole backlog entered the log at once, which was more than a margin, and took two of three nodes below their reserve.
There a node takes no entries and saves no checkpoint. So the ledger's clock stood, and no ID expired.

**The fix** is flow control (`Inbox.openWindows`). At each tick a lane gets a window of an eighth of a margin, less what has been taken from it and not yet applied.
So the leader sees the level fall before a backlog can use up the next one. The urgent lane has a window too, since its backlog is let in likewise at the third level.

**A second cause.** With the windows, one of 60 random variants of that story still stopped for good. Two nodes had gone a little below their reserve, and held several times the shortfall in log that a checkpoint would have trimmed.
A node below its reserve now drops the log that its latest checkpoint covers. It also saves a new one, if it has log to trim and half of the reserve would be left beside the accounts' tables (`Checkpoints.mayUseTheReserve`).

**Tests.** `FullDisksTest.itRecoversThoughTheOtherSiteGoesOnForLonger` and `itRecoversFromTheBacklogOfACutToo` fail without the windows, and `aSiteThatIsJustBelowItsReserveTrimsItsLogAndGoesOn` without the second fix. None was run on real processes.

**What it cost.** Nothing on a disk of 832 MiB or more, where a window is at least 24 MiB for each 25 ms. A smaller disk has smaller margins, and takes a backlog more slowly. A node below its reserve may use about half of it while it saves. No format changed.

**An independent attempt to break it** sent a cut's backlog to a real steward of one node, with a period of 20 s. On disks of 72 and 104 MiB it reached the last level, and had not recovered four minutes later, in one run each.
By reading, a node keeps 64 MiB of log however small its disk, so the previews use up margins that no checkpoint gives back. On a disk of 900 MiB, mostly filled by other files, it stayed at the second level, and had not taken the backlog in by then either.
That run shows little, since it had less room than the log keeps.

## A log that fits a small disk

The reading was right. The margins shrank with the disk and the log did not, so the simulator showed the same on a disk of 72 MiB: the log alone held the steward at the last level.
A node now shortens its log at its start, to a third of the margin that its disk allows (`RaftLog.Settings.fittedTo`). `TightDisksTest.aStewardOnAVerySmallDiskRecoversFromTheBacklogOfACut` fails without that.
It changes nothing on a disk of 832 MiB or more. A smaller one saves checkpoints more often. It was not run on real processes.

**An independent attempt to break the shorter log** ran a steward of one node on small disks, on real processes, behind a cut's backlog of own IDs. On 104 MiB it recovered, even from a million IDs.
On 72 MiB it ran past its reserve at the heal, took no more entries, and so forgot nothing (2 runs of 2). The likely cause is that tables and spools are written later, and in steps that are larger than its margin of 2 MiB. The next section cures that.

## What waits in memory

**The cause.** That guess was right. A node keeps up to a million IDs, and 4 MiB of each spool, in memory until a checkpoint. It did not count them against its free space, so it went on taking IDs for which it had no room.

**The fix.** They now count, like the output of a merge that is under way (`Store.promisedBytes`).

**The test** is `TightDisksTest.aStewardOnAVerySmallDiskRecoversFromABacklogThatIsLargerThanItsRoom`, in which the steward stayed below its reserve for good without the fix. With it, eight more backlogs of 500,000 to 900,000 IDs were all taken in, on disks of 68 to 80 MiB.
A checkpoint can still dip into the reserve for a while.

**Rerun.** On real processes, the steward on 72 MiB took its backlog in over several periods, and had its totals after about seven minutes. A first run was stopped after four, while it was still doing so.

**What it cost.** A node reaches each level of shortage earlier, by what it has yet to write, which is usually under 30 MB. No format changed.

**An independent attempt to break it** found nothing. On real processes the steward on 72 MiB took in a backlog of 364,000 IDs in about three and a half minutes, and was at the last level of shortage at one of 29 looks.
It also recovered from 132,000 while it was killed and restarted three times. By reading, the older test has kept its figures.

## A keeper's disks

The same tester saw an idle site on 76 MiB turn its own callers away until the copies that other sites had sent it expired. A site takes others' IDs for one level of shortage longer than its callers', so that it can settle their books.
Copies share that lane, so it cannot leave them out. **This is open** (`TightDisksTest.otherSitesCopiesLeaveAnIdleSiteRoomForItsOwnCallers`, expected to fail), and no cure was tried. `escrow size` allows for the copies.

## Listing IDs that were too old to be retried

**How it showed.** `FullDisksTest.itRecoversThoughTheOtherSiteGoesOnForLonger` had passed by so little that a byte more in an entry tipped it, and then it failed. Its steward takes a backlog in over several periods, and needed three or four of them.

**The cause.** The steward listed every ID that it took in, so that it could copy it again after a fence. That doubled the room for each, although most of that backlog was already too old to be retried.

**The fix.** An ID that surely has lapsed is stored but not listed (`Keepers.onHeardOf`). The test is unchanged. With its story begun at eight different moments, the steward now recovers within 362 s each time, of the 450 allowed. Before, it took 372 and 482 s in the two that we timed.

**What it cost.** After its payer's fence, such an ID is not copied again from this site. The ledger's rules have changed. It was not run on real processes.
