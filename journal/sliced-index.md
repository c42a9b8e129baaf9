# Spreading the duplicate index over a site's slices

Status: current.

**Decision.** In a site of nine nodes or more, each slot's duplicate index is divided as [the request IDs are](sliced-ids.md). Three owners of each slice hold that slice's hash ranges (`IndexLayout`, `ReplicaChoice`).
The reader's leader splits each batch (`BatchSplitter`). A node still has one storage for each slot, and that storage records which ranges its cursors speak of.

## The problem
Each of an index's three replicas looked up and stored every own ID, at 8.6 µs of a small core. So a site carried at most about 80,000 own IDs a second at any size, and every node needed 16 GiB and 368 GB for a day of the busiest slot.

## What it gains
Capacity is simulated on one-core machines with a plain network, in thousands a second, as the median and range of three seeds. The first two rows differ only in this change.

    ./escrow capacity workloads/one-site.json --ids uuid --weight 5

| Nodes | 3 | 9 | 20 | 60 |
|---|--:|--:|--:|--:|
| Before | 44 (44–50) | 50 (0–62) | 81 (62–88) | 62 (56–88) |
| Sliced | 44 (44–50) | 93 | 140 (140–147) | 168 (154–183) |
| With the later changes below, and [paced backlogs](screening-backlogs.md) | 44 (43–50) | 93 (84–97) | 140 | 168 (161–183) |

Sixty nodes carry 3.8 times what three do, and the target was 4. The slowest of the 18 replicas fills first. By `escrow size`, the busiest site now needs 4 GiB and 62 GB for its indexes from 18 nodes on.

## Who splits a batch
These are argued, but for the figures of the chosen one.

| Option | Verdict |
|---|---|
| Nobody: each replica gets every batch, and keeps its share | Simplest, but the leader would send 18 copies, or 50 MB a second at the peak |
| The payer's leader | The reader's leader opens nothing, and a rebuild sends only a sixth over the WAN. But each slice needs its own [window of accounts](packing-charge-streams.md) and its own header, so either the WAN's bytes or the sender's memory grow. Every payer would also have to know every reader's layout |
| **The reader's leader** | Nothing changes between sites. Decoding and splitting measured 87 ns a record on a fast core, and a part took 25 bytes a record where the WAN took 18 |

A part cannot be checked against a cursor that lies inside it, since [the checksum](stream-checksums.md) covers the whole stream. So the leader checks each batch before it splits it (`StreamCursors.admit`), and sends all ranges to a node that has not yet stated its cursors.

## One storage, whose ranges change
| Option | Verdict (argued) |
|---|---|
| Six storages for each slot, of which a small site's node holds all | A site of three would make six times the commits and syncs |
| A storage for each slice that a node has ever held | Feeds, letters and recovery would all need a new kind of address |
| **One storage that records its ranges** | Narrowing keeps the cursors, so a replica of a growing site fetches nothing. Any new range sets them back, and old records stay until they expire |

Four rules keep that safe and live.
- A replica takes only a part that has all of its ranges, and reports only those.
- A source of a recovery states its cursors only if it holds all of the asker's ranges.
- A node keeps any range that no other replica can report, and a new leader changes no node's ranges before it has heard them.
- A site of 9 or 18 has no spare node. If a slice loses all three replicas, it borrows another slice's. That node remembers its old cursors, and resumes from them when it is given back.

The ledger had 30 ranges, and now has six, since no site has more slices.

## Recounts
A [recounted sum](recounting-a-lost-site.md) counted only if it began beyond the book's position. Different slices' sums interleave, so the first would have hidden the other five.
Positions for each range in each book would have had to survive an interrupted recount and a change of steward. Instead the ledger gathers the sums by range, and hands whole generations to the books once every range has finished (`GatheredSums`). The books' rule is unchanged.

## The leader's packets
We had expected the barrier's tail to be the risk. The first limit was the leader's packets. Each row is one run of two seconds of `peak` with 20 nodes a site, where a packet costs 100 µs. The last row's build also has other changes, among them the event feed's longer calls.

    ./escrow simulate workloads/peak.json --excerpt 2 --accounts 500 --scale 0.2 --weight 5 --clients 10 --full-store --machine one-core --nodes 20

| At ord | Leader's packets a second; busy | Busiest follower | p50, ms | WAN waits: p50; longest, ms | Late |
|---|--:|--:|--:|--:|--:|
| Not sliced | 6,320; 73% | 100% | 30 | 377; 833 | 6 |
| Sliced, with a packet for each part and report | 9,122; 100% | 59% | 44 | 422; 514 | 13 |
| And at most one packet to or from a replica in 10 ms (`Outbox`) | 7,423; 92% | 65% | 34 | 390; 484 | 0 |
| And 40 ms for all but each slice's first replica, fewer polls, and reports gathered for 2 ms (made together) | 6,498; 88% | 63% | 31 | 383; 482 | 0 |

The leader of 20 stays busier than it was. It is now usually a replica itself, where the roles used to spare it. A spacing delays only a hop that follows another closely, so a quiet site does not notice it.
Polling 18 replicas at once held up entries enough to fail `PacingTest`, even with no ID in flight. Backups, and all replicas of an idle slot, are therefore polled once a second, in turns (`PollSchedule`).

## What went wrong
**The first version's filters were useless.** A run's filter and pages assume keys that are spread over the whole key space, and a slice's IDs crowded into a sixth of the slots. Every test passed, since answers stay right, and the simulator charges a fixed price for a lookup.
It was found by reading `Shape`. Records are now stored under their ID with two halves swapped (`RecordCursor.keyOf`), and a test counts a slice's false matches. A scan can then no longer seek to a range, so each run notes which ranges it has.

## Checks
`IndexGameTest` plays 1,500 more games in which replicas widen, narrow, move and return, and get parts that were meant for others. `OracleTest` plays 1,000 in which sites have one, two and three slices.
Of four bugs planted in the rules above, the games caught each within 14 seeds. `SlicedIndexTest` runs whole sites: the largest minority with a whole slice, a shrinking steward, a restored payer and a far refusal.

## What remains
- **Losing many nodes takes a whole slice more often than it took a whole index.** Nine random nodes of 20 include all three replicas of some slice about two times in five, against 7% before (computed). No answer changes, but that slot's refusals wait until a replica returns or is rebuilt.
  Likewise two random dead nodes of 20 hold up the recovery after a fence 9% of the time for each slot, against 2%. A site of 60 has the nodes for five replicas a slice, but its leader lacks the packets.
- **A rebuild still fetches whole streams over the WAN,** and six times as many nodes can need one. For the busiest slot's day that is 5 billion records, or half an hour at the very best. Copying a sibling's files would take minutes, and is the next thing to build.
- Replicas are chosen by hash and not by speed, and a leader is not excused.
