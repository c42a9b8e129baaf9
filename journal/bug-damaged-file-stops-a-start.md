# A damaged file kept an archiver from starting (open after a kill)

**Who found it.** The author of [the checks of files](bug-rot-in-the-archive.md).

**How it showed.** A start failed, and named a file of the last 16 million events.

**Cause.** The balances in `archive.db` are a checkpoint. The sums of later events are in memory, and a start takes them from the files again.

**Fix.** An archiver that is stopped in order makes a checkpoint as its last commit, so its next start reads no events. That adds the checkpoint's time to the stop, which by [the earlier figures](bug-rot-in-the-archive.md) is some 9 s at 2 million active accounts.

**What is left.** After a kill, that file is the only record of those sums.

| Option (argued) | Why it lost |
|---|---|
| Start without the sums, and only copy | No balance, alert or expiry could be given, a threshold's event needs a balance, and each merge ends with a checkpoint. The archiver would acknowledge events all the while, though the file may be in no backup and the archive may have to go back to one |
| Take the file for a gap, and adjust | Its events would count twice once it is put back |
| Store each commit's sums in `archive.db` too | That is the cost that checkpoints were made rare to avoid |

**Test.** `DamageTest.anArchiverThatWasStoppedStartsThoughItsNewestFileIsDamaged`, and `soDoesOneThatWasKilled`, which is expected to fail.
