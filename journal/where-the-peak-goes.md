# Where the peak's processor time goes

Status: a record.

[Flat batches, the plain lane and sealed blocks](the-peak-on-the-new-path.md) halved a flooded leader's work, and left the whole peak's cost nearly as it was. This is the first profile of the whole peak.

**Method.** `peak.json` ran on 12 sites of three with TLS, on a 32-core Xeon virtual machine, at `b8699f99`. It cost 41 µs a call, with a median wait of 6.2 ms. All nodes of iad, jnb and sjc were sampled for 30 s, the kernel included.
The last column weights those three as 2, 6 and 4 sites, which matches the cluster's calls and its four stewards. The samples explain 36 of the 41 µs.

| % of a core, for three nodes | iad: 20% of the calls | jnb: 2% | sjc: 12%, a steward | The cluster, µs a call |
|---|--:|--:|--:|--:|
| **For each message, packet or entry** | | | | **18.3** |
| Listeners: TLS, HTTP/2, gRPC and sockets | 13.2 | 10.2 | 12.0 | 3.4 |
| TLS and TCP between nodes | 12.8 | 8.2 | 18.0 | 3.7 |
| Writing and syncing the log | 10.9 | 9.2 | 11.7 | 3.1 |
| Links between sites | 8.5 | 6.9 | 11.3 | 2.6 |
| Waiting for sockets, and Netty | 6.2 | 5.6 | 7.2 | 1.9 |
| Raft | 3.8 | 3.3 | 3.5 | 1.0 |
| Taking calls in, drafting entries and answering | 4.6 | 2.1 | 3.5 | 0.9 |
| The ledger's chores, and ticks | 3.9 | 3.1 | 5.9 | 1.2 |
| Looking IDs up | 3.5 | 0.9 | 2.5 | 0.6 |
| **For each call** | | | | **15.5** |
| Listeners: protobuf, checks, labels and hashes | 14.9 | 3.1 | 10.2 | 2.2 |
| Decoding and deciding, on three replicas | 23.0 | 3.3 | 17.9 | 3.4 |
| Taking in reports and other messages | 2.6 | 1.7 | 15.0 | 1.9 |
| The steward's reviews and placement | | | 14.4 | 1.4 |
| The duplicate index and its streams, on the loops | 5.8 | 1.5 | 17.1 | 2.2 |
| Background: files of IDs, the index and checkpoints | 21.8 | 2.0 | 30.5 | 4.4 |
| **Compilers, the collector and the rest** | 9.0 | 4.6 | 9.7 | **2.1** |
| **All** | 144 | 66 | 191 | 36 |

No row has an eighth, and no method of a loop but the JVM's stub for interface calls has over 2%. Code that runs once in a few milliseconds runs about ten times slower than in a tight loop: sealing one small TLS record took 16 µs.
In a smaller run, 9% of the loops' samples were still in the quick compiler's code after a minute.

## Trials at full size

One run of the whole peak changed its settings every 3 s, on the wall clock, so that all rows share a machine and a load. Each is the median of seven such spells, and the host took no time. The mean wait is from the number of open calls, and includes 0.3 ms for those that wait for other sites.

| Gap between entries | Loops, µs a call | Listeners | Syncs | All three | The driver | Wakings, thousands a second | Mean wait, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8 ms | 18.0 | 4.3 | 1.2 | 23.5 | 10.4 | 79 | 9.6 |
| 8 ms, with turns | 17.8 | 4.4 | 1.2 | 23.6 | 10.5 | 78 | 9.6 |
| 4 ms | 19.7 | 4.5 | 1.9 | 26.1 | 10.8 | 104 | 7.2 |
| **4 ms, with turns** | 19.0 | 4.5 | 1.8 | 25.3 | 10.6 | 101 | 7.3 |
| 3 ms, with turns | 19.7 | 4.6 | 2.1 | 26.5 | 10.7 | 111 | 6.6 |
| 4 ms, with turns, rests and no empty flushes | 18.6 | 4.2 | 1.8 | 24.6 | 10.5 | 94 | 7.5 |
| 4 ms, with turns, and clients' batches 2 ms apart in place of 1 | 18.9 | 3.7 | 1.8 | 24.5 | 9.8 | 94 | 8.1 |

These had [the first rule for turns](followers-take-turns.md#what-went-wrong-on-the-way), which seldom let them run.

**So entries are far cheaper than the profile's rows suggest.** Doubling their number costs 2.7 µs, and all of them together about 5. Much of what looks like a fixed cost is bytes, and the packets of links and of the index, which follow the calls.

## What was changed

| Change | By itself |
|---|---|
| **A small site's gap stops at 4 ms,** and goes on to 8 ms only as its idle share falls from a quarter of a processor to an eighth (`EntryGap`). It used to reach 8 ms at three eighths | Where the gap was 8 ms, the wait falls by a quarter for 2.7 µs, or 1.8 with turns. A further millisecond off the gap would cost over twice as much for its gain |
| [Followers take turns](followers-take-turns.md) | 0.9 µs at a gap of 4 ms under the first rule. The present rule was not run at full size |
| gRPC's flush after each read no longer reaches TLS if nothing was written (`EmptyFlushes`) | 0.24 µs |
| An ample balance's lots are dealt site by site, and not in order of worth (`Shares`). The result is the same to the last bit | Dealing fell from 1.1% of a core to 0.6% on each of a steward's nodes, which is 0.15 µs. That is from two profiles at different moments of the load |

**The gap spends more than the others gain.** We chose that, since the median and the cost were equally far from their targets, and the median falls six times as fast as the cost rises.

## What failed

- **A leader that rests between entries.** Nothing that arrives can take effect before the next entry, so its loop slept through calls and packets until then. That saved 7,000 wakings a second and 0.4 µs, and added 0.24 ms to the wait, which a wider gap would have traded for nearly as much. With two links for each leader it saved 2,300 wakings and no time.
  We had put a waking at 40 µs. It is under 10, and the rest is the cold code that follows it, which runs anyway. [The patch](resting-between-entries.patch) has it.
- **Fewer batches from clients** save the nodes 0.8 µs for 0.9 ms, which is again what the gap offers.
- **Numbers without branches.** Writing and reading varints took 4% of the loops' samples. [A version that spreads the bits with masks](numbers-without-branches.patch) took 8 ns against 11 and 15 for lengths at random, and gained nothing on a realistic mix. Under the quick compiler it wrote them more slowly.

## What is left

**The target of 25 µs is missed by far, and no schedule of packets or entries can meet it.** With no entries at all the cost would still be about 34. What remains is done for each call, three times:

| Idea | At most, µs *(argued)* | Its price |
|---|--:|---|
| Followers copy the leader's files of IDs in place of sorting and merging their own | 2 | Replicas must end their tables at the same charge, and a leader's damaged file would spread |
| Only the leader places rights, and logs its moves as orders | 0.9 | A new version. Its notes would be lost at each election, and each move would wait for an entry |
| A timed report of minted spending carries totals alone, and brings no review | 0.6 | A new version, and placement would learn more slowly |
| Only one of a steward's followers compares own IDs | 1 | Its loss would hold up refusals until the other had opened its blocks |
| The listener reads calls from their bytes, with no protobuf objects or strings | 0.5 | The rules for names and IDs would be stated twice |

The driver takes another 10.5 µs on the same machine, of which the Java library and its gRPC take 5. That is not counted as the nodes' cost, but it widens their gaps and slows their shared cores.
