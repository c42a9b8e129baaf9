# Elections that no fault explains

**Decision.** A site keeps a leader that is only busy. Entries shrink until even a very slow leader can apply them between heartbeats. A leader whose majority stops answering
falls silent after 500 ms, and gives up only after 900. A lookup of IDs that only waited for a stalled loop is no reason to hand over. The election timeouts are unchanged, so no failover is slower.

## The problem
At `30e40c5`, on small machines, fra changed its leader at half of `peak` with no fault injected, and iad did so at the heal of a wide cut (the prototype's runs). Nothing recorded why.
The simulator's report now counts `elections` by site and lists `elections_without_fault` (`LeaderChanges`). An election is explained only if the old leader was faulty, or its site lacked a majority, in the 1.5 s before.
A run with an operator or with random handovers explains all of its elections.

## Reproducing them
**We did not reproduce either real election, so we do not know that these were their causes.** A stall of the whole machine of 200 to 250 ms or more also causes one, and a later real run met a stall of 2 s.

| Attempt | Elections without a fault |
|---|--:|
| Seeds 10,000 to 11,499 with `--machine one-core`, and 20,000 to 21,499 with `two-core` (before entries could shrink further) | 0 |
| At `88ba026`, seeds 40,000 to 40,999 with `one-core`, and 50,000 to 50,999 with `two-core` | 1: seed 50640, just after a machine had stalled for 200 ms |
| Real processes: a site of 3 with a core each, three other sites, 100,000 to 130,000 calls a second, three cuts of 20 s | 0 |
| The same, with three busy loops on each of those cores, or on the leader's alone. Millions of answers were late | 0 |
| Simulated: iad of 20 and eleven quick single nodes, a tenth of the load of `faults`, a wide cut of 12 s and a site without power; work 12 times as slow as `one-core`, and packets twice | 10 |

That last run is far over its capacity, but code that has not been compiled can be ten times as slow. Its elections came in the closing audit, and had two causes.
Most leaders had been silent for over the 750 ms that [a pulse](failover.md) buys, applying entries. The others gave up because their followers were applying the same entries.

## Entries that shrink further
Taking frames in pieces (`1ac9eb6`) ended the elections at 12 times, so we went on to slower machines. `EntrySize` aims at 25 ms an entry, but never went below 1,024 requests,
and the urgent lane could add 128 KiB whatever the size. Three such entries are in flight. Each cell is one run: elections, then wrong refusals.

| Work is slower by | 14 | 17 | 20 | 24 | 30 |
|---|--:|--:|--:|--:|--:|
| At least 1,024 requests | 1; 0 | 5; 0 | 8; 404 | 16; 463 | 60; 1,954 |
| At least 256 | | | 16; 3,406 | | |
| **At least 256, and the urgent lane in proportion** | 1; 0 | 2; 0 | 2; 0 | 15; 0 | 2; 0 |

The urgent lane in proportion alone gave 35 elections or more at 30 times. So both are needed, and even both leave some. All these runs are late and `unsettled`, since the site cannot keep up.
The wrong refusals that we read were `cut_off` while connected: a site that is silent for long enough looks cut off. **Overload that is deep enough can therefore still give that answer,** though we saw it only at 20 times or more.

## A leader without a majority
It used to give up after 500 ms. It must stop its heartbeats by then, or followers that hear it but cannot answer would never elect another. But it need not give up as well:
if they had only stalled, they answer the heartbeats that they find, and it carries on. While silent it takes no entries, and answers any candidate with a heartbeat.
We first let it wait 1.5 s. An older test requires a leader that is cut off to give up within a second, so it waits 900 ms, about what a leader's own stall is allowed.

*Followers could send pulses too* (argued). That would cover longer stalls, but costs every idle node a thread that wakes 20 times a second.

## Handing over for a slow disk
A lookup's age was read from the clock, so a stall of 500 ms during one made the leader hand over as soon as it woke. It now gives the lookup 250 ms after any stall (`SlowReadsTest`).

Real leaders were twice seen to [hand over for slow syncs](election-storm.md#every-run) with no fault in the disk. We could not make one do so, in the simulator with 40 ms of work always queued or in the real runs above, and left that rule alone.

## A wrong guess
The real loop runs its queued tasks for only 1 ms between two rounds of its sockets, and messages leave in such tasks. We guessed that a backlog on the sockets starves the heartbeats while the timers keep the pulse quiet.
But with three busy loops on every core, tasks waited at most about 240 ms, and there was no election. Giving tasks as long as the sockets had taken showed no gain (145 late answers against 4, and 40,256 against 53, on a slower machine), and was dropped.
