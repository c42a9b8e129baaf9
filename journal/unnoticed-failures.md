# Making a kill, a restart and a site's return cheaper for callers

Status: current.

**Decisions.** Followers elect at once when their leader's process exits. A successor waits for its briefing. A restarted node's duplicate index waits for its filters. A site that another vouches for listens for newer nodes for 1 s, not 3.

## The figures

These are real processes on a quiet 32-core machine, with `25a7267b` and the new build in turns, three times each. The new build also had the feed and the sliced index, and all four changes, so the table does not separate them; each section says what is known of its own change.
The four scenarios ran side by side on cores of their own, each with its load. Every node was told that it had two processors, and had a heap of 2 GiB and no eager compiling. **No run had a wrong or an unsettled answer.**

| Scenario | Figure | Before | After | Target |
|---|---|---|---|---|
| `failover.json`, shortened to seven kills; 80,000 a second; 10 cores | The first kill's silence, ms | 350, 324, 271 | 75, 71, 82 | |
| | The median silence, ms | 1,446, 814, 1,731 | **79, 71, 74** | 60 |
| | The worst silence, ms | 4,621, 4,975, 7,643 | 95, 89, 95 | 120 |
| | Late under load | 5.6, 4.9 and 5.5 million | 0, 0, 3 | |
| The same with four pauses of 2 s instead; 40,000 a second; 6 cores | Silences, ms | 283 to 383 | **284 to 391** | 300 |
| `restart.json --restart-at 15`; 20,000 a second; 8 cores for nine nodes | Late under load | 174,787, 109,591, 57,922 | **956, 127, 79** | 0 |
| | The longest wait, ms | 12,436, 10,551, 7,701 | 1,701, 757, 823 | |
| `restart.json`, and its busiest site loses power for 2 s; likewise | From power to the first yes, s | 7.0, 6.5, 6.6 | **6.0, 6.2, 5.5** | 5 |
| | From the last open port to a leader, s | 3.9, 3.8, 3.9 | 3.0, 2.9, 2.4 | |
| | Late under load | 31, 0, 6 | 12, 33, 9 | |

Both builds also had 5,000 to 27,000 late answers in the closing audit of nearly every run. We did not trace those.

The plots are of the third pair of runs for the kill and the hang, and of the second for the others. Each point is rounded to within 7%. The kill is the fourth, by which the old build had collapsed in its other two runs.
On three sites the usual slowest wait is a trip to the farthest one.

![Through a kill](../docs/plots/kill.svg)
![Through a hang](../docs/plots/hang.svg)
![Through a rolling restart](../docs/plots/rolling-restart.svg)
![Through a site's return](../docs/plots/site-returns.svg)

## A leader that exits

A dead process's kernel closes its connections. A follower whose last connection to a peer closes dials again at once, and takes an attempt that ends without a greeting for an exit (`PeerConnection`). It does not insist on a refusal, since a proxy accepts first.

- **No lease is shortened.** A follower refuses votes for 150 ms after it has heard its leader, but only to avoid needless elections. A leader that has lost its majority already went on for up to 900 ms, long after a successor could be elected. A false alarm at a minority fails the straw poll.
- **Followers stand in turns,** a tick apart, since they all learn together and would split the vote. The first is the member after the leader, which in a run of kills is the one that has run longest.
- **A voter may learn after the first poll has reached it.** It keeps that poll and considers it again, which saves a retry of 75 ms or more.
- **Relays still deliver the dead leader's entries,** which would pass for life. A first trial waited 15 ms for them. Ignoring them for four ticks costs no wait, and keeps the logs still between the poll and the vote.

In local runs a new leader was elected 8 to 30 ms after the news, and the silence was 46 to 118 ms. So the election is no longer most of it. The rest is not divided up: the kernel closes the sockets only after it has freed the process's memory, the leader's code is cold, and the client may have to connect.

**A hang is as before.** It gives no sign, so the timeout of 250 to 375 ms applies. The calls that were already at the hung leader wait for their own deadline, which is the plot's step to a second. We left the timeout alone, since [a shorter one deposes busy leaders](election-storm.md).

## Ready, and then behind

With failovers of 90 ms, `failover.json` still collapsed at its second kill, at only 20,000 a second on four cores. The restarted node said that it was ready, stalled for 300 ms at a time, and was unready 2 s later, as [an independent check had seen](checking-holds-and-slices.md).

We first blamed eager compiling on shared cores. Turning that off made the node ready sooner, but it still fell behind. A profile by thread then showed the readers' pool taking 8.3 processor seconds in 4 s, against 0.8 for the loop and 2.3 for the optimiser.
The node's duplicate index was comparing the records that it had missed. Its filters had not loaded, so it read a page of each run for every record, on 32 threads. Each step of loading a filter needs a turn of the loop, so the reads also prolonged their own cause.

| Option | Verdict |
|---|---|
| Say "ready" only once the filters have loaded | The node would still be starved, and a majority needs it |
| Compare nothing until then | A day's filters take minutes to load, and own IDs' refusals would wait that long after an outage, however light the load |
| **Hold those reads to 4,000 a second** (`DiskIndexStorage`) | A light load is not delayed, and a backlog waits for the filters |

On four cores, with one run each, five silences were 90, 2,438, 2,586, 5,617 and 5,375 ms before this change, and 46, 106, 108, 118 and 94 after it. That build also had the sliced index, which a site of three does not use. We take this change to be most of the fall in late answers above.

## The briefing came after the election

We believed that [a briefing](handing-over.md) was lost only if the successor stalled for 60 ms. But the third node's vote is enough to elect, and the old leader writes its briefing in code that it has never run. In the simulator, an old leader that stalls for 80 ms just then made a far purchase take 638 ms.
On real processes, five successors that waited took their briefings 7, 13, 16, 17 and 134 ms after their elections. Those times include the first commit, so they suggest the race but do not prove it.

- The successor now takes no calls until it has the briefing, or for 150 ms at most (`Succession`). An old leader that has nothing to tell says so. The price is that a briefing which is lost holds up every call for that long.
- A briefing and the packets that are held with it are good for 200 ms, which is how long any node may stall without distrusting its sockets. Its times are bounds, so their use does not depend on that limit. Beacons are still dropped after 60 ms.
- An old leader that has stalled briefly still briefs.

Two attempts failed. Waiting for the old leader's first word in the log raced with the briefing, which travels on another channel. And a call to take over that arrived after the election made a working leader stop, and start again under its predecessor's epoch; `OneCallGameTest` found that.

**New connections.** A successor's connections have small TCP windows, however long they have been open, so keeping them open would not help. For a link's first 1.5 s, and for 2 s after datagrams have overtaken its connection, all that callers wait for now goes in datagrams (`LoadPacker`).
By themselves, these changes each cure one simulated case in `TracedLateAnswersTest`: a call of 700 ms, and purchases that were `unavailable` after 1.76 s.

## A site's return

A node [listened for 3 s](stale-cluster-files.md) before any roll call, in case its cluster file was old. Another site's word now shows that the site has had no later members, so with that word it listens for 1 s, in which every peer has dialled once.
Marks and an operator's word still wait for the 3 s. That gains about 1 s, not 2, presumably because the replay and the handshakes ran inside the old wait.

## What is left

- A rolling restart still makes some answers late, around the restarts of the second site, a steward. Nine nodes shared eight cores with the load, and each node restarted as soon as the last was ready, so a leader had to hand over to a node that was a few seconds old. We did not trace them.
- A restarted node still stalls for 100 to 450 ms in its first two seconds of being ready, on shared cores.
- Whether fresh calls are at their usual wait 2 s after a return was not measured, since the saved-up retries hide them in the slowest wait. Those retries end about 4 s after the first yes, which is the callers' longest backoff.
