# Measuring a site's capacity in the simulator

Status: current.

**Decision.** `./escrow capacity` finds the highest rate that a simulated site carries with a p99.9 of 150 ms and no follower over 98% busy, for several sizes of site. Its nodes pay for lookups as if they held a day of request IDs, and ten clients share the calls. `./escrow simulate` has the same options for a single run.

## The problem

A simulated run lasts seconds, so its stores are nearly empty, and a lookup cost nothing. On a real node with a day's 32 runs it costs 3.7 µs on a fast core, against 0.5 µs to apply the call. So the simulator hid a leader's largest cost. It also had one client in each site, which hid the fronts' packets, and only the costly network of the machines that it was [fitted to](charging-for-work.md).

## What is charged

| What | Cost on a machine of middle speed | Source |
|---|--:|---|
| Testing one ID against all runs | 6 µs | Small machines [took 4 to 8 µs](a-day-of-ids.md) |
| The same in a duplicate index | 6 µs | Assumed to be equal |
| Storing a record in a duplicate index | 2.6 µs | [1.6 µs on a fast core](duplicate-index-files.md), scaled as the lookup is |
| A packet or a wake-up, on a plain network | 10 µs | A guess at Linux's own stack |
| A byte; a sync, on that network | 1.5 ns; 80 µs | Guesses |

The store reports each search to a `WorkListener`, and the node whose store searched pays. The alternative was to add the cost to applying an entry on the leader. That needs no hook in the product, but it would have gone on charging the leader after the lookups had moved elsewhere.

A search holds its core until it is done, and the node's messages wait for that. A real scheduler would share the core, so short waits are overstated on a node that does long searches.

## Making runs affordable

One process applies every entry on every replica. Five seconds of 100,000 calls a second on 60 nodes took 72 s, of which about a third was the closing audit. Three things help.

- **An excerpt** runs two seconds of warm-up and a few more at the workload's final rates. It keeps a limited number of each group's accounts, uses tables of at most 65,536 IDs, and skips the audit. Every answer is still checked.
- **A weight** of W simulates one call in W, and charges it as W calls and W times its bytes. This is only a guide. Windows and batches count simulated calls, and a client with few of those sends fewer packets: at 20,000 a second and a weight of 10, a leader of three was 40% busy, against 49% with every call.
  Near a large site's capacity it is too pessimistic, because entries grow past their real limit: 20 nodes had a p50 of 172 ms at 220,000 a second and a weight of 20, and 76 ms once the limits were divided by 20 in a trial build.
- The searches for different sizes and seeds run side by side.

**All 436 nodes of `peak` do not fit in 11 GB with every call simulated.** With a weight of 5 and 3,401 accounts they fit in 8 GB, and a run takes about four minutes. Attempts at weights of 1 and 2, with 7,000 to 8,000 accounts and larger tables, filled heaps of 11 and 9 GB. Over half of that was arrays of bytes, which we did not trace further. Sharing equal pages between the replicas' disks was not tried, since their log files differ.

## What it showed at once

**The duplicate index limits a site that takes own IDs.** Each of its three replicas looks up and stores every ID, at 8.6 µs. At 50,000 a second that was 39 to 53% of those nodes' cores, whatever the size of the site. `--ids minted` leaves it out.

**With minted IDs, sixty nodes carried less than twenty.** These are medians of three seeds on a plain network, with a weight of 10. The leader was 88 to 100% busy in every one.

| Nodes | 3 | 9 | 20 | 60 |
|---|--:|--:|--:|--:|
| Calls a second | 68,000 | 93,000 | 119,000 | 84,000 |
| The three seeds' range, in thousands | 68–81 | 81–115 | 75–119 | 84–115 |

The range is the luck of which machine leads, since machines differ twofold in speed.
