# Slicing the request IDs over a site's nodes

Status: current.

**Decision.** A site of nine nodes or more divides its redemptions' IDs into three or six slices. Each node keeps one slice's filters. A front asks the owners before it forwards a batch,
and the leader asks about whatever comes without findings. Every node still stores every ID, so ownership decides speed and never an answer.

## The problem
With [a day of IDs](a-day-of-ids.md) a lookup costs about 6 µs of a small machine, against 1.7 to apply the call, and the leader made all of them. Any node might lead, so every node kept every filter, in 16 GiB.
[A first attempt](routed-slices.md) divided the memory, but the leader did all the asking, lookups did not overlap, and one dead node left a slice without filters.

## The rules
1. **An ID without findings does not enter the log.** Replicas take an ID that the entry's findings do not list for a new one. So findings belong to the attempt, and one without any waits for an owner (`AwaitedFindings`, `DraftedAttempts`).
2. **Findings name the state in which they were true:** how many charges had been put, and a hash of all that had been put and forgotten. Every replica adds the charges put since, as it did before.
3. **The leader accepts only findings from one of its own last 256 states** (`Histories`). Any others are looked up again.

The third rule covers owners that lag, that have an empty or an old disk, that have diverged, and that are ahead of a deposed leader. Only for the diverged does safety need it.
An empty store's findings say "absent after 0 puts", which is true, and a replica would complete them from its whole disk. Expiry needs no rule, since every answer is held against the replica's own horizon.

## How it stays small
- **No new files.** Runs are sorted by fingerprint, and already had a filter for each million keys. A node keeps the partitions that overlap its slice, and elsewhere every key matches (`Filter`, `Slice`). The newest runs have one partition, so every node keeps those whole.
- **No table of owners.** They follow from the members' numbers (`Ownership`). Going by the place in the list would have moved every later node to another slice whenever one left.
- **No protocol for taking over.** If all of a slice's owners are gone, the leader insists on a node from the slice with the most left. After 300 ms that node swaps its filters for the orphan's, and 10 s after the last such question it swaps them back (`SliceOwner`).
- **One round trip.** The keys derived from an own ID now keep its first 16 bits, so the owner that finds a charge also looks up what follows from it.
- **Fronts only try.** A front that gets no findings from three owners forwards without them. So only the leader has to persist, and a front with broken links loses only time.
- **Purchases are not sliced.** They are few, and the ledger reads notes under their IDs that no entry lists.

In a site of under nine nodes the same code runs with one slice. A follower then asks only itself, and the leader looks up its own callers' IDs as it drafts an entry, as before.

## What it gains
**Capacity,** simulated on one-core machines with a plain network, a full day's lookups and minted IDs. The cells are thousands a second, as the median of three seeds.

    ./escrow capacity workloads/one-site.json --ids minted --nodes 3,9,20,60 --weight 10

| Nodes | 3 | 9 | 20 | 60 |
|---|--:|--:|--:|--:|
| Before | 68 | 93 | 119 | 84 |
| Slices alone | 68 | 126 | 147 | 147 |

A weight of 10 understates large sites, whose entries then grow too long. With [roles by speed](roles-by-speed.md) and every call simulated, 20 and 60 nodes each carried 200,000 with a p99.9 of about 70 ms; that entry has the final curve.
At that rate lookups took none of the leader's core, and at most 13% of a follower's with 20 nodes and 3% with 60. The slowest follower spent 63 to 69% on applying entries and writing their IDs, which slices cannot divide.

**Memory.** One real store took 180 million IDs with 27 MiB for filters, which is a day of 80,000 a second on 4 GiB, scaled down 49 times. Its files were cached.

| Filters kept | Reads for each new ID | `Sizing` at this scale | Processor time, µs | `Sizing` for the full day |
|---|--:|--:|--:|--:|
| All | 6.23 | 6.31 | 57 | 6.31 |
| A third | 3.52 | 3.61 | 34 | 1.47 |
| A sixth | 0.77 | 0.81 | 12 | 0.16 |
| Another sixth than the ID's | 19.0 | | 160 | |

The scaled store does worse than a full one, since more of its runs have too few partitions to divide. No full day has been run.

## Choices that were measured
These are simulated at 80,000 a second where a packet costs 100 µs, with every call simulated. Each cell gives the range of three seeds, and each row differs from the first in one thing.

| | p50 at 20; 60 nodes, ms | Busiest front at 20; 60, % | Leader at 20; 60, % |
|---|--:|--:|--:|
| Fronts ask owners in turn, with 12 slices at 60 nodes | 31–32; 34–35 | 90–97; 72–74 | 56–60; 63–64 |
| They ask the owner that has lately been quickest (**chosen**) | 29–31; 34–35 | 84–91; 70–71 | 56–60; 63–64 |
| Six slices at 60 nodes (**chosen**) | The same; 32–34 | The same; 59–60 | The same; 63–65 |
| [Only the leader asks](sliced-ids-leader-asks.patch) | 36–37; 45 | 63–68; 40–41 | 65–68; 74–75 |

Asking costs a front about 30 points of its core on such a network. It is still better there than at the leader, since a site can have more fronts, and callers wait 5 to 11 ms less. A site whose fronts fill first should try the last row.

**The price.** A call in a sliced site takes one more round trip. On nine real processes that shared four cores, the median was 8.5 ms, against 7.4 on eight without slices (one run each).
A call that is made at the leader waits for an owner too, and the leader then sends up to 12 packets for each entry. So two cases of `PacingTest`, whose packets cost 400 µs, now time calls without IDs.
With redemptions they missed by a little: a follower sent 116 batches where 111 are allowed, and its calls waited 4.7 ms longer than the leader's where 4.5 are. New cases hold a follower's redemption to 5.5 ms more than the leader's, and to 9 ms more than a read.

## The checks
`WholeIndex` keeps each simulated site's IDs in a plain map. In every seed and story it checks each finding as an owner makes it, as an entry carries it, and as the ledger gets it. Beyond 65,536 IDs of a kind it checks a sample.
`SlicedLookupsGameTest` repeats IDs at every age while they expire and are voided, and while nodes are killed, paused, emptied, rolled back, slowed and starved of the log. The six bugs of `LookupBugs` each failed that check within three seeds.

`workloads/slice-owners.json` does the same under load. No run of it had a wrong answer, and every run had late ones.

| Run | Result |
|---|---|
| Simulated: 20 one-core nodes, 80,000 a second, minted IDs, weight 10 | 85 late of 944,000. It kept its rate through the loss of nine nodes |
| The same with half of the IDs the callers' own | It served little for about 8 s once the nine had returned, and 188,646 answers were late. Without slices it collapses sooner. [The cause](screening-backlogs.md#the-stall-when-nine-nodes-returned) was the rebuilding of the duplicate index |
| Real: 9 processes on four cores, 5,000 a second, before the first two fixes below | 137 late under load. The closing audit added 22,594, and is late without slices too |
| Real: 20 processes on four cores, 2,000 a second | 17 late until the last fault. A tenth node had not yet rejoined when nine were killed, so the site had no majority for 46 s, and 1,996 requests stayed unsettled. That part shows nothing about slices |

The simulator does not charge for loading filters, and the real runs had small stores. So the few seconds that a stand-in should need for a day's 1.3 GB are computed, not measured.

## What went wrong
The simulator charges 32 reads for each key that a node searches outside its slice. That exposed the first two faults, which no check of answers could see.

- **Quick retries read every run on every replica's loop.** A retry that is looked up before its original is charged has no findings for the ID's second record. That was one cheap probe while every node had every filter, and now it collapsed a site from 80,000 a second to under 8,000.
  An ID's records are stored together, so the ledger now asks for the further ones only since the first one's second (`getSince`).
- **A leader silenced its own majority.** It gave a stand-in 1,024 keys without filters, took the silence that followed for a death, and gave them to the next node. A node without the filters now answers only about 500 keys a second.
- **Sound findings were refused.** An owner's two lookups date from the first and have the history of the second, and the leader wanted both from one state. It failed only when an entry was applied between them.
- **A call that awaited findings still made an entry,** an empty one, which doubled a quiet site's entries.
- **Index reports held up their entry** while their IDs were read. `BacklogLookupsTest` had passed only because none of its keys met a false match, and the new keys did. Reports are now looked up ahead (`ReportLookups`).

Argued and dropped: letting a node look up a few keys itself while its store is small. It would have kept the timing of most tests, by leaving them without slices.

## What remains
- A lookup of an own ID within milliseconds of its charge, or an ID with four records, still reads outside the slice on the loop. Any new key that the ledger reads must be listed in `EntryIds`.
- A site that shrinks below 18 or 9 nodes reloads every node's filters at once.
- No front compares one owner's findings with another's. A wrong bit is left to [the checks in memory](bug-wrong-stored-ids.md).

[The duplicate index](sliced-index.md) has since been spread over the same slices.
