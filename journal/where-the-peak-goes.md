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

## What was changed

| Change | By itself |
|---|---|
| [Followers take turns](followers-take-turns.md) | 220 µs for each entry of a site |
| An ample balance's lots are dealt site by site, and not in order of worth (`Shares`). The result is the same to the last bit | Not timed yet |
| gRPC's flush after each read no longer reaches TLS if nothing was written (`EmptyFlushes`) | Not timed yet |

## What failed

- **Numbers without branches.** Writing and reading varints took 4% of the loops' samples. A version that spreads the bits with masks took 8 ns against 11 and 15 for lengths at random, and no less for a realistic mix. Under the quick compiler it wrote them more slowly. Those samples are waits for memory.
