# One token could take a node's memory or all of its streams, even after its revocation

**How it showed.** A token that could only read one account left messages of 1 MB unfinished, until the leader ran out of direct memory. It could also open all 4,096 streams, and kept them when it was revoked.

**Cause.** Nothing was counted by token, and a stream's token was checked only when it sent a batch.

**Fix.** A connection counts as its latest token's, and is [weighed as a stranger's is](bug-strangers-hold-too-much.md). A port's callers share a sixteenth of the heap's size, from 32 to 128 MiB.
Beyond that, or beyond their connections, the token that holds the most loses a connection. This replaces the separate bound on unread replies.
Of the gRPC calls and streams, and of the open calls, a token may take only as many as it leaves free, and always 16 (`Shares`).
Every stream and connection checks its token each second. A stream whose token has lapsed ends with `unauthenticated`. Its connection is a stranger's again, and is closed 5 s later unless it shows another token.

**Tests.** `GreedyCallersTest`, `ConnectionLimitTest` and `ExposedDoorsTest`.

**Cost.** One token may have 4,096 to 16,384 gRPC calls and streams open at a node, by the size of the heap; single calls had no such bound. A call that is still waiting 6 s after its token has expired loses its connection, and must be retried.
Tenants behind one proxy share the fate of its connections.

**Rerun** on real nodes with TLS. While one token asked for 5,000 streams, and after its revocation, another caller was served. A minute of unfinished messages on 1,166 connections never ran a heap of 384 MB out of direct memory, and no stream of the other tenant ended.
