# A team is not a site

**The problem.** A part's `Node` was written for a log whose members are the site, most of which are up, since the log needs that. A team is neither: it is ten nodes of 60, and a part is meant to run on one of them. A tester listed 28 places that confuse the two. [The bugs](bug-a-team-was-taken-for-its-site.md) have the symptoms and tests.

**The rule.** Whatever the manual says of a site is decided from all of its members. Whatever needs a part's data counts only the nodes that work on it now.

## Choices

- **Who counts the files.** Each primary could ask all nodes itself, with no change to the log's package. But then a primary with broken links would count otherwise than the rest. The sequencer collects, every part gets the same list, and the one rule in `ReplicaComparison` serves both kinds of cluster.
- **How a node that runs no part learns that version 14 is active.** It has no ledger. Fields at the end of the reports would have been ignored by older nodes, but would still have changed version 13's messages. So a primary asks for the census, and being counted tells a node that the vigil's messages are allowed.
- **Who is at work.** A new flag in the reports would have needed the version too. The sequencer already knows how far each node has synced. Measuring that against the committed index, and not the log's end, means that only a minority can ever seem stuck.
- **Digests in a thin team.** With the majority of those in touch alone, a team's last node would log its own digest, and halt the nine others as they returned. So at least two must agree.
- **Filters in a thin team.** Dividing the slices among those in touch needs every node to know who they are, and would reload all filters at each death. A node that is pressed for two slices keeps all instead.

## How each place stands

| Place | State |
|---|---|
| `ReplicaComparison`: retention, the feed's size, crowded disks | Fixed from version 14. Crowded disks in a thin team have no test of their own |
| `ReplicaComparison`: digests | Fixed. A majority of the working team that is wrong alike still wins, since nobody else has the state |
| `Sequencer`: the level of space | Fixed |
| `Floors`, `Curator`: a node that is heard but stuck | Fixed. No alarm names such a node but its own |
| `Staffing`: stand-ins that cannot work | Fixed |
| `ElectionKeepalive`: the vigil | Fixed from version 14, by `Vigil` |
| `ElectionKeepalive`: busy nodes' beacons | Open, by reading. They need a majority of the team, so a thin team is taken for cut if the sequencer's own loop and the primary's both stand still for over 700 ms and most of the site is as busy |
| `Couriers`: a team without a route | Fixed, where datagrams pass. The search for a path is random, so the first calls may still be refused |
| `Couriers`, `Cluster.team`, `Herald`: retired nodes | Fixed |
| `Herald`: stand-ins are forgotten after a cut of 30 s | Open, by reading. The first hint after the heal mends it, so answers can only be late |
| `OwnerChoice`, `SliceOwner` | Fixed |
| `ReplicaChoice.choose` | Fixed, and see [the fenced sites' IDs](a-fenced-sites-ids-in-the-log.md) |
| `ReplicaChoice.missingForRecovery` | Open: `TeamStoriesTest.aStewardsStandInsRefuseAfterAFenceWithNoOperator`. Nodes that are down may have a last second of IDs that the log does not know of, and not waiting would charge those again |
| `IdLookups`, `IndexHost`: all of the team counts | Open, by reading. Replacing a whole team reloads filters twice. A node that sheds gives up only what its payers still have |
| `LeaderFitness` | Fixed, with no test of its own: it asks for a teammate in touch |
| `LedgerMachine.feedRoom` | Fixed |
| `HoldLimits` | Open, by reading. The limit is a rule of each part's ledger |
| `Place.openAtStart`: an emptied stand-in is ready early | Open. The vault has the part, and the log a fenced site's IDs, so emptying the next disk too soon costs only time, except between a site's loss and its fence |
| `View.backupsOf` | Open, by reading. A reader tries nodes that are down before it finds one that serves |
| `LedgerMachine.follow`: the alarm about clocks | Open, by reading. A node that runs no part never raises it |
| `Quorum.fence`, `Objections`, `Orders`, `Archivers.release`, `WholeStatus`, `Server.checkUsable`, `RealEngine.report` | These seven take one part for the site, and belong with the orders that reach only some parts. This change leaves them alone |

## The seeds

`DIVIDED_TEAMS` lost only whole teams. `DIVIDED_THIN_TEAMS` leaves one to four nodes, and takes its limits from that sample. It was added after the fixes, and every bug here was shown by a story, not by a seed. No seed edits only some files or flips a bit.
