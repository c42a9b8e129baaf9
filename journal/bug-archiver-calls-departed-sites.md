# The archiver went on calling sites that had left

**Who found it.** A tester, on real processes.

**How it showed.** Once the file's first site had left, each statement took 3 s, and its reader's token went to that site's addresses. A new site at those addresses made the archiver exit with 2.

**Cause.** `TokenCheck`, `SiteWatch` and `Admission` asked every site of the file. And a node with another site's name was taken for another cluster's.

**Fix.** All three leave out the sites that the archive has as fenced. An archive may not know of the fence yet, so another site's node also counts as no answer (`Source`). Nothing is copied from an address that has not answered.
The test still saw a connection after that, since an idle client keeps one open. So the archiver also closes its client of a fenced site.

**Cost.** A wrong address now gives a warning and a lagging archive, where it ended the archiver. One that starts without knowing of a fence calls the old addresses for some seconds, until a member has told it.

**Test.** `ArchiveAfterLossesIT.nobodyIsCalledAtAFencedSitesAddresses` and `.anotherSiteAtAFencedOnesAddressesDoesNotEndTheArchiver` failed before.
