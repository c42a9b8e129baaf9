# Tokens and certificates

## Tokens
**Problem.** A cut-off site must check tokens by itself, on one core, and a proxy may send a different customer's token with every request.

**Measured.** CPU time to check one token, best of six rounds, on a busy machine:

| | µs |
|---|---|
| Ed25519, the signature alone (JDK) | 845 |
| ECDSA P-256, likewise | 633 |
| **A whole HS256 JWT** | **5.0** |
| The same token again on its connection | 1.0 |

Public keys would keep a stolen node from minting tokens, but 1,200 forged tokens a second would then take its core, and no cache helps against those.
So tokens are HS256 JWTs, which a customer's own systems can mint too. The price: whoever reads a node's `token-keys.json` can mint any token until the key is retired.

Keys and revoked token IDs are in that one file, which each node reads again every second. Replicating them through the log was rejected without a trial: it would
not reach a cut-off site either, and operators already have a way to copy files. A stream's token is checked again with every batch, so revoking it ends open streams. A broken file raises an alarm and changes nothing.

A token's `nbf` and `exp` are compared with the node's clock at each use, with no leeway. Our own tokens carry no `nbf`, so a slow clock refuses none of them.

The token files of `init` once ended in a newline. gRPC drops a header with such a character, and logs its value. Now the files have none, and `BearerToken` strips white space
and refuses any other bad character before a library can see it.

`/livez`, `/readyz`, `/metrics` and gRPC health need no token and name no account. `/v1/status` and reflection take any valid one.

## Peers
Nodes speak TLS 1.3 on BoringSSL, both ends with a certificate from the cluster's own authority that names `spiffe://escrow/SITE/NODE`. The dialler checks that name before
it sends anything, and the listener checks it against the node that the first frame claims to be. Host names would not do, since nodes' files may give different addresses for the same peer.
From another site only the channels between sites are accepted, so a stolen node cannot vote or forward calls elsewhere. The same certificate carries the node's hosts, for callers.

Copies of those packets [may go by UDP](round-a-stall.md), sealed with AES-GCM and numbered. Each process draws a key for each peer and tells it over TLS. A key made from the cluster's secret would need no connection first,
but that secret can never change, so a stolen node could never be shut out. DTLS or QUIC would need a handshake of their own, just when handshakes are the trouble. Beacons and pulses are not sealed: a forged one only puts off a verdict.

With TLS on every link, pipelined HTTP cost the leader 8.6 µs a call against 8.1 without (`front-door.md`).

**Not covered.** A node with a good certificate is trusted: the protocol stands crashes, not lies. Certificates cannot be revoked one by one, and are read only at start. To shut one out, move to a
new authority with rolling restarts; `ca.pem` may hold both meanwhile.

## Fuzzing
`DoorFuzzTest` and `PeerNetworkTest` send damaged copies of valid HTTP requests, gRPC batches, HTTP/2 frames and peer frames over real sockets. They are seeded, not guided by coverage.
The build runs 2,000 of each (500 for HTTP/2). One run of 25,000 with another seed found nothing. The one hole found so far came from reading:
health calls need no token, so a stranger could have parked megabytes in each of a thousand unfinished ones. `HealthLimit` closes it.

Its first form allowed 4,096 open health calls in all, so five connections of a stranger's could take them all, and a load balancer would then have called the node dead.
Now each connection may have four, and `ConnectionLimit` bounds the connections, where the oldest stranger's makes room for a new one. Ending the oldest call instead was only argued:
a call may be closed only from its own connection's thread, and an honest `Watch` would be the first to go.
