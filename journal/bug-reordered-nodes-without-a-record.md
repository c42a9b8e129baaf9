# A node with a reordered file and no record said `cut_off`

**Who found it.** A tester of release 1.0. [Two earlier fixes](bug-misread-input.md) left the case of a node with an empty folder, no `nodes.pem` to go by, and names without numbers.

**How it showed.** The node sent its packets to the wrong addresses, and took the silence for a cut.

**Cause.** It had nothing to compare its file with. The greeting cannot change, and there was no rule for who is right.

**Fix.** From version 14, a node that accepts a connection from its own site first sends the names of all nodes in order, even if it then refuses the connection. The receiver applies the rule for edits, so appended and renamed nodes pass.
A node that has not yet served yields: it is suspended, with an alarm that names the peer and the node. A new node dials its site at once, and may not vote for its first second, so it hears in time.

**What was rejected.** A digest is shorter, but differs whenever an edit is on its way.

**What is left.** Nodes that found a site together are not at version 14 when they connect. If one of them has a wrong file, the next node to restart is suspended, though its own file is right. The alarm therefore blames neither.

**Cost.** One frame for each connection within a site, of about 6 KB at 12 sites of 60.

**Tests.** `PeerNetworkTest.aNodeHearsFromItsSiteThatNodesHaveChangedPlacesInItsFile` and `StaleFileCheckTest.aDisputeAboutPositionsSuspendsOnlyANodeThatHasNotServed`.
