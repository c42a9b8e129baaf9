# A running archiver keeps the old certificate authority

**Who found it.** A tester, on real processes.

**How it shows.** The nodes' certificates were renewed under a new authority, which the archiver's `--ca` file had too. When a node restarted, the archiver lost its site until it was restarted itself. An export then had 900 units where 100 remained.

**The cause.** The file is read only when a client is made, and that happens again only if a site's addresses change.

**The fix.** None has been tried, and there is no test yet. `Sources` could make its clients again when that file changes.
