# One token could take a node's memory or all of its streams, even after its revocation

**How it showed.** A token that could only read one account left messages of 1 MB unfinished, until the leader ran out of direct memory. It could also open all 4,096 streams, and kept them when it was revoked.

**Cause.** Nothing was counted by token, and a stream's token was checked only when it sent a batch.

**Fix.** A connection counts as its latest token's, and is [weighed as a stranger's is](bug-strangers-hold-too-much.md). A port's callers share a sixteenth of the heap's size, from 32 to 128 MiB.
Beyond that, or beyond their connections, the token that holds the most loses a connection. This replaces the separate bound on unread replies.
Of the gRPC calls and streams, and of the open calls, a token may take only as many as it leaves free, and always 16 (`Shares`).
Every stream and connection checks its token each second. A stream whose token has lapsed ends with `unauthenticated`. Its connection is a stranger's again, and is closed 5 s later unless it shows another token.

**Tests.** `GreedyCallersTest`, `ConnectionLimitTest` and `ExposedDoorsTest`.

**Cost.** One token may have 4,096 to 16,384 gRPC calls and streams open at a node, by the size of the heap; single calls had no such bound.
Tenants behind one proxy share the fate of its connections.

**Rerun** on real nodes with TLS. While one token asked for 5,000 streams, and after its revocation, another caller was served. A minute of unfinished messages on 1,166 connections never ran a heap of 384 MB out of direct memory, and no stream of the other tenant ended.

**An independent attempt to break it** succeeded in four ways, on a real node with TLS whose callers had room for 32 or 48 MiB. All four are fixed.

| Attack | Live heap before, and after | Cause | Fix |
|---|---|---|---|
| 200 unfinished messages in pieces of 900 bytes | 214 MB, 13 | gRPC copies small pieces to the heap and frees their buffers | They are charged as they come (`UnreadMessages`) |
| The same behind unread replies, on 100 streams | 115 MB, 48 | Likewise, before the call has asked for them | The streams' unconsumed bytes count |
| 200 compressed reflection requests, with the replies unread | 213 MB, 13 | The service keeps a parsed request | A request may be 1 KiB (`ReflectionLimit`) |
| 100 streams that fell idle after one large batch | 109 MB, 13 | One array and two lists kept their length, uncounted | They are given up with the others |

The limits also cut off honest callers in two ways. Of 1,500 idle clients that had each sent one batch of 600 calls, 589 lost their connections at a heap of 512 MB, because each stream kept 32 KB; now none does.
And a call that was waiting lost its reply when its token lapsed; now the connection stays until the call's deadline.
4,000 quiet streams, 7,000 HTTP connections from one address and 50 slow readers were all served. So were 2 million redemptions from 40 of the library's clients under one token, and none lost its connection.
The tests are in `GreedyCallersTest`, `GrpcDoorTest`, `TicketsTest` and `ExposedDoorsTest`.
Each weighing now goes through the connection's streams.
