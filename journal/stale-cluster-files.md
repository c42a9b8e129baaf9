# Nodes that come back with an old cluster file

**Decision.** Every connection between nodes opens by saying how large the sender knows the receiver's site to be. A node completes no roll call in its first 3 s,
or while a peer lists more of its site's nodes than it does. It stops serving when it hears of a member that neither its file nor its log names (`StaleFileCheck`, `SiteSizes`).

Old data can [no longer start a site by itself](bug-old-images-overspend.md), so this now guards against old files beside empty disks, and against an operator who confirms an old file.

**Problem.** A real site grew from 3 nodes to 7, and the first 3 were then restored from images that held the old cluster file. Their [roll call](voting-after-restart.md) covered
only themselves, and they refused the other four as strangers. The site had two leaders, 200 units were redeemed of 100, and there was no alarm.
Nothing on a restored machine can show that it is old, so the knowledge must come from a peer.

**Why two numbers.** A file never drops a node, so the length of a site's list orders its editions, with no version for an operator to forget.
But every ordinary edit leaves some files shorter than others for a while, so a longer list must not stop a working site. It holds back only a roll call.
Stopping takes the second number, which comes from a log: the highest node that has really become a member. A majority's logs hold every change of members,
so a node whose log lacks that one is either behind or on a false history, and in neither case is it needed for the real majority.

**Options that were not taken.**

| Option | Why not |
|---|---|
| Refuse to serve whenever a peer's file differs | Each edit would stop sites while it is handed out |
| Have the roll call ask the newer nodes | The old file lacks their addresses. They must dial in, which they do at least once a second |
| Wait for another site to confirm the file | It was taken later, [for machines that have restarted](bug-old-images-overspend.md). A new cluster has no site that could |
| End the 3 s early once some peer agrees | That peer may have been restored too |
| Halt the process | Its supervisor would start it again, perhaps while no current node is in reach, and the alarm would be lost |
| Pass every report on to every node | One false report would then outlive any restart. Other sites repeat only what a site's own nodes told them |

**Cost.** Three bytes for each connection. Founding a site, or starting one that has lost its majority, takes up to 3 s longer. A node that restarts beside a
working leader does not wait, since the leader admits it.

**Trust.** A report can stop a node, so it is taken only from a current node, or from one whose certificate is from the cluster's authority and names a node of this site
that the file does not know. A retired node is named in every current file, so it can be neither. A current node that lies can stop a site's nodes until they are restarted.

A report is also sent to a peer whose key is refused, since a restored node may hold a key that has been revoked since. At first only a retired peer was told, and the others never found out.

**Tests.** `OldImagesIT` restores two real founders, of which one is retired, once beside the four newer nodes and once while those are down. `PeerNetworkTest` covers the path through another site.
The simulator has no cluster files and no handshakes, so its seeds do not cover this. [The operating guide](../docs/recovery.md#machine-images) lists what cannot be caught.
