# A backup whose catalogue was damaged stayed so

**Who found it.** A tester, on real processes.

**How it showed.** After one flipped bit in a backup's `archive.db`, every later run failed. A scheduled job thus left no usable backup until somebody gave it another folder.

**Cause.** A run deletes the files that the new catalogue lacks, and only the old catalogue can show that their events are in the archive. [Without that proof](bug-backup-gives-way-to-an-older-copy.md) it refused.

**Fix.** It needs no proof if it deletes nothing. The run goes on, and first moves those files and a copy of the damaged catalogue into `unlisted/`, as an archiver does with files that it does not know.

**What was rejected.** To judge the files by their rows would read and join whole days, and would still have to refuse in the end if one of them were damaged too.

**Cost.** The files that were merged since the last run stay until the operator deletes them.

**Test.** `BackupTest.oneWhoseCatalogueIsDamagedIsMendedAndLosesNoFile`.
