# Nodes of different builds gave a call the answer to another kind of call

**How it showed.** In a void run of [the independent check](independent-check.md), nodes restarted while their jars were being rebuilt, and 9 calls got the body of another kind of call. Those builds are gone.
We reproduced the effect on three real nodes, by restarting a follower with a build in which the tags of the two balance reads were swapped. It was ready, and answered each read with the other's body.

**Cause.** Calls that a follower forwards to its leader, their answers and beacons carried no version, and nodes did not compare their releases. The versions that did exist are raised by hand.

**Fix.** `Formats` is a checksum of the versions of the rules, of the log's messages and of the node's, of the shapes of the node's messages, and of the tags of calls and answers.
It is in each connection's first frame, and in the keys of datagrams and relayed packets. Nodes that differ in it exchange nothing.

**Tests.** `FormatsTest`, `PeerNetworkTest` and `SealsTest`.

**Cost.** The versions of frames and datagrams are now 6 and 7. Releases that differ in those messages cannot be mixed in a rolling upgrade.
A change that alters only how a field is written or what it means is still caught only if its author raises a version.

**Rerun.** With the same swap, the restarted follower was refused, logged why, and answered both reads with `unavailable`.
