# Late answers under random faults

**The problem.** At `3300ba6`, 1,778 of 10,000 seeds had a late answer, and we had only sampled why. Now the check names a cause for each (`Causes`), from the fault
timeline alone, so `bench` reports them too. A cause excuses nothing: `late` counts as before. `./escrow simulate --seed S` shows an example of each.

## What is left
    ./escrow simulate --seeds 10000

At `e7fc41b` **none failed, and 1,004 had a late answer**. A few commits earlier, of 1,010, 217 had one that is not shown to be a limit. A seed can have several causes.
The 383 of `a6c672a` left out racers that a cut caught, which were then excused, and had no handovers. Without those racers it is now about 250.

| Cause | Seeds | Attempts | A limit? |
|---|--:|--:|---|
| `race_cut_short` | 802 | 23,347 | **[Yes](racers.md).** A cut caught a racer's verdict on its way |
| `wider_cut` | 49 | 1,651 | **[Yes](lookalikes.md), as the check reads the contract.** A one-way cut that closes looks like its heal and a step in delay |
| `slow_disks` | 31 | 1,746 | **[The disks'](slow-disks.md).** One sync at a slow site and the trip there do not fit |
| `delay_step` | 18 | 1,945 | **[Yes](lookalikes.md).** Every route to some site grew longer, and for 200 ms that looks like a cut |
| `long_delay` | 11 | 279 | **Yes.** Added travel alone outlasted the caller's timeout |
| `far_cut` | 2 | 105 | **[Yes](lookalikes.md).** News of a cut took over 500 ms, so a step in delay could not yet be ruled out |
| `slack` | 71 | 1,133 | No. Within 80 ms of a delay step, a far cut or a wider cut: the margin that we keep for a busy machine |
| `extra_sync` | 61 | 1,935 | [No](slow-disks.md). A request waits for the sync under way, and may need two commits at a slow site |
| `far_decider` | 21 | 388 | [No](lookalikes.md). A partitioned site cannot get a refusal from a decider over about 175 ms away and back |
| `extra_hop` | 16 | 129 | No, though it is a miss of under 200 ms: units made [one trip too many](racers.md) |
| `unexplained` | 60 | 701 | Not shown to be. Most of those traced had added delay, a long detour, or a cut on a link that was already slow. A few had a change of leader and another fault within a round trip |
| `no_fault` | 0 | 0 | It fails the seed |

**So not every late answer is the network's limit**, and `--seeds` fails only on the last row. The causes are told by when a fault was near, not by tracing
each request, so a limit can hide a flaw of ours in the same second.

## What was removed
Each but the last has a scripted test, which failed before its cure. Of seeds 1 to 1,000, 165 were late at `2f33b06`.

| Cause | Cure |
|---|---|
| A cut soon after a stall, a heal or an election was declared up to 2 s late. This was over half of all | [One clock, kept by beacons](cut-or-hiccup.md) |
| A frame lost several times waited out a timeout that had doubled to seconds | Each packet echoes the last one heard, so a frame that a later packet has overtaken is sent again at once. That costs two bytes, and the timeout is gone |
| A stalled link made every caller at its two ends retry, and a forwarded call failed at the first silence | They wait while beacons show the link to work |
| Added delay or an election was taken for a brief cut, and callers with time to spare were told to retry at 460 ms | `Hiccups` tells them apart |
| Old packets, or a leader that woke without its majority, ended a cut for a moment | Only a fresh echo does; a leader that wakes must commit first |
| A new leader tried a link that had long been cut before it looked for a relay | It knows the route from beacons |
| In a partition, each retry of a racer was bound in its turn, so that none was ever given the refusal | Retries are not bound there |
| A stall outlasted its fault | [Datagrams go round it](round-a-stall.md) |
| A second leader's death took over a second to mend; votes were split | [A pulse, and a tie-break](failover.md) |
| A node that woke spoke for peers who had died, and a leader counted those still starting | Spokesmen ask and get echoes; only ready nodes back a leader |
| A change of leader that was no fault cost a round trip | [A briefing](handing-over.md) |
| An answer that had waited out a pause misled a follower about its leader's clock, and its next calls expired at once | The best reading stands |
| In a site of 20, a retry waited in the client for 8 ms for each other node | A longer gap has more turns |
| Requests that chased purchases, with no fault at all | [See racers](racers.md) |

On real processes, `check/run --duration 170` (68 faults, 176,278 calls, a busy machine) then had no wrong answer and 11 late ones, against 53 before. Eight were racers caught by a cut.
One cure there was for [true retries that met a handover](sending-twice.md).

**Being on time cost three wrong answers.** Seed 4553 said `cut_off` while the only way round a cut link was a 604 ms round trip, which beacons took too long to prove.
A third site that talks to both ends now puts off the verdict. The other two, which 889 seeds chosen for heavy loss or delay found, were also `cut_off` while connected, each under a step of nearly 600 ms. In one it held up
the news of a heal, and in the other it struck a detour. Both cures wait longer, which gave us `wider_cut` and more of `far_cut`. Then 1,303 such seeds had none.
