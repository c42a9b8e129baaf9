# Freezes keep a drained site from leaving

**Who found it.** A tester of [the archivers' acknowledgements](bug-events-dropped-unarchived.md), which bred it.

**How it shows.** With an archiver and a few freezes a second, `retire --remove` fails until the freezes stop.

**The cause.** A closed site still adds a `freeze` event for an account that it once served. Each event makes it wait for the other sites and the archiver again.

**The fix.** A site that has outlived its IDs still applies freezes, but leaves their events to the other sites. It shows only the end of a freeze that its feed has shown, which happens once for each account at most.

**A wrong guess.** The first plan was to add no event at all. But an export calls an account frozen if any member's last word says so, and would have frozen it again in the new cluster.

**Cost.** None.

**Test.** `ArchiversTest.aDrainedSitesFeedEndsAFreezeThatItHasShownAndShowsNoOther`.
