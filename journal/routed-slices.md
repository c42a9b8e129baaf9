# Routed slices

Status: superseded by [sliced-ids](sliced-ids.md).

**Not shipped.** The code and these commands are at `340361c`; [a day of IDs](a-day-of-ids.md) has the design that won. It divides the filters' memory by
the number of slices. It makes callers wait longer, sends the leader more packets, and depends on
the followers that own the slices.

**The problem.** The leader looks up every request ID, and any node may lead. So every node keeps
the filters of all IDs, and a busy site needs 16 GiB nodes.

**The design.** With `-Descrow.slices=S`, node n keeps only the filter words of key range n modulo S
(`Slice`). The leader sends each key to an owner of its range and combines the findings
(`IdRouter`). After 20 ms it asks the next owner, and at last reads its own disk. One slice is the
shipped design, and is the baseline below. Each row is one run.

## Five real nodes

They shared four cores of a busy machine with their callers, so the timings are rough. Files stayed
in the page cache. 10,000 IDs a second, 770,000 kept, over 30 s (the last row: 10 s). Every run
passed its audit.

    ESCROW_NODE_OPTS='-Xmx1g -Xms1g -Descrow.slices=5 -Descrow.filterBytes=120000' \
      java --enable-native-access=ALL-UNNAMED -Xmx1g -cp 'cli/target/lib/*' testing/tools/Soak.java \
      DIR iad 5 30 rate=10000 wait=70 measure=30 kill=follower wait=2 measure=10 restart wait=5

| Slices | Filters a node, kB | Reads/s: leader; site | Lookup, ms an entry | Leader's TCP segments/s | Cores: leader; follower |
|---|--:|--:|--:|--:|--:|
| 1 | 600 | 2,450; 2,450 | 0.6 | 7,010 | 0.40; 0.10 |
| 1 | 115 | 53,700; 53,700 | 2.4 | 6,420 | 0.89; 0.09 |
| 5 | 121 | 480; 2,430 | 1.5 | 7,970 | 0.41; 0.14 |
| 5, one node down | 119 | 25,900; 27,400 | 3.5 | 6,580 | 0.60; 0.12 |

## Twenty simulated nodes

100,000 IDs a second, 1.1 million kept. A round trip takes 1 ms and a packet 65 µs. A task of reads
takes 0.1 to 1.1 ms, and disks have no limit. Other work is free, so the probing that slices take
off the leader does not show. Callers' messages and TCP's acknowledgements are not counted.

    java -cp 'cli/target/lib/*' testing/tools/RoutedSlices.java 20 SLICES FILTER_BYTES 100000

| Slices | Filters a node, kB | Reads/s: leader; site | p50; p99.9, ms | Leader's messages/s | One node down: leader's reads/s; p99.9 |
|---|--:|--:|--:|--:|--:|
| 1 | 996 | 8,800; 8,800 | 10.9; 15.2 | 795 | 8,670; 15.7 |
| 1 | 49 | 776,000; 776,000 | 14.8; 20.3 | 611 | 791,000; 20.1 |
| 4 | 250 | 2,230; 8,670 | 16.2; 22.2 | 1,720 | 2,280; 22.4 (not a node that was asked) |
| 10 | 101 | 860; 8,680 | 17.6; 23.7 | 3,550 | 780; 48.0 |
| 20 | 51 | 420; 8,720 | 19.9; 26.4 | 5,770 | 46,200; 49.5 |

## A full day, computed by `Sizing`

At 107,000 IDs a second, the site's reads a second are 36,000 on 16 GiB nodes with one slice. On
4 GiB nodes they are 889,000 with one slice, 183,000 with 4, 8,100 with 10, and 1,300 with 20.

## What we learnt

- **A key outside a node's slice costs a read of every run:** 9 to 12 here, and up to 44 on a full
  day. The design had assumed one, from a bit-sliced filter that this store does not have. So the
  leader's own disk is no fallback at peak: one lost slice of 20 would need 235,000 reads a second.
- **An entry with a retry needs two round trips,** since a charge that is found leads to further keys.
- **Lookups do not overlap,** since the leader has one draft at a time. So entries become fewer, and
  callers wait for longer than the lookup takes.

**Not built:** giving a lost slice to another node, changes of members, overlapping lookups, sending
the further keys with the first, and whole filters for the newest runs. Without the last, findings
from a follower that lags by more than a table make every replica read on its loop. None of these
runs had such a read. The alarm about memory and `escrow size` know nothing of slices.
