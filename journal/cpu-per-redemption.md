# CPU per redemption

**Decision.** At an ordinary load CPU goes on each entry, not on each call, so batches and entries stand about [a millisecond apart](#at-33000-a-second) even where processors are idle.
At the limit the leader's loop waits for memory, so each step [touches less of it](#one-hot-account). Twice PostgreSQL's rate on one account is still missed, and Redis's CPU is [nearly met](#beside-the-peers-after-these-changes).

**Problem.** One site of 3 nodes, with its load on the same 8 cores, should do twice what batched
PostgreSQL does at half the CPU. At `117bc19` it did 1.7 times as much on skewed accounts, at a third of the CPU, and 1.3 times on one account, at a little over half.
This is where the time went. [Keeping the nodes at work](busy-site.md) gained more than any step here.

**Every figure here is a single run on a 32-core machine that other work kept at a load of 25 to
85.** The same build gave 705,000 a second in a lull and 373,000 while sharing its cores with two other
clusters. So steps were compared by running both builds at once on the same cores. Syncs, TLS and
tokens were on. CPU is seconds per million redemptions, over all three nodes.

`escrow bench` is open loop, and past capacity its retries measure the driver. So `testing/tools/Flood.java`
keeps 16,000 or 24,000 calls open, as the peers' driver does, checks each answer, and audits the
balances. `testing/tools/one-site` runs it. Profiles are async-profiler's, on 2 million Zipf accounts.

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

`testing/tools/one-site` uses the last, and [the guide](../docs/operating.md) advises it for a busy node. It is not the default, since it takes 60% of any machine at once, and delays a restart.

**Collectors**, each beside a site on G1 at the same time and on the same cores, with touched heaps. CPU on skewed accounts and on one:

| | Its CPU | G1's beside it | Its longest pause; G1's, ms |
|---|--:|--:|--:|
| Parallel | 5.8; 4.6 | 5.9; 4.2 | 82; 46 |
| ZGC | 5.8; 5.5 | 5.3; 5.4 | Not logged; 53 |
| Generational Shenandoah | 6.4; 6.0 | 5.2; 4.8 | 19; 55 |

G1 stays. Those pauses are long because two sites shared the cores, and neither concurrent collector clearly shortened the callers' p99.9 there. Alone and with growing heaps, ZGC did 331,000 a second,
Shenandoah 384,000, the parallel one 424,000 and G1 447,000. Any can be had with `ESCROW_JAVA_OPTS`.

## What the day of IDs added to `peak`
`peak` cost 4 to 15% more CPU at `6394f50` than at `30e40c5`. We profiled all nodes of both on one eight-core machine, for 30 s at 80,000 a second. The load was `peak.json` cut down to iad, sjc and fra,
at scale 0.2, so that a site has about its usual rate. It cost 51.1 s per million against 48.5. Shares are of all samples but the compilers', one run each:

| % of the nodes' CPU | `30e40c5` | `6394f50` | Tests on the loop: up to 2,048 | **Up to 8,192** |
|---|--:|--:|--:|--:|
| Readers' threads | 0 | 4.4 | 3.9 | 0.6 |
| Handing work to them | 0 | 0.7 | 0.5 | 0.3 |
| Testing filters, on any thread | 1.6 | 2.1 | 2.8 | 2.2 |
| Background work, mostly writing runs | 3.4 | 6.6 | 5.9 | 6.9 |

- **The hand-off** to a reader cost more than the tests that it carried. A lookup of up to 8,192 tests (keys times runs) now runs on the loop, and only a match goes to a reader. Our first limit was too low for an entry at the peak.
- **Writing runs** in the packed format, with ribbon filters, is the price of 13 bytes an ID instead of 23. It is spread over sorting, merging, coding and solving, with none much over 1%, and it stays.
- Digests, remembered refusals and the shares of accounts were wrong guesses: none grew by more than 0.5% of the samples. Sealing datagrams took 0.3% or so with three sites, and 2.5% with twelve at a quarter of the peak.

The saving is smaller than the difference between two runs of one build, so only the profiles show it. The gap between entries matters more.
On one 32-core machine, in turns, with `peak.json` cut to its first 70 s (so these CPU figures include more compiling than a whole run's):

| | p50 | p99 | p99.9 ms | CPU s per million | `late`, of 21 million | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|
| `6394f50` | 9.7; 8.6 | 19.8; 16.6 | 38; 31 | 47.3; 43.9 | 38; 2 | 109; 2 |
| `35b5b0a`, with the limit of 8,192, and tasks of 1,024 keys | 7.5; 7.3 | 15.1; 14.8 | 26; 31 | 50.8; 50.5 | 6; 19 | 4; 3 |

So waits are shorter, but **CPU rose by a tenth**. We think that the gap of `b7e2893`, which follows idle processors, made more entries there; we did not count them, and that gap has since been given a floor of 2 ms.

About a tenth of the samples were still in unoptimised code a minute into the load, since code that runs once an entry warms slowly. A third of the compiler's usual thresholds changed nothing (52.1 against 51.3).

## At 33,000 a second
Over 40% of the time was the kernel's, and the ledger took under a tenth. Nodes with processors to spare made about 1,500 entries a second, and each cost three syncs, four packets and a dozen wake-ups.
The variants below took turns within one run on an eight-core machine, in two windows of 5 s each. Redis took 39 to 42 s per million there, and PostgreSQL's p99 was 2.9 and 3.3 ms.

| Between a client's batches; between entries | p50 | p99 ms | CPU s per million |
|---|--:|--:|--:|
| 0.2 ms; 0.24 ms, as at `6394f50` | 1.6; 1.4 | 2.9; 2.1 | 61; 55 |
| The same, and the leader syncs at most every 4 ms | 1.5; 1.6 | 3.1; 3.4 | 49; 55 |
| The same, and one follower gets four entries at a time | 1.4; 1.3 | 2.6; 2.3 | 46; 47 |
| 0.2 ms; **1 ms** | 1.9; 1.8 | 2.9; 2.7 | 38; 39 |
| **1 ms**; 0.24 ms | 1.8; 1.7 | 2.7; 2.6 | 39; 32 |
| The same, with every lookup handed to a reader | 2.1; 1.8 | 5.0; 2.9 | 46; 38 |
| The same, and the leader syncs at most every 4 ms | 1.9; 1.8 | 3.1; 4.2 | 37; 44 |
| The same, and one follower gets four entries at a time | 1.8; 1.8 | 3.9; 3.3 | 38; 40 |

**Both gaps are now about a millisecond:** 1 ms between batches, and 0.9 ms between entries, which covers many streams and callers over HTTP. That costs a call about 0.3 ms, and nodes no longer tell clients a pace.

- Sparing one disk of the three gains nothing more at that pace. A commit then waits for two given nodes instead of any two, which lengthens the tail. Both trials were a few lines with no handling of faults, and were not kept.
- Direct writes save no CPU. A write of 1,200 bytes and its sync took 74 to 81 µs of it through the page cache, and 72 to 76 with `O_DIRECT`.
- Syncing on the loop would save two wake-ups an entry, but a slow disk would then silence its node (argued).

## One hot account
The leader's loop is the limit, and at `6394f50` it spent 22% of its time waiting for the table of new IDs. It cached the findings for a whole entry of 4,096 IDs before it applied any, and then missed the processor's caches again for each.
On one eight-core machine, in turns, the second window of 8 s in two runs each:

| | Thousands a second | CPU s per million |
|---|--:|--:|
| `6394f50` | 739; 775 | 5.6; 5.5 |
| **Findings are cached 32 at a time, as the ledger comes to them** (`eb748ba`) | 876; 914 | 5.0; 4.7 |
| The same, with the compiler's usual inlining | 881; 858 | 5.2; 5.3 |
| **And consecutive requests share their account's key** (`6555540`) | 963; 954 | 4.6; 4.8 |

The last also shrinks a job array's requests from about 35 bytes to 20, and adds one byte to any other. Two more ideas lost:
- Tasks of 1,024 keys instead of 256 woke a third as many readers, but the loop then waited for them up to a fifth of the time.
- Testing the filters is a fifth of the site's CPU in a flood, at about 60 ns for each key and run. Interleaving four planes in a cache line, or separating the loads from the stores, changed nothing in a loop timed alone.
  Only fewer runs, or one filter for many, would help. Neither is built, since those tests are not on the loop.

What remains is flat: the ledger 40% of the loop, drafting and lookups 20%, and under a tenth each for taking calls in, encoding, TLS and writing the log. Twice PostgreSQL would need about a third of all that to go.

## Beside the peers, after these changes
On two eight-core virtual machines, three turns of each commit on each, with `testing/tools/one-site`'s flags and shorter phases. The machines' hosts were shared, and slower than the one that did a million a second.
The new commit is about `767e7e7`, with the four commits that end in `92c68bc`.

| | `6394f50` | New | Peers, in the same turns |
|---|---|---|---|
| One account, thousands a second | 848; 865; 732 and 720; 726; 669 | 994; 917; 992 and 884; 1,051; 889 | PostgreSQL 648 and 617 |
| Skewed accounts, thousands a second | 603; 610; 588 and 547; 531; 540 | 696; 547; 592 and 611; 632; 496 | |
| Their p99.9, ms | 62 to 77 | **82 to 168** | |
| CPU s per million at 33,000 a second, second window | 53; 52; 53 and 52; 56; 49 | 40; 42; 40 and **63**; 39; 42 | Redis 39; 39 and 35; 42 |
| Its p99, ms | 2.1; 3.1; 2.9 and 2.0; 3.3; 8.6 | 2.9; 3.0; 3.1 and 4.3; 3.6; 5.0 | Redis 3.3; 8.5 and 2.6; 5.5. PostgreSQL 5.5 and 5.7 |

One account is at 1.5 times PostgreSQL, up from 1.2 on these machines, and so **misses** twice. CPU at 33,000 a second is within a tenth of Redis's median in five runs of six.
The longer tail of a skewed flood is not traced; it is not the collector, and builds at about `6555540` had 53 to 79 ms.

**A later commit did worse.** `128a092` ran once on each machine: 920,000 and 734,000 a second on one account, and 48 and 46 s per million at 33,000 a second. In turns with the "new" commit above, on 500,000 accounts,
it took 38 to 50 against 29 to 38. We suspect its more frequent checkpoints (`f31993c`), each of which cuts a run of IDs short, since its leader woke readers and the other's hardly did. The hosts' noise is as large.

    taskset -c 0-7 testing/tools/one-site throughput

## Against the targets

[past-benchmarks.md](past-benchmarks.md) has the figures beside the peers'. They depend on the neighbours more than on any change of ours: in one
hour, on the same cores, we saw 178,000 and 634,000 a second, and PostgreSQL 441,000 and 559,000.

- At `7b6ff76`, with 200 million IDs kept, in a heap of 2.4 GiB, a site did 503,000 a second, against 509,000 with 17 million. On the way there it
  averaged 393,000, and 110,000 calls were retried.

The peers differ from us in having no TLS or tokens, IDs that rise with time and are not strings,
ready-made WAL segments with no checkpoints (PostgreSQL), and no sync on a replica (Redis).

20 million accounts did not fit then. [They do now](account-rows.md).

    taskset -c 16-23 testing/tools/one-site throughput http ids idle waits
