# Nodes of different builds gave a call the answer to another kind of call

**How it showed.** In a void run of [the independent check](independent-check.md), nodes restarted while their jars were being rebuilt, and 9 calls got the body of another kind of call. Those builds are gone.
We reproduced the effect on three real nodes, by restarting a follower with a build in which the tags of the two balance reads were swapped. It was ready, and answered each read with the other's body.

**Cause.** Calls that a follower forwards to its leader, their answers and beacons carried no version, and nodes did not compare their releases. The versions that did exist are raised by hand.

**Fix.** `Formats` is a checksum of the versions of the rules, of the store's files, of the log's messages and of the node's, of the shapes of the node's messages, and of the tags of calls and answers.
It is in each connection's first frame, and in the keys of datagrams and relayed packets. Nodes that differ in it exchange nothing.

**Tests.** `FormatsTest`, `PeerNetworkTest` and `SealsTest`.

**Cost.** The versions of frames and datagrams are now 6 and 7. Releases that differ in those messages cannot be mixed in a rolling upgrade.
A change in what a field means, with the same bytes, is still refused only if its author raises a version.

**Rerun.** With the same swap, the restarted follower was refused, logged why, and answered both reads with `unavailable`.

**An independent attempt to break it.** The checksum does not see how a field is written. `EncodingsTest` now pins that for entries and the findings in them, the streams' messages, the log's messages, packets, beacons, calls and answers,
so such a change fails the build and names the version to raise. It does not cover the few headers that are read where they are used, such as that of a forwarded batch.

**A change of meaning** keeps its bytes, so no peer can see it. Only refusing every other build would do, and that would rule out rolling upgrades. It has to be caught before the release.
`RulesTest` plays a hundred fixed histories, with cuts, fences and joins, and pins a checksum of all that the ledgers answer, send and save together with `Rules.VERSION`.
So a change to the ledger that shows in those histories fails the build, and is told to raise the version. It does not cover the log's and the node's own messages, whose versions are still raised by hand.
This release cannot meet the fault by itself: its nodes all mean the same, and its versions differ from the last release's. A later release that forgot to raise one would be the one with the bug.
