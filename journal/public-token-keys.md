# Checking tokens with public keys

Status: current. It partly supersedes [the first design](security.md#tokens), which had only shared secrets.

**Decision.** Beside its shared secrets, `token-keys.json` may hold RSA public keys, each pinned to RS256, one issuer and one audience. `escrow token trust` copies them from an identity provider's key set.
An operator with no provider can have escrow sign with a private key that goes to no node.

**The problem.** Every node held the secret that signs tokens. So a stolen disk could mint an admin's token, retiring any one of hundreds of machines meant new tokens for every caller, and no outside identity provider could be used.

## Which algorithm

The first design rejected public keys because a forged token would cost a node 633 µs or more. It had measured only elliptic curves. RSA is the other way round: slow to sign, and quick to check.

This is the processor time to check a whole token, in three rounds on a warm JVM, on four cores of a busy machine.

| Token | Its header, bytes | First seen on a connection, µs | Again on that connection |
|---|--:|--:|--:|
| HS256 | 194 | 4.3; 4.5; 4.6 | 1.0; 1.0; 1.1 |
| **RS256, 2,048 bits** | 533 | 57; 52; 60 | 2.8; 2.5; 2.6 |
| RS256, 4,096 bits | 829 | 199; 204; 202 | 3.9; 3.7; 3.9 |
| ES256, decoding and the signature alone | | 611; 694; 725 | |

So forged tokens fill a core at about 18,000 a second with the usual RSA key, 1,500 with ES256, and 220,000 with a shared secret. We take RS256 alone, and bound the key's size and exponent.
A provider that signs only with a curve cannot be used. Adding ES256 would need a limit on failed checks for each address first.

A repeated token costs in proportion to its length, since it is compared with the last one in constant time. That adds 1.6 µs to each HTTP request, and to each batch on a gRPC stream. We did not measure a whole node with these tokens.

A proxy that sends another customer's token with each request pays the full 57 µs every time. A cache of verified tokens across connections would cure that. We did not build it, and the manual states the cost.

## Where the keys lie

These options were argued.

| Option | Verdict |
|---|---|
| Nodes fetch the provider's URL | A cut-off site must check tokens by itself, also after a restart. It would need a cache on disk anyway, and a way out to the internet |
| Nodes read the provider's file, which `token-keys.json` names | A key set has no issuer or audience, so two files would have to agree, and neither could be replaced atomically with the other |
| **A command copies the keys into `token-keys.json`, with their pins** | Chosen. Operators already hand that file out, nodes already read it every second, and a bad key set is refused at the operator's terminal and not at 400 nodes |

The price is that the operator must run the command before the provider signs with a new key.

## Why it is not the default

The previous release's documents let callers sign their own tokens with the secret that `init` writes. A script that does so would fail on a new cluster with no secret. So `init --public-key` is an option, which the manual's first example uses.
Once a keyring has the operator's public key, no later rotation or dismissal adds a shared secret again.

## A node still needs one token of its own

A starting node warms its gRPC listener with one call, and signed that call's token with the shared secret. Each process now makes a random secret for it, which is in no file and which no other node accepts.
