# A running archiver keeps the old certificate authority

**Who found it.** A tester, on real processes.

**How it shows.** The nodes' certificates were renewed under a new authority, which the archiver's `--ca` file had too. When a node restarted, the archiver lost its site until it was restarted itself. An export then had 900 units where 100 remained.

**The cause.** The file is read only when a client is made, and that happens again only if a site's addresses change.

**The fix.** Every command's `--ca` is read again at each handshake (`AuthoritiesFile`). A damaged file changes nothing, and a pipe is read once.

**Rejected.** `Sources` could make its clients again when the file changes, but that would miss the clients that check readers' tokens, and break open calls.

**Elsewhere.** Nodes already follow their file. A library's client takes its authorities when it is made, as [the manual](../docs/security.md) now says.

**Cost.** One small read for each connection.

**Test.** `AuthoritiesFileTest`.
