# Bug: the roll call waits for the parts' replay

Status: fixed for divided sites, and open for undivided ones.

**Found by** the first run of `faults.json` on [the customer's 436 machines](customer-machines-at-1-1.md). A site of 48 served nobody for 93 s after its power returned, since its roll call needed a node that took 76 s to read its log.

## Cause

A divided site's own log is cheap to read, because its machine only sorts the records by part. But on one core it shares a loop with the parts, which began their replay as soon as the log had reached their checkpoints.
For each slice of the log, every part applied 32 KB of records in cold code. [Half of the loop's time](where-a-return-goes.md) went to them while the log was read, and two thirds while the missed entries were copied.
The site needs none of that work for a roll call, a vote or a commit.

## Fix

On a machine without spare processors, `Feed` gives nothing to a part that has yet to catch up while the site's log is being read or copied. The part then reads its records from the disk, as any slow part does.
No rule of admission has changed. A node counts only once its log is current, and a part leads or answers only once it has caught up.

The old and the new build took turns on 0.56 of a core, with [the same method](where-a-return-goes.md#the-method). Times run from the process's start. The other nodes' cores were crowded, so there were late answers with both builds.

| | Before, two runs | After, two runs |
|---|--:|--:|
| "Started", s | 10.2, 8.9 | 11.1, 11.6 |
| It has read its log, and answers a roll call, s | 21.7, 18.0 | **14.4, 15.0** |
| It counts, s | 33.5, 29.7 | **17.5, 19.2** |
| The loop's processor seconds until then | 8.8, 8.0 | 2.5, 3.2 |
| It is ready, s | 59.4, 43.9 | 54.1, 61.5 |

The wait for the reading and the wait for the copy were not measured apart, though the second row depends only on the first. A whole site's restart was not measured.

## Cost

The replay is only put off, so the node is ready no sooner, and may be ready later. These runs cannot tell, since the age of the parts' checkpoints differs from one to the next.
A part now decodes from the disk some records that it used to get from memory. While a copy waits for a silent source, the parts wait too.

## What remains

An undivided site's ledger is its log's machine, so `Replay` applies each entry as it reads it, and the node hears nothing until the end.
A roll call's answer needs the hard state, the runs, the last position, the lineage and the members, all of which `Replica` has without the ledger. So `Replay` could make a first pass that gives the machine nothing, and a second that feeds it from the disk.
Between them the node could answer roll calls, but must not take entries, since `Replica.committed` also stands for what the machine has applied. A roll call that concludes on such answers may name that node's log as its floor, and the site would then wait for its replay after all. Model that in `rejoin.pml` first.

**Tests.** `ReturnsTest`, where the undivided case is expected to fail.
