# After a renewal, the operator's commands could not reach a node until it restarted

**How it showed.** An independent tester deleted a node's certificate and ran `init`, as the guide says to do before one expires. While the node still served with its earlier certificate, `credit` exited 4.
A cluster's certificates expire together, so renewing them all left the operator without `fence` or any other order.

**The cause.** The commands trusted only the certificates in `nodes.pem`, which `init` had just replaced. Peers compare the keys, which a renewal keeps.

**The fix.** The commands also accept a certificate of the authority whose key `nodes.pem` lists for the node that it names (`Tls.trustingListed`). A revocation or a dismissal replaces the key, so such a machine is still never sent the token.

**The test** is `FenceCommandTest.aNodeIsStillTrustedWithTheCertificateThatItHadBeforeARenewal`. The two after it show that a replaced key, and a listed node at another's address, get no token.

**The cost.** None. An earlier certificate that has expired is refused, so that node must be restarted, as it must for its callers.

**An independent attempt to break it** reran the first case on real processes, and then a revocation, a dismissal and a fence under load. The commands reached the renewed node, refused the dismissed one's certificate, and the books were exact.

**An independent attempt to break it** on real processes found nothing. With every certificate renewed and no node restarted, `credit` worked. A TLS server at a node's address got the token with that node's earlier or present pair.
It got none with another node's certificate, a foreign cluster's, one that a listed node had signed for itself, or a dismissed one: original, renewed, followed by the listed one in its chain, or after a later renewal.
By reading, `FenceCommandTest`'s exchanged addresses make it stricter: the untrusted certificate now names the right address, so only its authority can be why it is refused.
