# A stream's position says which history it belongs to

Status: current.

**The problem.** A site that is restored from a backup must stop, or it spends forgotten charges' units again. Lanes show that by their checksums. Charge streams had only a length.
So a site went unnoticed if it had forgotten only charges of own IDs, and made as many new ones before it reached a reader. The readers then also skipped the new charges, whose positions they had passed.
A second reading of the changed tests found this, and `LedgerTest.aSiteWhoseRewrittenPastHasOnlyOtherChargesStopsServing` showed it.

**The rule.** A cursor is a position and a checksum of the IDs and units of all charges up to it (`StreamMark`).

1. A batch states the checksums at both of its ends. A reader drops a batch that spans its cursor with another checksum there, so the cursor keeps the proof.
2. Packets state the readers' cursors, as they did, and the payer holds each against its own stream. If they disagree it stops, exactly as for a lane.

| Option | Verdict (argued) |
|---|---|
| Put a digest of the charges in `Trace` | It needs no change to the streams. But a trace leaves once a second and for one site, so a reader can hold charges that no lane has mentioned |
| Send a `Trace` with every entry that charges | Each would be an entry in the reader's log, which streams exist to avoid, and a stream can still outrun its lane |
| Compare only the last record | A job that is retried after the restore can get the same position again |
| The reader alone computes the checksum | Nothing is added to a batch. But a reader that starts after old generations have gone cannot know their checksum |
| The reader tells the payer that it has diverged | The payer would need no checksum by position. But that verdict would outlast the return of the true disks, and a stopped site sends no batch that could lift it |
| **Both ends have the checksum, and the reader states only facts** | Chosen. A site whose newest disks are put back agrees with the cursors, and serves again (`RestoredSiteTest`) |

**Cost.** A batch is 8 bytes longer, and a block of 256 charges 4 bytes. The payer does four multiplications for each charge as it appends and as it sends it.
A reader computes nothing unless batches overlap. The payer checks each cursor once, and never waits for the disk to do so.

The executable model has no restores, so it is unchanged. Two planted bugs cover the two rules.

**What remains.** A cursor in generations that the payer has forgotten cannot be checked, and a site whose lost charges had reached no other site cannot be found out by any design.
