# An export froze an account on a retired site's word

**Who found it.** A tester, on real processes, with no fault.

**How it showed.** An account was frozen, `fra` retired, the account was unfrozen, `sin` joined and `iad` retired. The export had it frozen.

**Cause.** Where no member has a word, any former site's freeze counted. A new site is told only of frozen accounts, so it had none.

**Fix.** Before a site leaves, the earlier leavers' words are dropped wherever a member has one. That compares no clocks. An older archive does not say in which order its sites left, so its migration goes by how far each was read.

**Test.** `ExpiryAndAlertsTest.theLastSiteToLeaveSaysWhetherAnAccountIsFrozen`.
