# A caller with no token could kill a node, or lock others out

**How it showed.** With TLS on, 428 KiB of compressed health calls ran a node out of heap. So did one connection that reset its calls and never read.
Health watches kept 8,402 files open against a limit of 4,096, and a caller with a token was then refused. Pipelined HTTP under TLS hung after 256 requests, and its unread bytes grew without bound.

**Cause.** Each known way of holding memory had a bound of its own, and nothing bounded the sum. A surplus connection was closed through gRPC, which waits for open calls for ever.
A paused HTTP decoder was woken with an empty buffer, which TLS swallowed.

**Fix.** `ConnectionLimit` gives each connection, on all three ports, an allocator of its own, and weighs it after each read and flush: its buffers, its unsent bytes, and an estimate of its objects
(HTTP/2 streams, unfinished headers, unanswered requests). A port's strangers share 2,048 connections and 16 MiB. Beyond either, the network address that holds the most
loses a connection, which is closed at the socket. A health call cannot be compressed, and the decoder is woken from behind TLS.

**Tests.** `GreedyCallersTest`, `ConnectionLimitTest` and `ExposedDoorsTest`.

**Cost.** Callers' buffers no longer come from a pool; the effect on speed was not measured. Of more than 2,048 connections that are all still without a token, the oldest are closed.
Objects are estimated, so the heap can hold a few times the figure that is counted, and TLS keeps some tens of kilobytes for each connection outside it.

**Rerun** on real nodes with TLS. 600 connections of compressed health calls left the node ready. The connection that never read was closed after 474,000 calls.
8,300 connections with watches left 2,150 files open, and a caller with a token was served. All 260 and 300 pipelined requests were answered. 90 s of pipelining on eight connections took resident memory from 234 to 312 MB, where it had reached 989.

**An independent attempt to break it.** Health requests in pieces of one byte took the live heap from 13 to 86 MB, against room for 16 MiB. Each piece is now charged, and the same attack reaches 20 MB.
Long headers, empty frames and unknown fields held no more than about their room. 2,000 idle TLS connections added about 30 MB of resident memory.

## Strangers on many addresses
**How it showed.** A review found that every caller is a stranger until its first token. Against strangers with one connection on each of thousands of addresses, a caller's machine with two handshakes held the most, and lost one.

**Fix.** A port remembers the last 8,192 addresses that have shown a token, or a peer's certificate. Their connections do not give way to other strangers' while they hold no more than half of the strangers' room.
`ConnectionLimitTest.strangersOnManyAddressesDoNotEvictAKnownCallersHandshakes` failed before. The cost is that memory, and that a former caller's address keeps its favour until it is forgotten.

**What no design can cure.** Until a connection from a new address has shown its token, a stranger's can send exactly the same bytes. A node has room for only so many, so under a large enough flood it must close or refuse some that it cannot tell from the caller's.
`ConnectionLimitTest.strangersDoNotEvictTheFirstHandshakeFromANewAddress` shows it, and is expected to fail. One connection that gets through makes the address known.

**An independent attempt to break it** (strangers on many addresses). On a real node with TLS, 2,040 strangers on as many addresses each held a connection with up to 12,000 bytes of a handshake, and every caller from a new address was served. A flood that keeps coming was not tried.
By reasoning only, the argument is too wide. It holds where a node must keep state for a caller before the token can come, as with a stock TLS client. But plain HTTP can have its token in its first segment, and the library could put a proof of it in its TLS hello, bound to the time and used once.
A node that judged a connection by its first bytes would then need no room for strangers in order to admit such a caller. That is not built.

**An independent reading** agrees. The argument holds for a stock TLS client, for which more room or a time of grace only raises the size of the flood. It fails for the library and for plain HTTP, so the case is open.
The test shows one order of arrival. A node that refused newcomers instead would pass it, and fail a caller who came after the flood.
