# A restart made an emptied node pass for an old disk

**Who found it.** The manual warned of it, and a tester of release 1.0 then showed it on real processes.

**How it showed.** A leader stood still while the two other nodes sold. Those came back without their volumes, and copied the old leader's log. The site rightly waited, until one of the two was restarted.
It then served without the last yes, and 1,197 of 900 units were acknowledged, with no alarm.

**Cause.** A node knew of its loss only because its log was empty or had a gap when the process started. The first entries that it copied hid both.

**Fix.** `KnownLoss` saves the loss as an empty file before the node speaks to any peer, and deletes it once the node is proven and has synced what proved it.
The file is written under every version of the protocol, since a blank node does not know its cluster's. No message changes, and release 1.0 ignores the file.

The tester also saw that `newest_entry` came from an entry that the deposed leader wrote after waking. That was later than the lost yes, so the operator's comparison would have passed. After a loss, a node now shows only committed entries.

**Cost.** A blank or damaged node syncs its folder once more, and waits if its disk has no room for a name. A passing read error now counts as damage until the node has caught up. Redemptions are not touched.

**Tests.** In `EmptiedMajorityTest`, `nodesThatAnEarlierLeaderHasFilledStillCountAsEmptyAfterARestart`, `nodesThatAnEarlierLeaderHasMendedStillCountAsDamagedAfterARestart` and `whatADeposedLeaderWroteAfterWakingIsNotShownAsTheNewestEntry` fail without the fix.
The first draft of the first one passed without it, and proved nothing. It let the site run for 3 s beforehand, and without that it failed as it should. The scene now asserts that the empty nodes have copied entries.
`rejoin.pml` is unchanged. It never lets more than a minority forget, and its `forgetful` already outlasts restarts.

**An alternative.** Saving the file only before the first copied entry would spare new sites a sync. But a checkpoint may trim a damaged file away before anything is copied, so the loss is saved at once.

## Other facts that live in memory

| Fact | After a restart |
|---|---|
| A notice of the site's fence that came before it had a leader | It was lost. [That is fixed](bug-dismissed-site-spends.md) |
| A run's proof and floor, a declaration of loss, an operator's or another site's word | The node waits for them again, which is safe |
| The time for which a fenced site's lease has been waited out | The wait begins again |
| That the site has nodes which this one's file lacks (`StaleFileCheck`) | The node listens for its peers again. Restored nodes that an operator has wrongly confirmed can serve again if they are restarted out of everyone's reach. This is unchanged |
