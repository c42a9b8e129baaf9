# Events were dropped before they were archived

**Who found it.** A review of the documents, which stated it as a limit. A tester then showed the gap on real processes.

**How it showed.** An archiver that was stopped, cut off or slow for 45 minutes of the peak came back to `expired`. That month could never be invoiced. Short disks made the time shorter.

**Cause.** A site trimmed its feed by size alone, and knew nothing of its readers.

## The fix

An archiver acknowledges what it has committed, through each site's log, and `EventFeed.trim` stops at the least acknowledgement. The log carries that over restarts, elections and lost disks.

| Question | Decision | Why |
|---|---|---|
| How does a site that the archiver has never reached know of it? | Sites pass registrations on (`Archivers`) | A new site sells before the archiver's cluster file lists it, and a firewall can hide a site for good |
| How do a release and a registration that cross agree? | A registration counts its releases, and the higher count wins | Sites can merge in any order, and an archiver that still runs registers again by itself |
| What is acknowledged? | The cursor in a read-only snapshot of the file | The writer's own connection sees pages that it has not committed |
| What if the addresses are wrong? | The word names its cluster and site, and is refused beyond the feed's end | A number from another feed would drop events |
| What if an archive is copied? | Its name is tied to the inode of `archive.db` | Two archives with one name would acknowledge for each other. A name inside the database would be in every backup |
| When are writes turned away? | Once unarchived events take half of a node's room (`FeedRoom`) | See below |
| How does an archiver know that a retired site's feed is whole? | The site tells the others its last number, and leaves only once they have that and its archivers have acknowledged it | "It could not have left without my word" is false for an archiver that was released meanwhile |

Under version 11 a node refuses the acknowledgement before it reaches the log, which a node of release 1.0 could not read. The archiver goes on copying, and repeats its word every second, so it registers after the finalize.

## Wrong turns

- The first plan was to let the feed grow until the disks were `LOW`, which already turns callers away. But a steward stops taking other sites' IDs only one margin later, and a feed that cannot give way would have eaten all the slack that the disks were sized with.
- Trimming ran only as an entry began, so a release took effect with the next entry. On `CRITICAL` disks callers are turned away before the log, no next entry came, and the site was still full a minute later. `FeedTest.aReleaseFreesDisksThatHaveSinceFilled` showed that. Both orders now pass that gate, and trim at once.
- The acknowledgement's reply was first a new case of the sealed `FeedReply`. That broke a `switch` of our own, and would have broken callers' too.

## Cost

- A site whose archiver stays away ends by answering new writes with `overloaded`. An alarm comes at half of that backlog or sooner.
- Each archiver adds one small request a second to each site's log. A redemption's path is unchanged.
- An archiver needs the role `archive`. One that is moved to another disk takes a new name, and the old one must be released.
- A clone of a whole disk keeps its inodes, and so its name. [The sites now find that out](bug-cloned-archivers.md).

## Tests

`FeedTest.eventsAreKeptUntilTheArchiverHasThem` and the two tests after it, `ArchiversTest`, `ArchiveTest.onlyWhatIsCommittedIsAcknowledged`, and on real processes `KeptEventsIT`, `ArchiveAmidARetirementIT` and `UpgradeIT`.
