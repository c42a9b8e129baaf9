# Nodes on restricted machines

## A blocked log

With full pipes as their standard error, three nodes gave no yes for 70 s after their leader stopped. slf4j-simple writes on the caller's thread, which was the loop.

We chose Logback's `AsyncAppender` with `neverBlock`, and configure it in code to spare each start an XML parser. Log4j 2 would also do, and was not tried. gRPC's `java.util.logging` goes through the same queue. A halt waits at most 1 s for the queue.
**Measured:** the next yes came 0.03 s after the leader's SIGTERM.

**What failed.** For the JVM's own warnings we first chose `-Xlog:async`. With a full pipe and `-Xlog:safepoint`, the node served, but had not exited 60 s after SIGTERM. Nodes now run with `-Xlog:disable`.

A node that ran out of memory also [waited for a full pipe](bug-out-of-memory-hangs.md).

## Name servers

Each dial opened a socket and then looked its peer up on a virtual thread, up to ten times a second. A name server that hung would thus have piled up sockets, and held the virtual threads' carriers (argued). `AddressBook` now makes one lookup for a name at a time, on platform threads, and dials use the last answer.

A peer at a new address raised the alarm about UDP, because datagrams went to the cached address.

| Option | Verdict (argued) |
|---|---|
| Look every name up every 2 s with no cache | 720 nodes would make 260,000 queries a second |
| Look a name up when a connection is made or lost | **Chosen,** but a name server's own cache can lag |
| Take the source of the peer's TCP connection | That socket is not bound, so its address need not be the one that the peer listens on |
| Take the source of the peer's sealed datagrams, as WireGuard does | **Chosen,** only for a named peer whose datagrams once came from its name's address. A peer behind a NAT is treated as before |

`HostNamesIT` moves a node while its peer's hosts file stays stale. It got the alarm on the earlier build, and gets none now.

## Descriptors

The ports admitted 20,480 connections whatever the process's limit. `DescriptorBudget` now scales them to half of what the peers leave. Half is a choice, not a measured need; a fixed reserve would have to follow the number of the store's files.
A pool used to close its greediest holder's oldest connection, which would be the busy one among thousands of idle ones. It now closes the one that has been still for longest.
**Measured** with 4,096 descriptors and 4,100 idle callers: 838,200 yeses in 55 s and no other answer, where the node had halted within 20 s.

## A failed sync

**Reproduced** with ext4 on a loop device whose backing store was full. The first `fdatasync` of 16 MiB failed. A second, on a new descriptor, succeeded, and all 16 MiB could be read back.

| Option | Verdict (argued) |
|---|---|
| Write the log again at each start | It needs room, and a node with a full disk must still start |
| Evict the file, or leave a mark, when a sync fails | A kill between the failure and that step defeats it |
| Read with `O_DIRECT` | Every reader would need aligned buffers |
| `posix_fadvise(DONTNEED)` on every file at each start | **Chosen.** It keeps no state, and covers checkpoints too |

After the eviction, reading the same file gave an I/O error, which replay treats as damage. The price is that a restart reads from the disk; we did not measure that on a large store. `PageCacheTest` checks only the eviction.

## Native libraries and processors

The build unpacks epoll and BoringSSL beside the jars. Pointing Netty at the data folder instead would fail where that is `noexec`.
The launcher asks the JVM for its count of processors, which took 76 ms, so that it need not read two versions of cgroups itself. Its test uses a stand-in for the JVM; no real quota was tried.

**The cost of all this,** on four shared cores with the start-up cache: five restarts answered `/livez` after a median of 1.79 s, against 1.73 s before. The ranges overlap.
