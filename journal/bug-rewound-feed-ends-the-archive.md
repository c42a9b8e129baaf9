# One site's shorter log ends the archive of all sites

**Who found it.** A tester, on real processes.

**How it shows.** A cut-off site lost two disks of three, and its operator confirmed the third, which lacked one archived event. The cluster served, but the archiver exited with 2, even with `--same-cluster`.

**The cause.** `FeedCopier` and `Admission` take any feed that has gone back for another cluster's, though the cluster's ID and the feed's stamp match.

**The fix.** `Rewind` searches for the last event that the feed and the archive share. The feed's stamp, or that event, proves that it is the same feed. The archive keeps the lost events, since their callers were told yes, copies the new ones from there on, and notes a gap, so that adjustments make each account add up again.

Reading found three more faults of the same cause:

| Fault | Fix |
|---|---|
| A copier compared its last event only after a failed read. One that was paused during the recovery went on after its old number, and silently missed the new events | Every page begins with the last archived event. A separate read waits at the feed's end |
| The archiver's old number acknowledged the site's new events, which it lacked. So it did at a cluster that was founded anew with the same file | An acknowledgement has the feed's stamp and its event's time, and the node compares both before it logs the word |
| The shorter log has forgotten how far its feed's time had got, so a slow clock would date new events into complete statements | The archive dates them no earlier than it had read |

**Rejected.** Deleting the lost events would change complete statements. Going on after the old number needs no search, but turns real jobs into an adjustment, which is not billed. The stamp alone in an acknowledgement does not help, since a rewind keeps it.

**What is left.** Under protocol version 11 a feed has no stamp, so a site that shares no event with the archive any more is still refused.

**Cost.** An idle site logs two entries a second for an archiver's reads, where it logged one. An acknowledgement reads one block of the feed, off the node's thread.

**Tests.** `RewindTest`, `AdmissionTest.aSiteThatWasConfirmedWithAShorterLogIsStillOfTheCluster`, and `FeedTest.aWordAboutAnotherFeedOrAboutEventsThatTheSiteHasLostIsRefused`.
