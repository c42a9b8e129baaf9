# Frozen accounts could spend after a restore

**Who found it.** The manual admitted it, and a tester saw it.

**Cause.** A freeze had no event, so the archive knew of none, and an export had no line for one.

**Fix.** From protocol version 12, a site that applies a freeze or its end adds an event. The archive keeps each site's last word, so it compares no clocks, and an account is exported as frozen if any member has it so. A live export asks one site. The import freezes such an account before it buys its units.
A freeze carries only the account's key, and a site learns the name from a purchase. So the import freezes once more after buying, or a second restore would lose the freeze again.

**What is left.** A freeze from before version 12, or from before the account's first purchase, has no event until it is repeated. An export of a running cluster has no expiry times, which only an archive knows.

**Cost.** Each freeze adds an event at every site. The Java library of release 1.0 fails on a type that it does not know, so archivers and Java readers of the feed must be upgraded before version 12 is finalized.

**Test.** `ArchiveIT` restores a frozen account, and `ArchiveTest` has the rule for sites that differ. `ArchiveBugsIT` has the live export.
