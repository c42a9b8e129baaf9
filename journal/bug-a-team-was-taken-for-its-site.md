# A part took its team for the site

**Who found it.** Three testers, on real processes, in sites of 13 to 27 nodes. Each bug needs a site of over ten, or several parts on one disk. [A team is not a site](a-team-is-not-a-site.md) has the design, and the state of every place that they listed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Six files of 21 shortened `retention_s`, and retries were charged again. Five of 13 trimmed the feed | `ReplicaComparison` counted the team's files | The sequencer takes a census of every member's figures | `SiteSettingsTest` |
| With half of a team down, a part took up no longer period, and never trimmed its feed | It needed six of ten | The same. Room is counted among the teammates at work | `SiteSettingsTest` |
| A primary with a flipped bit led on against four sound replicas | The same | Digests are compared among the teammates at work, who count as at least three | `ThinTeamsTest.aWrongPrimaryHalts…`, `.aTeamsLastNodeOutvotesNobody` |
| After an edit that retired all nodes of two sites, one death gave lasting `cut_off` | Entrances, gateways and hints went by the file's members | A retired node is an entrance, a possible stand-in and a hearer of hints until it has departed | `.sitesWhoseNodesAreAllRetired…` |
| An election of over a second gave `cut_off` | The vigil needed a majority of the team | `Vigil` counts the site, and the herald speaks for every part | `.aSlowElectionIsNoCut…` |
| A team without a route was cut off, though most of its site had one | Only teammates carried packets | `Porter` carries them on any node, and a primary that is not heard tries such paths too | `.aTeamWithoutARoute…` |
| A team's last node, or three of one slice, failed two thirds of the calls | A node that was pressed for two slices in turn settled on neither, and a primary never gave up a slice that it had taken itself | It then keeps the filters of all slices, and the primary looks for another node each time | `.theLastNodesOfATeamLookUpEveryId` |
| Stand-ins with full disks were chosen and kept. One full or hung disk stopped all trimming of the log | A node that was heard counted as working | A node that stays behind the committed log for 5 s counts for neither a team nor a floor, and stand-ins are chosen by space first | `.nodesWithFullDisksAreNoStandIns`, `.aTeamWhoseDisksHangGetsStandIns`, `VaultTest.aNodeWhoseDiskHangs…`, `.anotherKeeperTakesOverFromOneWhoseDiskHangs` |
| A busy part's team filled its disks with no 429 | The sequencer told every primary the site's level | It tells the worse of that and the team's | `.aPartTurnsNewIdsAway…` |
| Eight parts' unarchived events took 88% of the room | Each took half of it | The parts on a node share one half, by what each has | `.allPartsUnarchivedEvents…` |

Each of those tests failed before its fix, but for `aTeamsLastNodeOutvotesNobody` and `aSiteWithoutAMajorityIsCutOff…`, which guard against the fixes going too far.

**A bug of the fix,** found by reading it: a dead member also seemed stuck, and a newcomer at its position would have stayed so, got no fragments and never joined in that term. A node that is heard again now starts afresh (`RollTest`).

**Until version 14 is active,** the settings and the vigil are as before, since both need new messages.

**Cost.** A census is one small message to and from each member every second, and four a second to and from each primary. A primary that another site does not hear sends one more datagram for each of its own. None of this was measured under load.
