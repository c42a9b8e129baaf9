# No feed showed a freeze that came before its account's name

**Who found it.** [An earlier entry](bug-frozen-at-a-new-site.md) admitted that an export omits a freeze of version 11 on an account that never bought. A review listed that as a wrong result.

**How it showed.** The test of it showed more: the feeds went on lacking the freeze after the account had bought. So an export from the archive could have its units and not its freeze.

**The cause.** An event needs the account's name, and version 11 kept only a freeze's key. The one walk that shows old freezes skipped those with no name, and nothing came back to them.

**The fix** (version 14). A site shows a standing freeze as it learns the account's name (`Freezes.onNamed`). The walk runs once more, for the accounts that got their names under version 13.

**What it cost.** The upgrade from version 13 repeats each standing freeze's event once in each feed.

**What cannot be cured** (argued). While such an account has never bought, no site has its name. We meant to export the freeze by its key, but a key is a hash under the cluster's secret, so it means nothing to a cluster with another secret, and no call takes one. Freezing the account again gives its name.

**A second reading** tried to refute that, from the code alone, and found no way to get a name from a key. Two things are within reach all the same. An operator who has a list of customers can find these freezes, since a local balance tells of a freeze by the key. And a site could count its nameless freezes, so that an export would say that it lacks some. That count was not built.

**Test.** Both cases of `StandingFreezesTest.soItIsIfTheAccountFirstBuysAfterTheUpgrade` fail without the fix.
