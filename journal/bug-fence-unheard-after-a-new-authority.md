# A fenced site was not told of its fence once the authority had been replaced

**Who found it.** A tester of [the steps that replace the authority](bug-callers-trust-a-revoked-node.md), on real processes.

**How it showed.** The fenced site came back, and still said yes 25 s after the heal. Its units had been credited.

**Cause.** The notice of a fence travels inside TLS, and neither end trusted the other's authority. The handshake failed before the notice could be written.

**Fix.** A handshake between peers now proves only who holds which key. `Tls` judges the certificate afterwards, by the same rules as before.
From a peer that holds its listed key but has no acceptable certificate, a node reads one frame, and believes it only if it is the notice of a fence (`FencedPeers`). The same path serves a fenced site whose certificates have run out.

**What was rejected.** Trusting a listed key for everything would be simpler, but its holder could then certify itself for ever. A sealed datagram needs no handshake, but the survivors share no secret with a dismissed node.

**Cost.** A stranger can finish a handshake at the peers' port, and is refused at its first frame. Whoever answers at a fenced site's address gets a greeting and the notice. Nothing changes on a call's path.

**What is left.** A fenced site that runs release 1.0 still ends the handshake itself, so the manual says to erase its data folders first.

**Tests.** All four cases of `PeerNetworkTest.aFencedSiteIsToldThoughTheAuthorityHasBeenReplaced` failed before.
`aListedKeyWithoutTheAuthoritysCertificateIsHeardAboutNothingElse` and `aStrangersNewerCertificateStopsNobody` guard what the handshake used to guard.
