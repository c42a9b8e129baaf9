# Freezes keep a drained site from leaving

**Who found it.** A tester of [the archivers' acknowledgements](bug-events-dropped-unarchived.md), which bred it.

**How it shows.** With an archiver and a few freezes a second, `retire --remove` fails until the freezes stop.

**The cause.** A closed site still adds a `freeze` event for an account that it once served. Each event makes it wait for the other sites and the archiver again.

**The fix.** None has been tried, and there is no test yet. A site that has outlived its IDs should add no such event, since the other sites do.
