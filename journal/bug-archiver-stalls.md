# The archiver stopped or stalled, and no alert told

**Who found it.** A review of the documents found the token, the new site and the missing alerts. A tester found the lossy link, in 2 of 2 runs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The archiver exited when its token expired | A refusal was fatal, and the token was read once | It keeps trying, and follows `--token-file` | `ArchiveTest.copyingGoesOnOnceARefusedTokenIsRenewed`, `ArchiveIT` |
| It never copied a new site | The cluster file was read once | `Sources` follows the file, also for a site's new nodes | `ArchiveIT` |
| It copied none of 12,000 events in 75 s, with a round trip of 236 ms and 4% of the packets lost | It always asked for 10,000 events, and a page that takes over 6 s is lost whole | `PageSize` starts at 1,000, doubles after a quick full page, and shrinks after a slow or lost one | `ArchiveTest.aBacklogIsCopiedOverALinkThatCarriesOnlySmallPages` |
| Nothing told of any of these | It had no metrics | `/metrics` and five alerts | `MonitoringIT`, with promtool |

The same mistake was in `Expirer`, where a token without the role `withdraw` stopped the copying at the first expiry. That is now logged, and `EscrowExpiryLate` fires.
The metrics are read from the committed file, so they also stand still if the writer hangs.

The lossy link's 12,000 events now take 47 s.

**Cost.** A backlog takes four more reads to reach full pages.

A site also dropped its oldest events at `feed_bytes`, whether they were archived or not. [That has its own entry](bug-events-dropped-unarchived.md).
