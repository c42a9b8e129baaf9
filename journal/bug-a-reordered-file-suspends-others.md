# One node's reordered file suspended every sound node that restarted

**Who found it.** A tester of [the fix for reordered files](bug-reordered-nodes-without-a-record.md), on real processes. That fix caused it.

**How it showed.** In a site of five, one node got an empty disk and a file with two nodes swapped, and was rightly suspended. Two others then restarted with the right file and their own disks, and were suspended too.

**Cause.** A node that had not served believed any one peer, and never forgot.

**Fix.** `PositionDisputes` keeps what each node of the site has last said. A dispute suspends a node only until most of the site agrees with that node, and ends when its source comes back with a mended file. No site serves with fewer nodes than that.

**A wrong guess.** We took every node to hear from every other. The new test timed out, since only the node that accepted a connection told its order, and a node does not dial a peer that has dialled it. The tester's scene had passed all the same. Now both ends tell.

| Option (argued) | Why it lost |
|---|---|
| Ignore disputes wherever `positions.json` exists | It spares the wrong node too, if its operator has written one |
| Only a node that has served tells its order | When a whole site restarts, the wrong node would have to hear in the moment between the others' serving and its own |

**Cost.** A second frame for each connection within a site. If most of a site's nodes have the same wrong file and no record, they now outvote the rest.

**Tests.** `PeerNetworkTest.aDisputeWithOneNodeEndsOnceMostOfTheSiteAgreesWithThisOne` and `StaleFileCheckTest.itEndsOnceTheDisputeIsSettled`.
