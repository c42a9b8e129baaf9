# A backup gave way to an archive that had gone back to an older copy

**Who found it.** A tester, on real processes, who tried to break the guard against archives that were begun anew.

**How it showed.** The archive was put back from an older copy, and the site had dropped the events since. The scheduled backup was refused until the archive had as many events of that day. Then it exited with 0 and deleted the only copy of the events between.

**Cause.** The guard compared each day's count and each site's first number. An older copy has the same first number, and its hole is in the middle.

**Fix.** `Coverage.covers` also refuses an archive that has a gap of its own from before the backup's last event of that feed. The tester proposed that much. It misses a site that has not been read again, so that no gap is noted yet, while other sites make up the count. So a cursor that is behind the backup's is refused too.

**Cost.** It goes by times, so it may refuse an archive whose gap lost nothing. The operator then gives another folder.

**A damaged `archive.db` in the backup** stopped every later run too, with advice to "go on from a whole backup". That has [its own entry](bug-damaged-backup-stayed-so.md).

**Test.** `BackupTest`.
