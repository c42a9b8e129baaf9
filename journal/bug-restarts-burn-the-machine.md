# Bug: a restart burns the machine on optional work

Status: two causes are fixed. Restarts on full cores are still slow.

**Found by** runs of `workloads/churn.json` and `faults.json` at release 1.0, at a tenth of their scale. Sites had no leader for up to 112 s, and restarted nodes answered nobody for over a minute.

## One restart

A site of three nodes started on five cores, with no load, from data with 14 MB of log. Each node was told that it had two processors, as `bench` tells it. These are one node's processor seconds, in one run each.

| | In its first 20 s | The quick compiler | The optimiser | The loop | Until it logged `Started`, s |
|---|--:|--:|--:|--:|--:|
| Release 1.0 | 30.8 | 11.8 | 11.2 | 5.8 | About 5 |
| **Without eager compiling** | 10.7 | 2.0 | 4.5 | 2.8 | About 3 |

## Causes

1. **On four cores or more, the launcher had the JVM compile all that training had found hot** (`AOTCompileEagerly`). That tripled the cost of a start. It doubled the loop's own time too, and we infer that the code which replays the log waited in the compilers' queues.
2. **Every restart began [the warm-up](warming-up.md)** as soon as the node was ready. Its thread took 11 to 19 processor seconds here, besides the compiling that it causes. It runs until the machine is 70% busy, which fits the 23 of 32 cores that `faults` took at a tenth of the load.

Both are the service's faults. The harness adds to them, since its nodes share one machine, and so one node's start slows all the others.

## Fix

No node compiles eagerly. The warm-up was added after those flags, and does their job for a new node. A restarted node puts its warm-up off for five minutes.

We cut `churn.json` down to three sites of three nodes on five cores, with 3,000 calls a second for 90 s and nine restarts. That is 1.6 times as many nodes for each core as the whole file has on 32, and twice the load. Each row is one run.

| | Opening the accounts, s | Violations before the first fault | Late | Unsettled | Longest failover, s |
|---|--:|--:|--:|--:|--:|
| Release 1.0 | 48 | 168,382 | 681,773 | 9,807 | 120 |
| The same, without eager compiling | 8 | 1,337 | 121,367 | 9,271 | 48 |
| **A later build, with both changes** | 6 | 1,642 | 173,619 | 3,078 | 26 |

The cores were full throughout all three runs, and the faults hit different nodes. So the last two rows do not show what putting off the warm-up gains. Its thread took 2 to 12 processor seconds in the second row's restarted nodes, and none in the third's.

## The whole workload

`churn.json --nodes 3 --scale 0.1` later ran three times at `fb6697bd`, in turn with release 1.0, on 32 cores. [The benchmarks](benchmarks-before-1-1.md#a-cut-and-other-faults-at-12-sites) have each run.
Release 1.0 collapsed every time. The later build always caught up, and left nothing unsettled. At worst it had 20,508 late answers and a failover of 39 s. Many other changes lie between the two builds, so the gain may not all be this fix's.

These are processor seconds in the first of those runs, over 194 s of load and audit. The other two differ by under 6%.

| | Nodes in their first life | Restarted nodes |
|---|--:|--:|
| The compilers | 291 | 1,207 |
| The loop | 552 | 931 |
| The listeners | 129 | 205 |

The load driver, which also plays the network, took 685. The machine was only a quarter idle before the first fault, and 15 to 23% idle during the restarts.

The failovers that we saw fell into two groups: up to 1.3 s, and 7 s or more. We infer that the long ones are sites that lost their majority, as a site of three does whenever the workload cuts the power of two nodes.
The simulator has no JVM to start. It played the first 102 s of the same file with one late answer, and local waits of up to 11 s, before we stopped it. So we take most of the rest to be the cost of starting on shared cores. The longest failovers and the late answers are not traced.

## The long failovers, traced

We added two lines to a node's log, for when it has read its log and when it counts again, and ran the same workload once on a build of version 13. The 32 cores were shared with builds, and under 2% idle from about the 75th second.

| | Target | Result |
|---|--:|--:|
| Wrong answers, and unsettled | 0 | 0 |
| Late under load, of 1.8 million | 180 | **969,** of which 771 came in one second, just after a site's return |
| Late in the closing audit | | **8,594** |
| The 24 short failovers, ms | 150 | 50 to **781;** 12 were within 150, and 23 within 264 |
| The 18 long ones, s | | 7.9 to 20.7 |
| From a whole site's power to its leader, s | 10 | 6 and 7 |

**A long failover is a chain of faults, and no single wait.** In each that we followed, the site had lost its majority. A site of three then needs [all three nodes at once](bug-two-intact-nodes-of-three-wait.md), and the workload killed the third while the other two were starting.
At `pnq`, two nodes lost power at 36 s and had read their logs by 42. By then the third was down. It was back at 48, when another had been killed, and the site had a leader at 54, a second after that one had read its log.
So a silence lasts until a gap between faults is longer than a start. Reading the log took 1.4 s while cores were free and up to 12.8 s once they were full, with a median of 3.1 s over 80 starts. We infer that the 39 s was a longer chain of this kind.
The simulator has no starts to pay for. At a hundredth of the scale it passed both `churn` and `faults` with no late answer. At a tenth, `churn` filled a heap of 7 GB after 87 s with one late answer. The 24 s of `faults` was not run again on real processes.

With three sites of three on eight quiet cores and 5,000 calls a second, in two runs, a killed leader's site answered again in 54 to 83 ms, two nodes' return took 3.6 and 3.9 s, and a whole site's 5.1 and 6.2 s.
Those runs had 65 and 3 late answers under load, and 25,648 and 39,610 in the audit, most of them `overloaded`.

**One wait looks needless.** A node listens for 20 ticks of 50 ms before its roll call, and each tick waited for slices of the replay, of 256 KiB each. So that second took 2.1 to 2.6 s, and ended 0.12 to 0.55 s after the replay, in five starts.
With slices of 16 KiB it ended before the replay in nearly all of the 80 starts above. Those were other starts on other cores, so the gain of up to half a second is inferred. **That change was taken back:** with it, `RecoveryTest` had 9,112 late answers after its outage, against none without it. Why is not traced.

In six restarts of a whole site, the last node counted only 4 to 6 s after the site had its leader. A fault in those seconds lengthens the chain. That [was later traced and shortened](ready-after-an-outage.md).

## Wrong trails

- One site waited for a minute for another to vouch for it, which looked like a stall in the protocol. But two of the three sites were down, and it started within a second of the other's return.
- `waiting` stood still in the progress lines of the audit. The load driver had given those requests up. Those lines now count the violations by kind, so a stopped run shows that.

## Cost

For five minutes after a restart, a node that becomes a leader compiles that role's code while it serves.

## What remains

A restart under load still takes about 25 processor seconds in its first minute, of which the optimiser has 11 to 15. A node hears no roll call until it has replayed its log.

The warm-up judges idle time by the whole machine, so a node that is confined with `taskset` warms up even while its own cores are full.

**Tests.** `RestartCostIT` and `ProgressTest`.
