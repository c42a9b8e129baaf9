# Shortening the stewards' loops

Status: current.

**Decision.** The duplicate index stays on the loop, but costs less for each record. A store's recent runs share one Bloom filter. The ledger overlaps more of its cache misses.
**That relieves the busiest loops by about a tenth, and the targets are still missed by far.** [The published peak](benchmarks-before-1-1.md#the-peak) has the result, together with other changes.

## The problem

[Most slow calls at the peak](the-tail-at-the-peak.md) queue at the leaders of `iad` and `fra`, which are both the busiest sites and stewards. In a new trace of all 12 sites, `iad`'s loop ran for 66% of the time and waited for a core for 29%, while a quarter of the machine was idle.
A loop with so little slack takes long to drain what a pause of 9 ms has piled up. So each percent taken off that loop shortens the tail by more than a percent.

## How it was measured

A throwaway patch like [the earlier one](the-tail-at-the-peak.patch) logged each entry's stages and one local wait in 32. Linux gave each thread's time on a core and in a run queue, and async-profiler the stacks. None of these runs went on to its audit.

- **Twelve sites** of 3 nodes ran on a 32-core virtual machine with 410,000 accounts.
- **Three sites** of one node ran on four busy cores, at 62,000 to 88,000 calls a second.

## The result

These runs had twelve sites at 85% of the peak's rate. The waits, in ms, are of the 12 s that began 8 s after the jump to that rate. The two builds took turns.

| | Before | After | After |
|---|--:|--:|--:|
| Local p50 | 11.3 | 8.8 | 9.9 |
| Local p99 | 41 | 27 | 27 |
| Local p99.9 | 58 | 52 | 62 |
| `iad`'s leader's loop, % running and waiting | 75 + 15 | 72 + 13 | 67 + 15 |
| Its entries a second | 121 | 153 | 145 |
| `fra`'s loop | 79 + 14 | 62 + 12 | 65 + 15 |
| Its entries a second | 116 | 164 | 148 |
| Cores that all nodes used | 18.9 | 17.9 | 18.1 |
| Violations, cold start included, which we take to be late answers | 3,651 | 7,468 | 46,408 |
| The host's delay, CPU s | 1.5 | 3.1 | 4.1 |

**p99.9 shows no gain.** A loop that has more time makes more entries, so its share of a core understates the saving.
**The other three runs failed,** while the host kept the cores waiting for 286 to 1,098 s. Two of the old build collapsed, and one of the new build passed its time limit.
Six earlier runs at the full rate, with only the shared filter and a warm-up of 18 s, all had waits of seconds. Their hosts' delays were 80 to 278 s.

## What each change gains

The shares are of a leader's loop with three sites, from one profile before and one after. Only the first change was timed alone, by switching it every 3 s within one run.

| Change | By itself |
|---|---|
| Up to 64 consecutive runs share a `GroupFilter` | The two leaders' loops fell from 21 and 26% of a core to 19 and 23%. Adding the keys, in the background, was left on |
| The index checks a roomy disk less often | From 2% to under 0.8% |
| A `RecordTable` builds its hash index when it is searched, so a site that only stores never does | From 2% to under 0.8%, at such a site |
| `BatchCodec` loads a batch's accounts from its window before it uses them | Sending streams fell from 9 and 6% to 5 and 3%. Decoding fell from 2% to 1% |
| A redemption that is younger than every refusal skips the search of `RecentRefusals` | From 2% to 1% or less |
| `Matcher` builds a map of a batch only if an ID repeats or is found | From 1% to under 0.8% |
| A `Table` looks ahead by an account's whole hash, and loads all of a wide row | No gain shown. These runs had too few accounts for prefixes to collide often |
| The kinds of request IDs are looked up side by side | Not measured. An entry waits for one round of reads in place of one for each kind |
| A spool's spill is buffered in pieces under 512 KiB | Not measured. Before it, humongous allocations caused two of seven pauses in one log. Filters' working arrays still are humongous |

**The shared filter gains most in a young store.** It covers a store's latest 12 million keys at most, which is nearly all of this benchmark's. With a day of IDs, we estimate that it covers a third of the runs.
A store's shared filters take up to 19 MiB, and under 5% of the filters' budget, on top of that budget.

## Considered, and not built

- **A thread for the index.** It would need its own copies of the open asks, the watermarks and the site's streams, and a share of the store's budgets. The cheaper records help every replica, and one-core machines too. The index and its streams still take about 15% of `iad`'s loop.
- **No replica on the leader.** A site of three would keep two copies, and each former leader would have to fetch its whole term's records again.
- **A leader that stores but does not compare.** That now saves 5%. A follower applies an ask one entry later than its leader, so every ask under an own ID would wait longer.
- **Other placements of rights.** [Purchases, refusals and first redemptions](waits-on-the-wan.md) alone make 0.073% of the calls wait for another site, and the changes that were tried cost `churn` more than they gave.

## Tried, and not kept

Each was switched on in turns within a run of twelve sites. The runs of the first three trials were already behind, so they rule out only a large gain.

- **Short time slices** for loops, listeners and syncs halved the syncs' wait for a core, and left the loops' as it was.
- **A lower priority, or the idle class,** for compilers and merges gained nothing.
- **Filter tests off the loop,** and **two entries in flight,** gained nothing.
- **A core of its own** for each of the two busiest loops lowered `fra`'s p99 from 21 to 53 ms to about 20. It raised `iad`'s from 36 to 44 ms to 72 to 100, in all three runs. `iad` had the last core and still waited for it, so we guess that the core also served interrupts.

## What the whole peak then showed

These short runs missed two things that [the published runs](benchmarks-before-1-1.md#the-peak) met. Neither is traced.

- **One run slowed down from 105 s on,** with local waits of up to 725 ms. The previous release's two worse runs did so too. Merges, and the first reviews of placement at 120 s, fall in that time.
- **One run collapsed on a busy host.** In its last seconds, 150 s after the load, 10.7 million calls were still open and none was being answered. We do not know whether the driver had given those up or the nodes had stalled.

## What stands between this and the floor

The profile of `iad`'s leader is now flat: apart from the wait for sockets, no method has 3%.

| Work | % of its loop |
|---|--:|
| Deciding redemptions, and answering them | 23 |
| The steward's reports and placement | 14 |
| Sockets, TLS and datagrams | 23 |
| Sending charge streams, and comparing them | 10 |
| Taking calls in, looking their IDs up, and encoding entries | 12 |
| Ticks, storing the index's records, the log and the rest | 18 |

That loop spends about 10 µs on a call, where a whole site alone in a flood spends less. We put the difference down to the steward's work, and to caches that 36 nodes keep taking from each other.
The next large step is to keep the busiest site from being a steward, or to give the steward's books and index a thread of their own.
