# Frozen accounts could spend after a restore

**Who found it.** The manual admitted it, and a tester saw it.

**Cause.** A freeze had no event, so the archive knew of none, and an export had no line for one.

**Fix.** From protocol version 12, a site that applies a freeze or its end adds an event. The archive keeps each site's last word, so it compares no clocks, and an account is exported as frozen if any member has it so. A live export asks one site. The import freezes such an account before it buys its units.

**A freeze before the first purchase had no event,** as a tester then found. A freeze carried only the account's key, and a site learnt the name from a purchase. The import made up for that by freezing again after it had bought, which did nothing for an account without units.
The request now carries the name, and the called site keeps it. One site's word is enough for the archive, and that site also records the freeze's end, wherever that is ordered. So no message between sites has changed, and the import's second freeze is gone. Such an account is now listed, though it has bought nothing.

**What is left.** A freeze from before version 12 has no event until it is repeated.

**Cost.** Each freeze adds an event at every site. The Java library of release 1.0 fails on a type that it does not know, so archivers and Java readers of the feed must be upgraded before version 12 is finalized.

**Test.** `ArchiveIT` restores a frozen account, and `ArchiveTest` has the rule for sites that differ. `FreezesTest` and `ExpiryIT` have the freeze before a purchase.
