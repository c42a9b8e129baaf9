# Failover, catching up, going back in time, and idling

All figures are from real processes on 8 cores of a busy 32-core machine, with raised priority.

**Failover.** `./escrow bench workloads/failover.json` kills the leader ten times. `failover_ms` is
the longest spell without a yes around each. The goal is a median of 500 ms, and none over 1 s.

| Nodes | Rate | Median | Worst | Machine's load | Checks |
|---|---|---|---|---|---|
| 3 | 80,000/s | 390 ms | 493 ms | 70 | All zero |
| 20 (`--nodes 20 --scale 0.25`) | 20,000/s | 352 ms | 1,113 ms | 80 | 40,382 late, all after that kill |
| 20, with relays and 4 ms between entries | 20,000/s | 327 ms | 440 ms | 24 to 46 | 6,306 late, all in the audit |

In the slow case the new leader lost the lead after 356 ms. Our guess is that its first run of the
leader's code, on a starved core, outlasted its followers' patience. That is not confirmed, and the
last row does not show it cured. The timeouts, 250 to 375 ms, were left alone.

**Those figures are with kills 20 s apart, and the workload's are 8 s apart, which it fails.** A restart
under that load took 6 to 17 s, so a second node of three died before the first was back, and the site
stopped, once for 18 s. The workload was eased for the table and has been put back; the cure is a faster restart.

**Catching up.** `./escrow bench workloads/catch-up.json`: 2 million accounts, 80,000 a second, load
25. A node with an empty disk was ready 8.2 s after it started. Over 9 million redemptions, through
that copy and the nodes' checkpoints (one for each 64 to 96 MiB of log), p99.9 was 38 ms and the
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
