# Tokens, certificates, and whom a node believes

**Partly superseded** by [public token keys](public-token-keys.md): nodes can now check RS256 tokens too.

**Decision.** Callers carry HS256 tokens. A peer must hold the key that one file, `nodes.pem`, lists for it. That file revokes certificates, and gives each two nodes
a key for datagrams and relayed packets. A site that is told to stop does so at once, but only until the other site's log denies it. Beyond that, current members are trusted.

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
Nodes speak TLS 1.3 on BoringSSL, both ends with a certificate from the cluster's own authority that names `spiffe://escrow/SITE/NODE`. The dialler checks the key that is listed for that name before
it sends anything, and the listener checks it for the node that the first frame claims to be. Host names would not do, since nodes' files may give different addresses for the same peer.
From another site only the channels between sites are accepted, so a stolen node cannot vote or forward calls elsewhere. The same certificate carries the node's hosts, for callers.

With TLS on every link, pipelined HTTP cost the leader 8.6 µs a call against 8.1 without (`front-door.md`).

**Problem.** A review found that one 4-byte `FENCED` packet, sent with a retired node's certificate, stopped a site for ever, and that forged beacons hid a cut for 10 s.
Reading on, we found that a false receipt also stopped a site for ever, that a relay could write in any site's name, and that a retired node could depose its old site's leader.
We had thought a forged beacon harmless, because it moves no rights. The options below were argued, not built, except where a figure is given.

### Revocation
`nodes.pem` lists the keys that are allowed, where a revocation list would name those that are not. Datagrams need every node's public key anyway, so one file does both jobs.
It pins keys and not certificates, so that a renewal needs no new file. The price is that adding a node means handing out two files, and that nodes' keys must be on one elliptic curve.

### Retired nodes
Refusing a node as soon as the cluster file retires it would break retirement itself: the node votes until the log has removed it, and may lead until its successors have caught up.
So its own site goes by the log's members, 10 s late. We first refused a node at the moment of its removal, and its callers' last calls were lost: 29 late answers in seed 56 with `--operations`.
Other sites go by the file together with the word of the node's own site, which they keep in their ledgers (`Ledger.departedFrom`). Two simpler rules failed first:
- **The file alone, with an exception for the leader that they already know.** A retired node can still be elected, and its site then looked cut off: 12 of 8,000 seeds with `--operations` had a wrong `cut_off`.
- **The site's word, kept in the leader's memory.** A review showed that a new leader then heard a long-retired node, whose one packet had a third site fenced.

A retired node's roll call is still answered, since the answer changes nothing and tells an old disk that it is old.

### Datagrams
| Keys from | Verdict |
|---|---|
| The cluster's secret | It can never change, so a stolen node could never be shut out. Used only without TLS |
| Each connection's first frame, as copies of packets had before | A node that starts during a cut has had no connection, so `cut_off` would outlast the heal by a handshake. A restarted receiver also took old datagrams again |
| A file for each pair of sites | Revoking one node would mean new secrets on every machine, changed in step |
| **Diffie-Hellman between the two nodes' listed keys** | No connection and no new secret. It costs one key agreement for each listed node at the start, and datagrams lose forward secrecy |

All datagrams now have one form, with AES-GCM in place of the checksum. A beacon is 18 bytes longer, and a copy of a packet 6 shorter.
Their numbers start from the wall clock, so that they rise across restarts. Judging every datagram's age by the wall clock was rejected, because a step of that clock would then look like a cut.

### Relayed packets
The author does not know which node leads the receiving site, and a signature takes 633 µs to check (above). So a relayed packet carries one 8-byte HMAC for each node of that site,
as the authenticators of PBFT do: 162 bytes for a site of 20, and only while a direct link is down.

### Objections
A site must stop at the first word that it is fenced or has gone back in time, since waiting for a second opinion would let it spend rights that are not its own.
Asking for two sites' word fails with two sites, and with a rollback that only one site can see. So the stop stayed immediate, and became revocable: the stopped site
sends a nonce, and the objecting site's leader answers only after it has committed a further entry, which a deposed leader cannot do. A site that really holds the fence never answers.
If the objecting site is lost before it can answer, an operator overrules it by fencing it.

Two other packets could harm a site for good, and are now dropped: an order to fence that another site forwards, and a roster in which its receiver is fenced.

**Not covered.** See [the limits](../docs/guarantees.md#whom-the-service-trusts). In particular, a current member can announce a false fence of a third site, and the others will adopt it.

## Fuzzing
`DoorFuzzTest` and `PeerNetworkTest` send damaged copies of valid HTTP requests, gRPC batches, HTTP/2 frames and peer frames over real sockets. They are seeded, not guided by coverage.
The build runs 2,000 of each (500 for HTTP/2). One run of 25,000 with another seed found nothing. The one hole found so far came from reading:
health calls need no token, so a stranger could have parked megabytes in each of a thousand unfinished ones. `HealthLimit` closes it.

Its first form allowed 4,096 open health calls in all, so five connections of a stranger's could take them all, and a load balancer would then have called the node dead.
Now each connection may have four, and `ConnectionLimit` bounds the connections, where a stranger's makes room for a new one. Ending the oldest call instead was only argued:
a call may be closed only from its own connection's thread, and an honest `Watch` would be the first to go.
