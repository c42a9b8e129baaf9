# A finalize from release 1.0 could stop between two versions

**Who found it.** A tester of release 1.1, on real processes.

**How it showed.** After a cut, `escrow upgrade --finalize` said that the upgrade would end by itself, but the sites stayed at version 12. With two newer releases mixed, it said that nothing had changed, having finalized 12.

**Cause.** A site accepted only the version after its own. Only the command's loop knew of a further step, and it checked the nodes for one step at a time.

**Fix.** The steps are gone. The command aims at the newest version that any node knows, and a site accepts that in one entry. Other sites follow it as before. The ledger needed no change, since a joining site has always jumped.
In a divided site, each primary also follows any other part's acceptance.

**What was rejected.** Logging the final target needs a format that version 11 lacks. Going on by itself after any step would close the way back for a cluster whose last finalize was still waiting for a cut site when its nodes were upgraded again.

**Cost.** A rule may no longer assume that another site is at most one version behind. We searched for such a rule and found none. Nodes of release 1.1 still take only single steps, so finalize them with their own command.

**Tests.** `ReleasedFilesTest.oneOrderInACutTakesItToTheNewestVersionAtTheHeal` for every released version, and `ReleasedPartsTest.aFinalizeThatReachesOnePartEndsInAll`.
