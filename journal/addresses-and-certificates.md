# Listening addresses, RSA keys, renewals and Kubernetes

Status: current.

**Problem.** A trial found that a node could not stand behind a NAT, refused the RSA keys that many authorities issue by default, and needed a restart for each renewal. A default StatefulSet would deadlock.

**Listening addresses are an option of the process,** and not members of the cluster file. Only one node needs to know them, while every edit of the file goes to up to 720.
The check for exposure covers both sets of addresses, since a node on loopback behind a relay is as open as any other.

## RSA keys

Each two nodes derive their datagrams' keys by static ECDH, with no handshake, so that a node that starts in a cut can use a relay. RSA has no such agreement.

| Option | Verdict (argued; only the last was built) |
|---|---|
| Export a secret from the TLS session | It needs a direct connection, which a relayed pair lacks |
| Derive the keys from the cluster's shared secret | Any node could then pass for another, and a revocation would not shut it out |
| A second key file for each node | It works, but it is one more secret to hand out and to keep in step |
| **Derive a P-256 key from the RSA key by HKDF, and list its public half in `nodes.pem`** | No new file, and RSA and ECDSA nodes mix. `init` must see each RSA key once |

## Renewals

A node reads its certificate and `ca.pem` every second, and applies the same checks as at its start. If they fail, it keeps the last good pair and raises an alarm.
gRPC takes one TLS context for a server's life, so it is given one that delegates to the latest.
A new *key* still needs a restart. Peers pin one key for each node, so the node is cut off from some of them while `nodes.pem` spreads, whether or not it restarts.
Rotating keys without that would need two listed keys for each node.

## Kubernetes and systemd

The first start has two deadlocks. A StatefulSet starts a pod only when the last is ready, and a headless Service names only ready pods, but no node is ready alone.
`podManagementPolicy: Parallel` and `publishNotReadyAddresses` remove them. Founding stays a manual step, because a Job would found the site again after a loss of its volumes.

`systemd-analyze security --offline` rated the first unit 8.5 and the last one 4.2. Filters on system calls and address families bring it to 1.6. The unit's comments name the three further settings that would break a node.
