# A fenced site that was dismissed spent its units again

**Who found it.** A tester of release 1.0, by following the manual to its last step.

**How it showed.** A dead site was fenced, credited and dismissed. Its processes were then started again, with no cut. It served, and 1,197 of 900 units were redeemed.

**Cause.** The notice of a fence was a reply to a packet, and a revoked peer's connection is refused before any packet is read. The site took that for a cut.
Reading showed a second hole. A notice that came before the site had a leader was dropped, and that is when the first contact usually comes. A cut or a restart after it left the site serving.

**Fix.** `PeerNetwork` writes the notice on any connection with a fenced site's node before it refuses that node, whichever end dialled. It is the packet that release 1.0 already knows, so a dismissed machine need not be upgraded.
The receiver has checked the sender's key, and a refused handshake by itself still stops nobody.
`FenceNotices` keeps each notice on the node's disk until the site's log has it. A node that becomes leader puts it into its first entry, and any other passes it on. From then on it is an ordinary objection, so a false one is still withdrawn after a round trip.

**Cost.** One small frame for each such connection, and two syncs of a folder for each notice. A node that catches up from a checkpoint can repeat a false notice that was already withdrawn, which stops its site for one more round trip. Each entry costs a look at an empty list.

**What is left.** A dismissed site that knows none of the survivors' present keys or addresses cannot be told. To it that is a cut, in which a site must serve.

**Tests.** `PeerNetworkTest.aRevokedNodeOfAFencedSiteIsToldOfTheFenceAndOfNothingElse` and all of `FirstContactTest` failed before. `PeerNetworkTest.aRevokedNodesNoticeOfAFenceIsNotBelieved` guards the other direction.
