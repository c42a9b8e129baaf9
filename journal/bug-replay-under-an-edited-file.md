# After a change of the retention period, a restarted node halted

**How it showed.** An independent tester edited `retention_s` as the guide says, and restarted a node that had no checkpoint yet. It halted, since its state differed from the others'. A whole site that restarted halted at every start.

**The cause.** This was a regression from [the fix for a shortened period](bug-period-shortened-in-a-cut.md). The ledger noted a change of the period by comparing each entry's figure with the last.
Before the first entry, the last was that of the node's own cluster file. So the state was no longer a function of the log alone.

**The fix.** The first entry sets the figure (`Clocks.advance`).

**The test** is `DigestTest.aReplicaThatReplaysTheLogUnderAFileWithAnotherPeriodAgrees`, which failed before for a shorter period and for a longer one.

**What it cost.** Nothing.

**An independent attempt to break it** found nothing. On real processes the first cases now hold: one node and a whole site under a shorter period, and all sites under a longer one after a shortening, also after faults under load.
Three sites also replayed their logs under files with other round trips, and with two further sites. By reading, the ledger's constructors take nothing else from the file that the first entry does not replace, but for the stewards, which may never change.
