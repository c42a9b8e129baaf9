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

## Wrong trails

- One site waited for a minute for another to vouch for it, which looked like a stall in the protocol. But two of the three sites were down, and it started within a second of the other's return.
- `waiting` stood still in the progress lines of the audit. The load driver had given those requests up. Those lines now count the violations by kind, so a stopped run shows that.

## Cost

For five minutes after a restart, a node that becomes a leader compiles that role's code while it serves.

## What remains

A restart under load still takes about 25 processor seconds in its first minute, of which the optimiser has 11 to 15. A node hears no roll call until it has replayed its log.

The warm-up judges idle time by the whole machine, so a node that is confined with `taskset` warms up even while its own cores are full.

**Tests.** `RestartCostIT` and `ProgressTest`.
