# Backups that exited with 0 were not whole

**Who found it.** Two testers, on real processes. Each of the four cases repeated in every run.

**How it showed.**

- A backup began while the last was still copying, and was interrupted after the first had exited with 0. The folder then had a catalogue without its files, and the last good files were gone.
- A file in the backup was empty. Later backups exited with 0 and left it so.
- After an interrupted backup, DuckDB found 15 rows for 11 events, since a merged file lay beside those that it replaced.
- A backup that was made just after `--keep-events` had dropped a day stopped the archiver at every start.

**Cause.** The backup took no lock, and two runs shared one draft of the catalogue. It trusted any file of the right name. It copied files straight to their places, and deleted the old ones last. And the archiver synced the folder of each file that it deleted, though a backup need not have that folder.

**Fix.** A run locks `backup-lock`, and a second is refused. It checks every file that the backup has, and each new copy as well as its source. `BackupDraft` gathers all new files among the drafts, where a later run finds them again, and only then renames them. The archiver skips a folder that is not there.
A third tester showed that an archive which was begun anew in time has more events than the backup, and then deleted its whole history. We first compared the counts by day, which misses a loss on the archive's first day. `Catalogue.covers` now also compares where each site's events of each day begin. An ID for each archive would have refused a second archiver that has everything, and old backups have none.

**Other engines.** They list files by name, and no portable call changes many names at once. We thought through three ways, and built only the third.

1. Make `events`, `totals` and `archive.db` links through one link that is swapped. That is atomic, but many ways of copying a backup follow links, SQLite would keep its log beside the link's target, and old backups could not be converted atomically.
2. Exchange the folders with Linux's `renameat2`. The catalogue still changes at another moment, so every reader would have to look in two places, and it needs hard links.
3. Put an empty `unfinished-backup.parquet` into each day that changes, for as long as the renaming takes. Other engines fail at it, and the commands go by the catalogue as before. SIGTERM and Ctrl-C wait for the renaming.

So a kill or a power cut in that moment leaves other engines an error until the next run, and never a wrong sum.

**Cost.** Each run reads the whole backup once, where it used to read none of it. It also syncs each changed day four times.

**Test.** `BackupTest`.
