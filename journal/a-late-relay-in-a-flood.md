# A late relay in a flood

Status: stands.

**Decision.** In a busy shared log, a node with a gap goes on getting new entries, and copies only the gap, from a follower with nothing else to do (`Stragglers`). The sequencer sends nothing again while it commits. That takes about a sixth off its bytes.

**Every target is still missed.** These are from `32f4f9c1`, except the last row. No audit that ended found a wrong answer.

| Check | Target | [Before](parts-on-one-core-machines.md) | Now |
|---|---|---|---|
| A site of 60 against one of 3, on one-core machines | 4 times | 1.6, 1.3 | 1.7, 2.4 and 1.5 |
| A primary or the sequencer is killed at the peak | 500 ms | 501 to 659 ms | 203 to 650 ms; five of seven within 500 |
| Late per million in those runs | 100 | 23,000 | 6,200 and 11,400, and 1,269 calls unsettled in the second |
| The busiest node at the peak | 65% | 86% | 84% and 90%, in calm spells |
| `peak.json` on 436 machines, and `growth.json` | | Not run | Not run |
| A site of 24 against one of 3, on one machine | 3 times | 0.88 | About 1.5, from unlike runs: [see below](#on-one-machine) |

## The questions for separate machines

Each was written down before its run. Sixty processes on one machine share a disk and have no tunnel to pay for, so they cannot answer these.

1. In the last lone site of 60, the sequencer's resends began with the vault's first spread. What does each of these add to the rate that such a site carries: gaps that peers mend, keepers that do not relay, keys that the log leaves out, and a cache trained on a divided cluster? This needs one site of 60, with the variants run in turn on the same machines, and a site of 3 beside it.
   [This patch](a-late-relay-in-a-flood-variants.patch) has them all, each behind a system property. It applies to `ed131201`.
2. With what has landed, does a steward of 60 carry its share of `peak.json`, and how soon do answers resume when its primaries and its sequencer are killed? This needs the same 60, and a machine of four cores in place of each other site.

## The problem

The counters of the last lone site showed its sequencer at 140,000 calls a second with next to no resends. Within a minute, as the load rose, it sent as many bytes again as it sent new ones, a commit took 260 ms in place of 33, and many nodes were copying the log from each other. It never recovered.

A relay that stalls for 75 ms is replaced. Its group then gets new entries before the old ones, and reports a gap. The old ones are only late, but there were two answers, and both fed the overload.

- The sequencer sent everything after the node's last commit, which is about a megabyte in a flood.
- A node that lacked more was taken out of the stream and told to copy. It dropped all that came meanwhile, so it ended each copy with a new gap.

## The design

A node that lacks over 128 KB, while the site commits without it, stays in the stream for two seconds and keeps up to 16 MB of early entries. If it has synced nothing new for three ticks it is told to copy, and it stops as soon as its log meets what it has kept.
No message changed, and an undivided log takes none of these paths. A smaller gap, or one that commits wait for, is mended by the sequencer as before.

| Option | Verdict |
|---|---|
| Resend only the gap | The sequencer does not know where it ends, so a report needs a new field, and its link is the fullest (argued) |
| Hold the sequencer back for its slowest relay | One slow machine of fifteen would set the site's rate (argued) |
| **Copy the gap from a peer** | With two relays stalled three times, `StragglersTest` counts under 3.1 copies from the sequencer, against 3.4. Three are needed |

The simulator's seeds have small entries, so only that test and the runs below have played this path.

## What each change gains

All rows ran in turn on the same 60 machines, with eight parts, TLS and nearly empty stores. The load is the peak's mix on 200,000 accounts, at 140, 180, 220, 260, 300 and 350 thousand a second for 15 s each.
A step is *carried* if it and those before it were 99% served, with the median second's slowest call under 500 ms. *Copies* are the sequencer's bytes out for each byte in, at 260,000. A *share* is the mean of all 60 cores, less what their hosts took.

| Build | Carried | Served of 350,000 | Copies | Share at 180,000 | At 260,000 | The site of 3 carried |
|---|--:|--:|--:|--:|--:|--:|
| Before, first run | 220,000 | 235,000 | 3.46 | 58 | 68 | 110,000 |
| Before, second run | 220,000 | 325,000 | 3.32 | 56 | 66 | 110,000 |
| **Peers mend gaps** | 300,000 | 346,000 | 2.80 | 56 | 66 | 110,000 |
| That, with a cache trained on two parts | 260,000 | 333,000 | 2.80 | 56 | 66 | |
| That, and keepers that neither relay nor are fronts | 220,000 | 293,000 | 2.47 | 58 | 66 | 130,000 |
| The same, with relays that run few parts | 180,000 | 351,000 | 2.85 | 55 | 68 | 150,000 |
| Peers mend, keepers are spared, and the log has no keys | 300,000 | 348,000 | 2.70 | **47** | **63** | |
| `32f4f9c1`, in which peers mend | 260,000 | 333,000 | 2.83 | 59 | 67 | 150,000 |
| The same | 260,000 | 339,000 | 2.82 | 58 | 65 | 110,000 |
| The same | 220,000 | 332,000 | 2.80 | 58 | 67 | 150,000 |

**The rates are noisy.** The site of 3 ran undivided code throughout, and carried from 110,000 to 150,000. Hosts took up to a third of the sequencer's core, in good runs as well as bad. Five runs with only the first change carried 220,000 to 300,000, against 220,000 twice, so its gain is probably one step. The fall in copies is in every run.
All runs had late answers from their higher steps. The rows above `32f4f9c1` were stopped before their audits, but for the fourth. One audit of the site of 3 left 11,955 calls unsettled, after a load that it could not carry.

The earlier lone sites carried 140,000 to 180,000. The first two rows differ from those in their machines, and in a cache that is [trained on one kind of cluster](training-one-kind.md).

### What lost

- **Keepers that do not relay.** Relays and keepers are both chosen from the first nodes without a duty, so in a test every keeper was a relay. We took that for the trigger. But a spread took only 5 to 12% of a keeper's core, and two runs showed no gain. [The patch](a-late-relay-in-a-flood-keepers.patch) has a test.
- **A cache trained on a divided cluster** changed neither the shares nor the compilers' 5%.
- **A log without keys** is undecided, and is the next thing to try. An account's key and an ID's are hashes of the label beside them, so each node of the team can make them again. That cut what a node receives from 13.8 to 9.0 MB a second, and nine points off its core at 180,000. The median second's slowest call at 300,000 took 260 ms, against 474.
  But on one machine, where bytes are cheap and each node runs nearly two parts, it cost 54 µs a call against 39. The patch unpacks each label into a `String`, which it need not do. A node also judges its disk's growth by its log, and a request without keys is far shorter than what it leaves on the disk.

## What bounds a divided site

1. **Every node pays for the whole log.** One that runs no part and relays nothing used about 30% of its core at 180,000 a second, in the last lone site. At 260,000 the mean node used two thirds of its core, and hosts took another 6%, so some node with a duty is always full.
2. **The busiest account.** It has 15% of the calls, so its part has about a quarter. At four times a small site's rate, its primary alone would have to do all that the small site's leader does, and take the shared log as well (computed). With this mix, 4 is out of reach.
3. **A backlog leaves slowly.** When the load stopped in two of the last three runs, one client's 170,000 or more waiting calls left at 5,000 a second. In the run that we looked at, no node was over 70% busy, and the calls took 44 ms in their front, so only about 220 were open. That points at a window that stays narrow, and is not traced. It may be why a part stays behind once its primary has time again.

## On one machine

Each figure is one run of `site-scaling`'s method on `ed131201` with the patch, measured for 15 s after 30. Builds ran at idle priority on the same cores.

| 24 nodes and four parts | A second | µs a call, on all nodes |
|---|--:|--:|
| Before | 349,000 | 40 |
| Peers mend, and keepers are spared | 330,000 | 39 |
| And the log has no keys | 287,000 | 54 |

The site of 3 ran out of time after its warm-up, in which it carried 190,000. Against the 228,000 that it had earlier, the ratio is about 1.5, and against 190,000 it is 1.7.
The one disk was up to 90% busy, at 840 MB a second, while no core was over 85% busy in the first two rows. So the disk still bounds this check.

## The peak, with kills

This is `peak.json` at its full rate on `32f4f9c1`, with four parts. iad had the 60 machines and was a steward. Each other site was one node on four cores, of which its JVM was told three, so that it would space its entries.
From second 70, a primary and the sequencer were killed in turn, every 20 s. Hosts took up to 3 of a load machine's 8 cores and 1.7 of a stand-in's 4, and `bench` marked the waits of both runs as partly its own.

| | First run | Second run |
|---|--:|--:|
| Served, a second | 400,000 | 399,000 |
| Failovers, ms | 395, 650, 346, 306 | 396, 203, 642; `bench` timed only three |
| With no wait for another site: p50, p99 and p99.9, ms | 22; 1,042; 15,737 | 23; 3,617; 75,432 |
| Late, of 53 million | 327,777 | 608,123 |
| Of those, by second 60 | 2,300 | 76,000 |
| Unsettled | 0 | 1,269 |
| Overspent, lost, charged twice or wrongly refused | 0 | 0 |
| iad's busiest primary in seconds 50 to 68, % | 79 | 90 |

A successor led 130 to 200 ms after each kill. The rest of a gap is not traced.
Most late answers came after the first kill of the sequencer. In the first run two primaries were then full for over ten seconds, with 3,900 and 4,600 packets a second against 3,000 before, and a fifth of their cores taken by their hosts. In the second, the busiest account's backlog of about 100,000 calls lasted until after the load, and then left at 4,500 a second.

So the site serves its share, but does not pass. The 436 machines were not run, for that reason and for want of time.

## What is left

- Trace the backlog that leaves at 5,000 a second. It makes the longest waits of both kinds of run. Look first at `Window.steerOverdue`: by its formula, a node that says its fresh calls wait 33 ms holds the retries' window at 192 calls, which is near the 220 that were open. We did not read what the nodes said.
- A primary among twelve sites still has no slack on one core, for [the same reasons](parts-on-one-core-machines.md#what-stands-in-the-way).
- Make the keys from the packed label, and time that again on both kinds of machine.
