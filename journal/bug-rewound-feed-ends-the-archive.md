# One site's shorter log ends the archive of all sites

**Who found it.** A tester, on real processes.

**How it shows.** A cut-off site lost two disks of three, and its operator confirmed the third, which lacked one archived event. The cluster served, but the archiver exited with 2, even with `--same-cluster`.

**The cause.** `FeedCopier` and `Admission` take any feed that has gone back for another cluster's, though the cluster's ID and the feed's stamp match.

**The fix.** None has been tried. The archive would have to note a gap, and tell the site's old and new events of the same number apart.

**Test.** `AdmissionTest.aSiteThatWasConfirmedWithAShorterLogIsStillOfTheCluster` is expected to fail.
