# CPU per redemption

**Problem.** One site of 3 nodes, with its load on the same 8 cores, should do twice what batched
PostgreSQL does at half the CPU. It does 1.7 times as much on skewed accounts, at a third of the CPU, and 1.3 times on one account, at a little over half.
This is where the time went. [Keeping the nodes at work](busy-site.md) gained more than any step here.

**Every figure here is a single run on a 32-core machine that other work kept at a load of 25 to
85.** The same build gave 705,000 a second in a lull and 373,000 while sharing its cores with two other
clusters. So steps were compared by running both builds at once on the same cores. Syncs, TLS and
tokens were on. CPU is seconds per million redemptions, over all three nodes.

`escrow bench` is open loop, and past capacity its retries measure the driver. So `tools/Flood.java`
keeps 16,000 or 24,000 calls open, as the peers' driver does, checks each answer, and audits the
balances. `tools/one-site` runs it. Profiles are async-profiler's, on 2 million Zipf accounts.

## Steps

| Step | What the profile showed | Before | After |
|---|---|---|---|
| The door's map of open calls | 75% of the leader in Netty's `LongObjectHashMap.removeAt`: serial keys make one long run, which each removal scans | no answers at all at 150,000/s offered | 234,000/s, 8.2 |
| Hints for rows and IDs, alone | 52% of a follower in three cache misses | 131,000/s, 11.3 | 122,000/s, 13.8: **no gain** |
| And one record of an own ID at its steward | two lookups and two puts for each ID | 131,000/s, 11.3 | 162,000/s, 9.1 |
| Both, with books hinted when they are needed, and cheap setting aside for images | 10% of a follower in `Table.find`'s hash maps, 12% in saving | 221,000/s, 9.3 | 307,000/s, 6.6 |
| Followers report before they apply; a rest between checkpoints | the leader's loop idle half the time | 307,000/s, 6.6 | 373,000/s, 6.1 |
| Huge pages | | 252,000/s, 7.4 | 313,000/s, 6.1 |

Rows are comparable within themselves only; the fourth and fifth ran with huge pages. Two smaller
changes came from profiles and were not timed: clearing a once large set in each entry (1 to 2% at
33,000 a second), and looking into young attempts in each tick (2 to 3% of a busy leader).

- Hints alone were a wrong guess. We think that book rows, hinted with their requests, had left the
  cache again by the end of an entry of 8,192; they are now hinted with the messages that need them.
  We did not time the final hints by themselves.
- The rest between checkpoints lengthens the log that a restart replays, by up to 30 s of traffic,
  and only where checkpoints take over a fifth of the time.
- The single record changed timings, and seed 265 then found an older bug: a steward that discounted
  a late purchase could call a retry of a charged ID `insufficient`. The discount has since been [redone](racers.md#a-request-that-chases-purchases).

## Inside the ledger
Every replica applies every redemption, so this cost counts three times. It was timed alone, on the real store: entries of 4,000, 2 million accounts, up to 46 million IDs, on busy cores.

| ns to decode and apply one | Skewed | One account |
|---|--:|--:|
| Before (three runs) | 810 to 1,210 | 620 to 950 |
| A steward's own site names no ID to itself; IDs are fetched in short loops; a column is added to in one step | 470 to 620 | 350 to 385 |
| **And a table remembers its last row** (two runs) | 490 to 640 | 320 to 380 |

The message to itself cost a quarter of the time, for a second row and a check that only an open claim needs. The hints for IDs had been issued one by one, with so much code between them that few misses overlapped.
Huge pages gave at most a tenth here. What is left is mostly four cache lines: two filters, the table of new IDs, and the row.

## Where the time is now

At about a million a second, in ns per redemption: the leader's loop 900, a little over half of it the ledger; its door 850; a follower's loop 700; each node's ID files 130 and its syncs 50.
The callers take another 900, so all 8 cores would be full at about 1,400,000 a second. The profile is flat. At 33,000 a second the cost is per entry instead, in wake-ups, syncs and sends.

These came from profiles and were too small to time apart: tickets in arrays, metrics counted by the run, one reading of the clock for a batch, no sweep of attempts until one may be due,
and frames written from where they were encoded. The door's share fell only from about 1,050 ns. What we left:

| | Would save, of about 4,300 ns | Why not |
|---|---|---|
| SipHash-128 for SHA-256 | 57 ns: both fingerprints take 89 instead of 146, timed alone | It changes every stored key |
| Calls parsed by hand, with no strings | About 200, by the profile | A second protobuf decoder, at a door that is open to callers |
| The compiler's usual inlining | Nothing: 4.9 and 4.1 CPU s per million, against 4.8 and 4.2 | |

**HTTPS** was bound by its two door threads, a third of whose time is the kernel's `send`. Doors now get every core but the loop's, up to four:
51,000 a second became 129,000, though the machine was also quieter, by enough to double the gRPC figure. Turning off Netty's sampling for leaked buffers made that 144,000.

**Pages.** Huge pages alone made the collector's pauses twice as long, so we first left them off. With a heap that is touched at the start they do not, so the cost was probably a page's first touch, inside a pause.
At `58c956e`, one after another:

| | Skewed, a second | CPU | Pauses over 20 ms | Longest, ms |
|---|--:|--:|--:|--:|
| A heap that grows | 447,000 | 6.8 | 7 | 26 |
| In huge pages | 362,000 | 8.7 | 52 | 42 |
| In huge pages, all touched at the start | 509,000 | 5.4 | 2 | 23 |

`tools/one-site` uses the last, and [the guide](../docs/operating.md) advises it for a busy node. It is not the default, since it takes 60% of any machine at once, and delays a restart.

**Collectors**, each beside a site on G1 at the same time and on the same cores, with touched heaps. CPU on skewed accounts and on one:

| | Its CPU | G1's beside it | Its longest pause; G1's, ms |
|---|--:|--:|--:|
| Parallel | 5.8; 4.6 | 5.9; 4.2 | 82; 46 |
| ZGC | 5.8; 5.5 | 5.3; 5.4 | Not logged; 53 |
| Generational Shenandoah | 6.4; 6.0 | 5.2; 4.8 | 19; 55 |

G1 stays. Those pauses are long because two sites shared the cores, and neither concurrent collector clearly shortened the callers' p99.9 there. Alone and with growing heaps, ZGC did 331,000 a second,
Shenandoah 384,000, the parallel one 424,000 and G1 447,000. Any can be had with `ESCROW_JAVA_OPTS`.

## Against the targets

[BENCHMARKS.md](../BENCHMARKS.md) has the figures beside the peers'. They depend on the neighbours more than on any change of ours: in one
hour, on the same cores, we saw 178,000 and 634,000 a second, and PostgreSQL 441,000 and 559,000.

- At `7b6ff76`, with 200 million IDs kept, in a heap of 2.4 GiB, a site did 503,000 a second, against 509,000 with 17 million. On the way there it
  averaged 393,000, and 110,000 calls were retried.

The peers differ from us in having no TLS or tokens, IDs that rise with time and are not strings,
ready-made WAL segments with no checkpoints (PostgreSQL), and no sync on a replica (Redis).

20 million accounts did not fit then. [They do now](account-rows.md).

    taskset -c 16-23 tools/one-site throughput http ids idle waits
