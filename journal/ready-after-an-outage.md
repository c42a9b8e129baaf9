# Being ready after an outage

Status: current.

**Decision.** After an outage a follower is ready as soon as it serves, and one that lacks under 64 entries copies them at once. A node that restarts into a working site still waits for its index.

## The problem

`faults.json --nodes 3 --scale 0.1` ran once on real processes, at `b1a99179` with a start-up cache trained on undivided clusters. The 32 cores also ran builds, at idle priority. A throwaway patch had the driver write down every late attempt.

| | Target | Result |
|---|--:|--:|
| Wrong answers, and unsettled | 0 | 0 |
| Late under load, of 11.6 million | 1,160 | **1,308** |
| Late in [the closing audit](opening-and-audit.md#the-audit-on-cold-nodes) | 0 | **16,025** |
| The 28 shortest failovers, ms | 1,000 | 22 to 404; 18 were within 150 |
| The other five, s | | 1.9, 4.0, 10.9, 11.4 and 20.9 |

The three longest were sites that had lost their majority, and 4.0 s is the pause of a whole site. We did not trace the 1.9.
At `sjc` the power came back at 105 s, one node was killed again from 106 to 112, and the site had a leader at 115.8.

**1,275 of the 1,308 were sent within a second of two sites' return.** We expected a rush of retries. But nearly all were right yeses after 200 to 420 ms, for IDs that other sites had forwarded to the site that was back.
That site served, but only its leader said that it was ready. Its followers waited 0.7 to 1.0 s for their duplicate indexes. By its own word the site had no majority, so the check held the cluster to a partition's 200 ms, which such a round trip cannot meet.

The check is right to take a node's word, since load balancers do too. After an outage they would send all of a site's saved-up retries to its leader alone, for up to the 30 s that an index is given.
That wait is there so that a rolling restart does not stop the next node too soon. After an outage it protects nothing, since all replicas are equally behind.

**The third node came 4.4 s after the others.** [An earlier trace](bug-restarts-burn-the-machine.md#the-long-failovers-traced) suspected a timeout. It is the rule that [copies sit out the rush](after-an-outage.md) for 4 s.
A restarted leader has no committed entries in memory, so even a follower that lacks one needs a copy. Until it has that, a site of three can lose no other node.

## What each change gains

Each is one run in virtual time, and each test fails without its change.

| Change | Measured | Before | After | Test |
|---|---|--:|--:|---|
| A node waits for its index only if it has joined a working site | From the leader's being ready to the followers' | 543 ms | 48 ms | `ReadinessTest` |
| A node that lacks under 64 entries copies them at once | From the first commit to its being ready | 4,014 ms | Under 500 ms | `RestartTest` |

The first change makes no answer faster for a caller who ignores readiness. It makes the node's word true. An emptied node still waits until its index is filled, since that guards data.
A node that was down for some seconds before the outage lacks more than 64 entries, and still waits for the rush to pass.

**A trial that showed nothing.** Three sites of three lost their power in turn on three busy cores, without a start-up cache, once for each build. A start took 26 s, so the outages overlapped and few calls were forwarded to a site that had just come back.
The old build had no late answer. The new one had 116, in one stall of `iad` at the load's end, 3 s before any node's return.

## With both changes

These ran once each at `32f4f9c1`, on the recovery study's six cores, beside a build's tests that kept those cores busy too. Neither had a wrong answer, and neither has an outage.

| | Target | Result |
|---|--:|--:|
| `replay rolling`: late calls of about 2 million | 0 | **914** |
| `replay cut-stop`: until balances are complete, s | 10 | 6.3 |

`faults.json` and `churn.json` were not run again. Without the 1,275, the run above would have had 3 late answers in a million under load (computed).
