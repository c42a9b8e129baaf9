# Failover, catching up, going back in time, and idling

Figures are from real processes on 8 cores of a busy 32-core machine, unless they say otherwise.

**Failover.** `./escrow bench workloads/failover.json` kills the leader ten times, 8 s apart, at 80,000 a second. `failover_ms` is
the longest spell without a yes around each. The goal is a median of 500 ms, and none over 1 s. The timeouts are 250 to 375 ms.

| | Median | Worst | Checks |
|---|--:|--:|---|
| `3270255`, 3 nodes | | | The site stopped at the second kill, and had not recovered 50 s later |
| With the [ahead-of-time cache](cold-starts.md) | | | It stopped at the fourth, and fell ever further behind |
| **With less inlining and earlier checkpoints**, three runs | 305, 285, 328 ms | 406, 335, 358 ms | All zero |
| The same, 20 nodes on 32 idle cores | 260 ms | 277 ms | All zero |

Elections were never the trouble. A node must be back within 7 s, or a second of three dies and the site waits for all of them.
With the cache a restart still took 6 s or more, and 4 of those were replay: a checkpoint came every 64 to 96 MiB of log, which
is 25 s of this load, however little there was to save. Now the interval is [half the size of the ledger's image](cold-starts.md), from 8 to 32 MiB, so saving
costs about the same share whatever the size. The log kept for peers is still 64 MiB or more; otherwise a node that was
away for seconds would have to copy a day's IDs. **A site with a large ledger still replays up to 48 MiB**, and was not tried with kills 8 s apart.

**Busy or dead.** [Overworked leaders on one core](one-core.md) were deposed without end, each successor colder than the last. Three ways to wait longer for them:

| Who gets 750 ms more | Outcome |
|---|---|
| Every new leader | It broke the 500 ms when leaders were killed in quick succession |
| The successor of a brief reign (`6836501`) | Two deaths in a row still took over the contract's second |
| **Any leader with a pulse** | When a leader's loop is 50 ms late, another thread sends its followers empty datagrams. A process that is dead, frozen or unplugged sends none |

A pulse costs nothing while the loop keeps time, and a forged one can only put an election off by those 750 ms. A collector's pause stops that thread too, so a long one still costs the lead. A site that has replaced a live leader [waits longer for the next](election-storm.md#patience).
A closed connection would have shown only a kill, and not a loss of power.

**Elections** had two more flaws, which seeds found. Two nodes that polled at once gave each other their straw votes and then split the real one; now the higher number gives way.
And on slow disks each candidate gave up before its votes were synced; now it waits for three of its own syncs.

**Catching up.** `./escrow bench workloads/catch-up.json`: 2 million accounts, 80,000 a second, load
25. A node with an empty disk was ready 8.2 s after it started. Over 9 million redemptions, through
that copy and the nodes' checkpoints, p99.9 was 38 ms and the
longest wait 54 ms.

**A site that goes back in time** was found out by counts of records, which it could outgrow while cut
off. Each stream now has a running CRC-32C. A frame that does not continue the receiver's is dropped,
and a receipt that does not match the sender's stops the sender. It costs four bytes in each frame and
receipt. Sending nothing until a first receipt would have added a round trip to each failover
(argued). Spending that no other site had heard of could not be noticed, as the independent check showed with minted IDs,
so a site that spends now sends another an empty record ten times a second. `DisksIT` tries old,
empty and rewritten disks.

**Idling.** A follower with no calls now sleeps until it could doubt its leader. The doors are told of
a new leader, so `Watch` looks every 200 ms instead of 25. In the demo, over 40 s, a follower went from
3.1% of a core to 2.2% (2.1% once warm); a leader stayed at 5.5% (4.4 to 5.2% once warm). That misses the goal
of 2%. What is left is the log's tick and the heartbeats, on which failover and noticing a cut depend.
