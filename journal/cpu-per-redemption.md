# CPU per redemption

**Problem.** One site of 3 nodes, with its load on the same 8 cores, should do twice what batched
PostgreSQL does at half the CPU. It does not. This is how far it got, and where the time goes.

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
| Huge pages (**not shipped**) | | 252,000/s, 7.4 | 313,000/s, 6.1 |

Rows are comparable within themselves only; the fourth and fifth ran with huge pages. Two smaller
changes came from profiles and were not timed: clearing a once large set in each entry (1 to 2% at
33,000 a second), and looking into young attempts in each tick (2 to 3% of a busy leader).

- Hints alone were a wrong guess. We think that book rows, hinted with their requests, had left the
  cache again by the end of an entry of 8,192; they are now hinted with the messages that need them.
  We did not time the final hints by themselves.
- Huge pages are worth a sixth. But the store's trials saw stalls of over 100 ms with them, one of
  our runs with them had two elections, and the tail matters more. They were not tried on a small
  machine. `ESCROW_JAVA_OPTS=-XX:+UseTransparentHugePages` turns them on.
- The rest between checkpoints lengthens the log that a restart replays, by up to 30 s of traffic,
  and only where checkpoints take over a fifth of the time.
- The single record changed timings, and seed 265 then found an older bug: a steward that discounted
  a late purchase could call a retry of a charged ID `insufficient`. The discount has since been [redone](racers.md#a-request-that-chases-purchases).

## Where the time is now

At 705,000 a second, in ns per redemption: the leader's loop 1,220, its door 900, its ID files 225;
a follower's loop 950 and its ID files 220. A third of a follower is still the hinted cache misses.
The two fingerprints are 8% of the leader. At 33,000 a second the cost is per entry instead: 35 CPU-s
per million, much of it wake-ups, syncs and sends, and under a fifth the ledger.

Not tried: a cheaper fingerprint, shorter log entries, proposing before applying, another collector,
and replay with a cold compiler, which was not measured again.

## Against the targets

At 419a986 with the default flags, at loads of 25 to 55. The peers ran on the same cores 2 to 20
minutes earlier, at a load of about 50, and fell well short of their own best (in brackets). So the
comparison is rough. The lull was an earlier build with huge pages.

| | Ours, two runs | In the lull | Best peer | Target |
|---|---|---|---|---|
| Zipf, a second | 288,000; 349,000 | 706,000 | PostgreSQL 366,000 (510,000) | missed |
| Hot, a second | 451,000; 411,000 | 1,120,000 | PostgreSQL 522,000 (974,000) | missed |
| Zipf, CPU | 8.8; 9.2 | 5.3 | Redis 14.5 (9.5) | missed |
| Hot, CPU | 7.7; 8.2 | 3.1 | Redis 8.3 (PostgreSQL 5.4) | missed |
| p99 at 33,000/s, ms | 9.0; 6.2 | 5.3 | PostgreSQL 6.9 (Redis 3.6) | not shown |
| HTTPS from wrk, a second | 26,000; 37,000 | | | missed |
| Idle, of a core | 4.0% | | | missed |

- The lull's build, run later without huge pages, did 463,000 on one account, and 419a986 did 526,000
  just before it. So the gap is the machine and the pages, and not a later change.
- wrk once reached 90,000 a second, on an earlier build, other cores and two threads instead of
  three. We did not find out why the later runs were so much slower.
- **200 million IDs: not measured.** The run was stopped after 12 minutes, before it got there.
- 10 million accounts fit: 2.64 GiB resident at most, and 179,000 a second on crowded cores.
- `escrow bench` found no wrong answer, but two of its three runs failed on `late`. `site-zipf` had
  7,695, with the examples shown in the audit and no wait over 53 ms under load; the cause is unknown,
  and a second run had none (p99 27.8 and 14.4 ms). `site-hot` had 120,244, with the examples shown
  turned away in the first second by a cold node.

The peers differ from us in having no TLS or tokens, IDs that rise with time and are not strings,
ready-made WAL segments with no checkpoints (PostgreSQL), and no sync on a replica (Redis).

**20 million accounts do not fit.** A lone site is the steward of every account, and keeps 48 bytes
of holding and 64 of book for each. That is 2.24 GB before any free slots, in a heap of 2.4 GiB, and
two nodes ran out of memory while the accounts were opened. It would take narrower rows, or idle rows on
disk. Among 12 sites a steward keeps a fifth of the books, though each is wider (argued).

    taskset -c 16-23 tools/one-site throughput http ids idle waits
    ACCOUNTS=10000000 tools/one-site accounts
