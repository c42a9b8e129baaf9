# Cutting the packets of a large site's leader

Status: current.

**Decision.** While a large site's leader has under half a processor idle, only its relays and fronts exchange packets with it. The other nodes' calls and the duplicate index's hops are *piggybacked* on the relays' messages (`Outboxes`).
Its links to other sites gather more (`Thrift`), and entries are smaller (`RequestCodec`).
