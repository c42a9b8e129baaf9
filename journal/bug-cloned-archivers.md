# Archivers on clones of one disk shared a name

**Who found it.** The author of [the acknowledgements](bug-events-dropped-unarchived.md), by reading. It was not shown on real processes.

**How it would show.** A site drops events that only one of the two has.

**Cause.** A name was tied to the inode of `archive.db`, which a clone of the whole disk keeps.

**Fix.** Each acknowledgement has a round and a nonce. After a site has taken one, the archiver draws the next, and commits it before it sends it. Two clones draw different nonces, and the site refuses the second, or an earlier round. That archiver then takes a new name. A crash repeats the stored round, and a rewound site sees a later one, so neither is taken for a clone.

| Rejected | Why |
|---|---|
| Tie the name to the machine's ID or host name | Images copy the first, and containers change the second at each start |
| A new name at each start, which releases the last | The sites remember every released name, and it misses a clone of a running machine |

**A slip.** The nonce was first logged with `Encoder.signed`, which takes only 62 bits. The tests used small nonces and passed, and real nodes stopped within seconds. `FeedTest` now sends the extremes.

**What no design can tell.** While the original is stopped, its clone is the same as a restart of it. The original is then a new archiver when it returns, and records a gap for what was dropped.

**Cost.** About 12 bytes in each acknowledgement. An archive that goes back to a snapshot of its disk now takes a new name too, and the old one must be released.

**Tests.** `ArchiversTest.onlyOneOfTwoClonesCanGoOnUnderTheirName` and `ArchiveTest.anAcknowledgementProvesItsFeedAndACloneThatIsFoundOutTakesANewName`.
