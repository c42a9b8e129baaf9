# Cold starts

**The problem.** `smoke` failed `late` now and then on two cores. Its late answers fell in the load's first seconds, or were calls to a node that
had had no caller yet. A JVM loads and links code on first use, and nine of them do so at once.

**What a node now does before it is ready.** `Rehearsal` runs a small cluster in memory through gathering, a cut and a heal. `DoorRehearsal` makes one
call through a scratch gRPC door. Both lengthen a start. The JDK's ahead-of-time cache was not tried.

All runs were under `taskset -c 0,1`, with other work on the same cores (load average 20 to 60 on 32), so they are few and noisy.
The gathering of rights also changed after the first row.

| | `late` in each run |
|---|---|
| Neither | 0, 14 |
| `Rehearsal` | 2, 0, 6 |
| Both | 0, 0, 0, 0, 1 |

The first guess was that only the ledger was cold. But the four late answers shown in the second row's reports were all replays, which need no
other site, and took 220 to 1,005 ms. That pointed to the door. The one in the last row was an `insufficient` after 555 ms, in the load's first
second; its cause is not known. On six cores, two runs of two passed.
