# A batch of freezes stalled its whole site

**Who found it.** Two testers, apart, on real processes of release 1.1.0.

**How it showed.** One legal batch of 10,000 freezes made other customers wait for 1 to 13 s, and forced elections. 30,000 stopped the site for 24 s.

**Cause.** Each freeze's first round copied and walked all open freezes, to end the opposite ones of its account. Every account has 16 places of its own in the quota, so nothing bounded their number.

**Fix.** The open calls are indexed by account and direction, which changes no decision. From version 14 at most 100,000 are open, as for reads.

**The same mistake elsewhere.** A search for copies and streams of a ledger's open calls found [two in the balances](bug-many-balances-stall-a-site.md). The others run once for a change of view or of members, or are bounded: `Headroom` walks at most 1,024 purchases.

**Cost.** Two more map entries for each open freeze.

**Test.** `FreezesTest.aHundredThousandFreezesMayBeOpenAtOnceAndNoMore`.
