# The log on disk, and catching up outside Raft

Archived log, and copies that skip files and resume, came later: see [a day of IDs](a-day-of-ids.md#catching-up).

**Problem.** MicroRaft keeps its log and its snapshots on the heap, takes them on its own thread, and cannot help a follower whose disk went back. Our state is
gigabytes of files, and 9 of 20 nodes may need it at once. The choices below were argued, not raced against each other.

**Catching up.** The alternative was to put a manifest in MicroRaft's snapshot and fetch the files inside its installation, which blocks it. Instead:
- A follower reports its commit index, which always matches the leader's log, so nothing is probed. The leader resends from memory, where it keeps the last 4 to 8 MB, or 4,096 entries at most.
- Further back, the leader names a random follower as the source, which spares its own link. The node copies committed entries from that peer's disk, after its
  checkpoint if need be, and rebuilds MicroRaft from the result. It can vote all the while, except as it reloads. After an outage, [copies wait for the rush of callers](after-an-outage.md).
- A copied checkpoint is installed by the same code as a restart, so there is one path to get right. The source keeps it, and the log after it, while it is being copied.
  It lets go once that log outweighs the checkpoint by 8 intervals: a follower slower than the log had pinned 235 MB in two minutes, against the leader's 171 KB.
- A copy is read in full, in the background, before it becomes a checkpoint. A source that hears that it was damaged [checks and mends itself](store-checkpoints.md).

**On disk.** Each sync writes one frame: the ballot, the commit point and the new entries, under one CRC32C and a version. Nothing is overwritten, and each run begins a new file.
- A frame is written only after the one before is synced. So a bad frame with a good one after it is corruption, and one without is a torn tail.
- Recovery keeps whatever follows on and changes nothing. What is left is an old disk, which [the voting rule](voting-after-restart.md) allows for anyway.
  A source that finds its own files damaged takes a new checkpoint, and verifies it.
- Small frames land on zeros written up to 256 KB ahead (the prototype: 100 µs a sync, against 170 to 190 in a growing file). Recycling files would help only after the
  first two checkpoints, and stale frames would look like corruption.
- A checkpoint is taken after 64 to 96 MB of log, drawn afresh each time so that nodes do not save together. The log since the one before is kept.
- With under 64 MB free a node takes no entries, hands over if it leads, and says so. A failed write is kept in memory, unacknowledged, and tried again.
  A start needs no room at all, and first clears what a crash left of a checkpoint.

**A wrong guess.** The first tests of copying never copied: the leader's memory still held their whole log. That memory now shrinks with the checkpoint interval.
