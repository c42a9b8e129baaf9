# Late answers under random faults

**The problem.** At `3300ba6`, 1,778 of 10,000 seeds had a late answer, and we had only sampled why. Now the check names a cause for each (`Causes`), from the fault
timeline alone, so `bench` reports them too. A cause excuses nothing: `late` counts as before. `./escrow simulate --seed S` shows an example of each.

## What is left
    ./escrow simulate --seeds 10000

At `a6c672a` **none failed, and 383 had a late answer** (3.8%, from 18%). A seed can have several causes.

| Cause | Seeds | Attempts | A limit? |
|---|--:|--:|---|
| `slow_disks` | 87 | 4,215 | **The disks'.** A yes must be synced by a majority at each site that it needs. We take up to twice that, since one entry is in flight at a time |
| `delay_step` | 50 | 2,851 | **Yes, from 200 ms.** A step in delay is a gap as long, and a gap must be answered as a cut. Smaller steps count too: from 120 ms for the slack that we keep, and below that if a request's time runs out in the gap |
| `stall` | 65 | 4,745 | **TCP's.** A packet lost or delayed in a fault holds up its connection after the fault, for up to three round trips. Another transport could do better |
| `far_decider` | 29 | 569 | **Yes, from a round trip of 200 ms**; from about 140 it is our slack. A partitioned site must forward a minted ID. A yes is kept for the retry, but a kept refusal could follow a yes given meanwhile |
| `long_delay` | 13 | 314 | **Yes.** Added travel alone outlasted the caller's timeout |
| `far_cut` | 11 | 185 | **Yes.** On a long route, a cut's first second leaves a gap that a step in delay could make too. Either some answers are late or some are wrong |
| `wider_cut` | 68 | 4,040 | **Yes.** When a one-way cut closes the other way too, that looks like its heal followed by a step in delay |
| `slow_failover` | 57 | 1,610 | No. Elections after a brief reign are slow [on purpose](one-core.md); a slow leader hands over only after 0.6 s; a site whose majority is still starting does not fall silent |
| `rival_id` | 32 | 478 | No. In a cut, an ID waits behind its own attempt for another amount, whose site is gone |
| `extra_hop` | 28 | 421 | No, though it is a miss of under 200 ms: units made [one trip too many](racers.md) |
| `unexplained` | 44 | 1,063 | Not shown to be. Those traced had two faults at once, or a cut of under 50 ms |
| `no_fault` | 0 | 0 | It fails the seed |

**So not every late answer is the network's limit**, and `--seeds` fails only on the last row. The causes are told by when a fault was near, not by tracing
each request, so a limit can hide a flaw of ours in the same second.

## What was removed
Each but the last has a story in `FoundBySeedsTest`, which failed before its cure. Of seeds 1 to 1,000, 165 were late at `2f33b06`.

| Cause | Cure |
|---|---|
| A cut soon after a stall, a heal or an election was declared up to 2 s late. This was over half of all | [One clock, kept by beacons](cut-or-hiccup.md) |
| A frame lost several times waited out a timeout that had doubled to seconds | Each packet echoes the last one heard, so a frame that a later packet has overtaken is sent again at once. That costs two bytes, and the timeout is gone |
| A stalled link made every caller at its two ends retry, and a forwarded call failed at the first silence | They wait while beacons show the link to work |
| Added delay or an election was taken for a brief cut, and callers with time to spare were told to retry at 460 ms | `Hiccups` tells them apart |
| Old packets, or a leader that woke without its majority, ended a cut for a moment | Only a fresh echo does; a leader that wakes must commit first |
| A new leader tried a link that had long been cut before it looked for a relay | It knows the route from beacons |
| In a partition, each retry of a racer was bound in its turn, so that none was ever given the refusal | Retries are not bound there |
| Requests that chased purchases, with no fault at all | [See racers](racers.md) |

On real processes, `check/run --duration 170` (68 faults, 176,278 calls, a busy machine) then had no wrong answer and 11 late ones, against 53 before. Eight were racers caught by a cut.
One cure there was for [true retries that met a handover](sending-twice.md).

**Being on time cost three wrong answers.** Seed 4553 said `cut_off` while the only way round a cut link was a 604 ms round trip, which beacons took too long to prove.
A third site that talks to both ends now puts off the verdict. The other two, which 889 seeds chosen for heavy loss or delay found, were also `cut_off` while connected, each under a step of nearly 600 ms. In one it held up
the news of a heal, and in the other it struck a detour. Both cures wait longer, which gave us `wider_cut` and more of `far_cut`. Then 1,303 such seeds had none.
