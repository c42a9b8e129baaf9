# A phantom site stopped expiry for good

**Who found it.** A tester, on real processes.

**How it showed.** An archiver started while one site's file lacked a site that had been fenced. The archive then waited for a site named `site-3`, so nothing expired and no statement was complete.

**Cause.** A node calls a site that it cannot name after its position, and the archive kept every name that it was told.

**Fix.** Such a name is a placeholder unless the archiver's own file has it. It is never marked as fenced, and is dropped when a node has another name for its position. While any site is left out, the archiver asks each node in turn. That also mends an archive that has the phantom.
Ignoring these names was rejected: an unnamed member has events, so statements would be called complete without them.

**Cost.** The archive is incomplete until some node in reach knows the name.

**Test.** `AdmissionTest.aFencedSiteThatOneNodeCannotNameIsLeftOutOnlyUntilAnotherNamesIt`. On real processes the same start now expires its purchase.
