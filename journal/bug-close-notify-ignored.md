# A caller that had closed its TLS session was taken to be waiting

**Partly superseded** by [asking only the caller](only-the-caller-revives.md): a door no longer vouches for its caller.

**How it showed.** An independent tester had a Python asyncio caller time out at a paused node, over HTTPS. It closed, was told `insufficient` by another node, and topped up. The first attempt was charged when the node woke, 5 times of 5.

**Cause.** Such a caller sends TLS's `close_notify`, and keeps its socket open for the reply. The HTTP door took only the end of the TCP stream for a hang-up.

**Fix.** `HttpConnection` treats the two alike. At the gRPC door, a caller that has sent it cannot answer [the ping](bug-lost-hang-up.md).

**Test.** `VanishedCallersTest.aCloseNotifyOnAnOpenSocketIsAHangUp` failed before. On real processes, the tester's case now charges nothing.

**Cost.** The node now closes such a connection once it has sent the answers that it owes.

**An independent attempt to break it** reran the case on real processes, and had aiohttp, httpx, requests, curl and Node time out over TLS at a paused node. None was charged.
