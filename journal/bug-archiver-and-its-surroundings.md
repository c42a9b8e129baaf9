# Locales, paths, hosts and groups that the archiver did not take

**Who found it.** A tester on real processes, and a review.

**A locale with other digits** ended the archiver at every start, since `%d` wrote those digits into its queries. `Main` now sets `Locale.ROOT` for every command, which also covers files and output that programs read. `LocaleIT` has the case.

**An account with a `|`** got a 400 in HTML unless it was escaped, though nodes take it. The JDK's server parses each target as a `java.net.URI` before any handler sees it, and has no setting for that. `ArchiveListener` now uses the nodes' decoder, with the same limit of connections. `ArchiveListenerTest` sends every character that an account may have.

**A host with an underscore,** as in a container network, was refused as "no http URL" for `--webhook` and `--archive`. `URI.getHost` and the JDK's newer client refuse such names. `WebAddress` uses the older client, on a virtual thread so that one deadline covers the whole exchange. TLS cannot name such a host, and the message now says so. `WebhookTest` has both.

**A folder with both a backslash and a wildcard in its path** ended the archiver at its first file, since DuckDB has no way to name it. It is now refused at once, with the reason (`DamageTest`).

**A group that was given the right to read,** as the manual said, lost it at the archiver's next start: SQLite makes its log anew, with the process's group. We first meant to give new files the group of `archive.db`. But a process can give a file only a group that it belongs to, and the archiver's user need not belong to the readers'.
Only a folder's setgid bit does that, and only root or a member can set it. So the manual's recipe was the mistake, and it now sets that bit. A backup used to make each new file private again, and now keeps the rights.
