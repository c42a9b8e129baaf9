# After a backup was put back, a poller missed alerts

**Who found it.** A tester, on real processes.

**How it showed.** A poller had had alert 1. After the restore the next alert, for another account, was number 1 again, so `GET /v1/alerts?after=1` never showed it.

**Cause.** An alert's number was SQLite's row number, which goes back with the file.

**Fix.** An archiver that finds itself in a copy numbers its alerts from the time in milliseconds. It commits that before it takes a new name, since the old name is how it knows. Only over a thousand alerts a second, on average since the last restore, could overtake that.

**The first fix failed the tester's script.** That deletes the archive before it copies the backup there, and the copy got the same inode, so it did not pass for a copy at all. A backup's `archiver-name` now has no inode.

**A disk's snapshot** that is rolled back keeps its inode, and so does not pass for a copy. A second tester showed the same miss that way. The numbers now also jump when a site says that a clone has used the name, which the first acknowledgements find out before the alerter starts.

**Only a site that is out of reach may know of it.** So the numbers jump too if any feed has not taken the first acknowledgement, unless the archive is empty. To jump at every start would need neither test, but a program may count on consecutive numbers across a plain restart.

**Test.** `BackupTest`.
