# Sockets: the doors, and the links between nodes

Every figure here was taken on a busy machine (load average 30 to 80 on 32 cores).

## Threads
**Problem.** A node has one core, so each hand-off between threads is a context switch.

The node's loop is the Netty thread that carries its peers' sockets, and it writes each link once per turn. Both doors share one more thread
(up to four on a larger machine), and calls cross to the loop in batches. Putting the doors on the loop too would save that hand-off, but a flood of
callers could then delay heartbeats and cause an election. That is argued; only the first was built.

Redemptions over HTTP with tokens, from `wrk` to the leader of three nodes, one door thread, 6 s each:

| | Calls a second | Door µs a call | Loop µs a call |
|---|---|---|---|
| 64 connections, 32 pipelined | 155,000 | 5.4 | 2.7 |
| The same with TLS | 140,000 | 5.8 | 2.8 |
| 1,000 connections, one call at a time | 43,000 | 21 | 6.0 |
| The same with TLS, handshakes included | 25,000 | 34 | 9.2 |

So callers that do not pipeline need three or four nodes' doors for 100,000 a second. The door now hands calls over after it has read every ready
connection, not after each. With 256 connections the loop's share went from 6.1 and 6.9 µs a call to 5.5 and 4.9 (two runs each), which is hardly beyond the noise.

## Healing after a silent cut
**Problem.** TCP doubles its pause between retries, so a connection can stay dead long after its cut has healed. The test bed's proxy cannot show this,
since the kernel on each side of it sees a healthy peer.

**Measured** between two network namespaces with no added delay, dropping packets by changing one end's hardware address. A message left every 10 ms, on our link (with TLS)
and on a plain socket beside it. Time from the heal to the first fresh message:

| Cut | Plain TCP | `TCP_USER_TIMEOUT` of a round trip + 300 ms | Of a round trip + 200 ms |
|---|---|---|---|
| Up to 1 s | up to 792 ms | up to 382 ms (7 cuts) | up to 132 ms in 10 cuts, and 370 ms in one |
| 2 s | 100 and 1,639 ms | 111 ms | 54 ms |
| 8 s | 6,480 and 6,034 ms | 34 ms | 104 ms |
| 30 s | 25,570 and 23,010 ms | 18 ms | 34 ms |

We chose 200 ms. Once the kernel has given up, the link dials every 100 ms without waiting for earlier attempts, because a lost SYN is not resent for a second.
The round trip is the time that connecting took, so it needs no setting. Across a real distance add two round trips, for TCP's handshake and TLS's.
The price is that under heavy loss a connection is dropped with the messages in it, which the layers above resend. Without epoll there is no such option, and healing is TCP's.

## What a caller can make a node hold

| | Bound | Beyond it |
|---|---|---|
| Connections of strangers, on each port | 2,048, which hold 16 MiB | The address that holds the most loses one |
| Connections with tokens | 8,192 HTTP and 4,096 gRPC, which hold 32 to 128 MiB on each port | The token that holds the most loses one |
| HTTP request | 4 KiB line, 8 KiB headers, 4 KiB body | 413, and the connection is closed |
| Unanswered requests on a connection | 256 | It is not read |
| Time with no response written | 60 to 120 s | It is closed |
| gRPC message, and batch | 1 MiB; 32,768 calls | The stream ends |
| Open calls on a stream | 32,768, and no new batch while its replies go unread | HTTP/2 holds the caller back |
| Open calls | 400,000, and half of that for one token | `overloaded` |
| Health calls, which need no token | 4 on a connection, of 1 KiB | `RESOURCE_EXHAUSTED` |
| Bytes waiting for one peer | 16 MiB, and 1 s while connecting | Dropped |

Reviews ran a node out of memory in several ways that bounds of single things had missed. So each connection is now weighed as a whole, for [strangers](bug-strangers-hold-too-much.md) and for [tokens](bug-one-token-takes-all.md).

Netty's HTTP decoder keeps reading with auto-read off until it has produced a message, so pausing a connection took a subclass.
An unknown path is 404 with the code `invalid`, and a lookup with a stray `?` is 400: `not_found` for either would tell a caller that it had not been charged.
