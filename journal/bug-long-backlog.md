# A long cut exhausted the file handles, and stalled every checkpoint

**How it showed.** A backlog makes a file for each 4 MiB, which is 17,000 after 9 hours at the busiest site and 65,536 after 36. With files of 1 KiB on real nodes,
two of three exited with `Too many open files` at their limit, and with 18,511 files 42,870 of 1.5 million local redemptions took over 200 ms, the longest 958 ms.

**Cause.** Every file stayed open until it was trimmed. And for each checkpoint the loop listed and opened them all, and wrote a line of the manifest for every block of 64 KiB.

**Fix.**
- A spool's file is closed once it is written or restored, and opened for each read (`FrameFile`).
- The listing and measuring of a checkpoint's files, its manifest and the start of a scrub are done off the loop. `FileDisk.list` no longer holds the lock that the loop needs to open a file.
- Each file lists its own blocks, so memory and the manifest hold one `Span` for a file where they held about 64 blocks. Small files hide this part: 36 hours are 4 million blocks.
- A restore and a copy compared lists of files with each other, in quadratic time. They use sets.

**Test.** Both cases of `LongBacklogTest` fail without the fix: 1,009 open files, and 5,045 names used on the loop for one checkpoint.

**Cost.** The store's format rises to 4. Reading a block of backlog takes two short reads and two openings, where it took one read.
A checkpoint still links every file, in the background, and a restart still takes time in proportion to the files.

**Rerun.** On real nodes with files of 1 KiB and a limit of 16,384, all three served on with 20,483 files of backlog.
With 18,107 files, none of 1.5 million redemptions took over 200 ms, and the longest took 50 ms.

**An independent attempt to break it** found nothing. It read the handling of closed files and the deletion of checkpoints in the background for races, and added `SpoolReadersTest`,
which has three readers meet trims, full disks, restores and losses of power while blocks are read ahead. 500 seeds pass.

**A backlog of terabytes could not be copied.** The offer of a checkpoint named all its files in one message, and a source whose list passed 8 MiB halted when a peer asked for it.
An offer now names about 1 MiB of them, and the peer asks for the rest, or starts again if the source has saved another checkpoint meanwhile. The log's messages have a new version.
`LargeStateTest.aCheckpointIsCopiedThoughTheListOfItsFilesIsLongerThanAMessage` failed before. It uses long names in place of so many files, and nothing was run on real processes.

**An independent attempt to break it** read the offer in parts for repeated requests, a source that restarts and a checkpoint that changes between two parts, and found nothing. Those cases have no test.
