# One start against another cluster spoilt the archive

**Who found it.** A tester, on real processes, in 2 of 2 runs.

**How it showed.** An archiver ran for four seconds with the file of a cluster whose site had another name. A complete statement went from 900 to 5,900, later ones stayed incomplete, and nothing expired.

**Cause.** The archive did not know its cluster. It compared a site's last event, but only for a site of the same name, and it committed the list of sites before any check.

**Fix.** A node's status tells a cluster ID, which is a digest of the file's secret. No ledger state or protocol version is involved, so an old cluster has its ID as soon as one node is upgraded.
`Admission` writes nothing until a site shows the stored ID or repeats an archived event, and no site that answers contradicts either. A copier checks the ID again after each failure.
An archive of release 1.0 takes the ID of the cluster that repeats its event. The ID is in a new table and `user_version` is unchanged, so that release can still open the file.
A site that is listed while the archiver runs is copied only once the cluster names it. The first draft noted it at once, so replacing the file under a running archiver would have left foreign sites in the table.

**What is left.** An old archive whose last events have all been dropped has no proof. It refuses to start without `--same-cluster`.
An archive that is spoilt already is not mended.

**Cost.** Copying starts a round trip later, or a second later if a site is silent.

**Test.** `AdmissionTest`.

**Another fix opened a second way in,** which a tester found on real processes. The archiver now follows its cluster file, and a copier that was between two pages went on at the new addresses as if it had checked them: 900 units became about 970,000. A check now holds only for the addresses at which it was made. `aRunningCopierTakesNothingFromAnotherClusterAtNewAddresses` failed before.

**A cluster that was founded anew with the same file got in,** as the first fix admitted. It has the same ID, and its events exposed it only if a site that answered had one to compare.
Each feed now has a *stamp*, the time of its first entry in protocol version 12, and every page carries it. The archive keeps each site's, and refuses a page with another, at its start or later. A stamp for each site needs no agreement among the founders, and an upgraded cluster gets its stamps as it is finalized.
We rejected waiting for a site that has an event to compare: that stops an archiver which starts in a cut, and does nothing for one that is running. The stamp costs seven bytes in a page and in a snapshot. `AdmissionTest.soItIsThoughOnlyASiteWithNoArchivedEventAnswers` has the case.
