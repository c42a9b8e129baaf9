# Bug: the libraries trusted a revoked node

Status: fixed for callers that are given `nodes.pem`.

**Found by** a review. It had been filed as a limit, on the ground that a list of certificates would break callers at each renewal. But a renewal keeps its key, and the commands already pinned keys.

**How it showed.** Whoever had a revoked node's key and its address could take callers' tokens and give false yeses, until the authority was replaced.

**Cause.** The libraries checked only the authority's signature and the host name.

**Fix.** All three follow the commands' rule. If a `nodes.pem` lies beside the file of authorities, a certificate that names a node needs a listed key. The list is read at each handshake, and one that cannot be read refuses. In Java the commands and the library share `ListedNodes`. Python's standard library does not give a certificate's key, so `_trust.py` steps over six fields of DER to find it. TypeScript took the authorities as text, so it has the new setting `caFile`, and with that resumes no TLS session, since a resumed one shows no certificate.

**What lost.** We thought of also accepting any certificate that is newer than the whole list, so that a stale list would refuse no new node. But `escrow init` backdates its certificates, so one that an outside issuer renewed just before its revocation would pass for newer than its replacement.

**Cost.** Callers that have the list need it again when a node is added, and avoid that node until then.

**What is left.** An open connection is not checked again. Proxies, Java's `ArchiveClient`, which is given its own `HttpClient`, and callers without the list check only the signature.

**Tests.** `ReplacedAuthorityIT.aRevocationAloneMakesCallersRefuseTheOldCertificate` for Java and Python, at a real node, and `connections.test.ts` for TypeScript.
