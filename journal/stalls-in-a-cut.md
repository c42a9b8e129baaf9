# Stalls in a cut, and faults on one machine

Status: current.

**Finding.** A leader need not tell a local call `unavailable` in a partition. [A patch](stalls-in-a-cut.patch) lets such a call outwait a stall. It passes the simulator's quick tests, but its long tests were not run and its gain was not measured, **so it is not applied.**

## The problem

In a partition a node tells every open write to retry after 150 ms, unless it knows of a backlog. The contract accepts that answer only for a call that waits for another site, or in the cut's first second.
So a stall of 150 ms makes all of a site's open calls late, and their retries add to the load. [One run of `peak-cut.json`](ending-an-overload.md#the-whole-file) had 6.4 million violations, in bursts, and was stopped before they were sorted by kind.

A smaller cut has no such stall. Four sites of one node took 36,000 calls a second on four cores, with `fra` cut off for 35 s. No local wait passed 98 ms, and none of 2 million requests had a violation of any kind.

## The kinds of violation

We shortened `peak-cut.json` to 310,000 accounts and 40 s, with the full rate from 8 s and the cut from 13 to 33 s. It ran once at `13b9de0e`, without the patch, on 36 nodes and a quiet 32-core machine.
**All 148,599 violations were late answers.** Nothing was overspent, lost, charged twice, wrongly refused or left unsettled, and no node raised an alarm about UDP. The whole file has still not been run to its verdict.

| When they were counted | Late |
|---|--:|
| The cold start, and the rise to the peak | 0 |
| The cut | 12 |
| From 33 to 37 s, just after the heal | 144,240 |
| From 38 to 46 s | 1,349 |
| The audit | 2,998 |

So in this run the heal did the harm, and the patch would not have helped. The examples were `overloaded` answers at `fra`, the site that had been cut off. We suspect its backlogs of IDs and reports, but took no profile.

## Three rules

| A call is not timed if | Result |
|---|---|
| It needs no other site as far as its node knows, and that node leads or hears its leader | A follower whose packets to the leader were delayed answered after 607 ms (`FinalRefusalsTest`). A follower cannot tell what a call waits for |
| The same, at a leader only | Calls late in a cut's first second took up to 270 ms (`SlownessIsNoCutTest`). The leader holds their refusal back until the cut is certain, and they have no ticket that would show it |
| **The same, and the ledger has not answered it yet** | Both pass, and so does a new test in which a leader stalls for 170 ms |

The last rule helps only where clients call the leader, which is in sites of under eight nodes. A front would need prompt word of which calls are parked. A stall of over 200 ms makes answers late under any rule.
At `b1a99179` a simulated call to the stalled leader itself got its yes without the patch, and one to a follower did not. `BusyMachinesTest` shows the latter, and is expected to fail.

## The false alarm about long datagrams

We found two possible causes by reading, and reproduced neither. The patch removes both. That part [has since been tested and applied](setup-and-alarms.md#the-alarm-about-long-datagrams).

- `LongDatagrams` ignores a probe that a later packet has overtaken. A leader that is busy with a backlog may always read its connections before its datagrams, and so never count a probe.
- A verdict that long datagrams are lost cannot be withdrawn during a cut, and after 10 s it raises the alarm.

## Faults on one machine

`faults.json` and `churn.json` each ran once at a tenth of their scale, with 36 nodes on a 32-core virtual machine. The build was `9cdb0c60` with this patch and [the tuning of purchases](opening-and-audit.md). The host kept the cores waiting for 1,865 and 594 CPU seconds.

- **`faults.json` collapsed.** Of 11.6 million requests, none was overspent, lost, charged twice or wrongly refused. But 7.7 million attempts were late, and the check counted 17,858 as unsettled. About 1,200 violations came in the first 50 s, and then up to 120,000 a second.
- **`churn.json` did not finish** in 380 s. It had 7 violations in its first 37 s, and about 45,000 a second by 75 s. Their kinds are unknown.

We did not profile these runs. In [an earlier one](ending-an-overload.md#the-whole-file), compiling in restarted nodes took 4 to 9 cores. The launcher sees 32 cores, so each restart compiles eagerly, although `bench` gives the node only two.
