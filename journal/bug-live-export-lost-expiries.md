# An export of a running cluster made expiring units last for ever

**Who found it.** The manual admitted it, and a tester saw it.

**How it showed.** `escrow export` without `--from-archive` wrote 100 expiring units as a plain line, and exited with 0.

**Cause.** The ledger only copies an expiry into its feed. What is left of a purchase takes a replay of all sites' events, which only an archive has.

**Fix.** Each site already kept the latest expiry of any purchase, to know when to compare clocks. A page of accounts now tells whether there is one. Unless every site that answers denies it, the command writes nothing and names `--from-archive`.

| Rejected | Why |
|---|---|
| Delete the live export | It is exact for a cluster that sells nothing that expires, which may have no archiver. And it knows the freezes from before version 12 |
| Replay the feeds in the command | That is a second archiver, and the feeds have dropped any purchase of some age |

**Cost.** A cluster that has ever sold an expiring purchase needs its archive for an export, as it does for the expiry. A node of release 1.0 cannot tell, so it is refused too.

**Test.** `ArchiveBugsIT.anExportOfARunningClusterNeverDropsExpiryTimes`. `ArchiveIT` still compares the two kinds of export.
