# A failed sweep or a damaged file stopped the copying

**Who found it.** The manual admitted it for a damaged file. A tester showed it for a sweep that ran out of memory, at every start, and found a race in 1 of 5 archivers as a site was added.

**How it showed.** The archiver exited with 1. The sites then keep its events, and in the end refuse writes. A merge that failed did not stop it, but no metric told of that.

**Cause.** Any task's exception ended the process. Any exception within the writer's turn also closed the writer, so that half of a change could not be committed, and alerts and expiries read files there.
The race was that a new site's acknowledger started before the site was committed, and looked for it in a snapshot.

**Fix.** `Retrying` notes a failure in `Setbacks`, and tries again after a pause that grows with the cost of the try. The metric `escrow_archive_failure_timestamp_seconds` has the work and the damaged file, and `EscrowArchiverFailing` shows both.
Each turn of the writer now begins with a savepoint. If a file or a query fails, the turn is undone and the writer stays open. A turn that has appended an event or made a checkpoint has changed memory too, so it gives up its savepoint, and a failure after that still ends the process.
The expirer halves a batch that meets a damaged file, until it has the accounts that need the file, and only those wait.
A new site is committed before its tasks start.

We thought of opening the writer anew after a failure, as after a crash. But other tasks remember changes that they have not committed yet.

**What is left.** An archiver cannot start while a file is damaged whose events are newer than its last checkpoint, since it needs them for every balance. It names the file.

**Cost.** Two short statements for each turn.

**Test.** `DamageTest` and `SourcesTest`.
