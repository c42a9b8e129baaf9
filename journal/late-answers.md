# Late answers under random faults

**The problem.** At `3300ba6`, 1,778 of 10,000 seeds had a late answer, and we had only sampled why. Now the check names a cause for each (`Causes`), from the fault
timeline alone, so `bench` reports them too. A cause excuses nothing: `late` counts as before. `./escrow simulate --seed S` shows an example of each.

## What is left
    ./escrow simulate --seeds 10000

At `86fbcbe` **none failed, and 1,067 had a late answer. In 245 one is not shown to be a limit,** which is what `--strict` fails on. A seed can have several causes.
At `e7fc41b` it was 1,004 and about 210, so this is no better. Some flaws went, but [a cut now takes a proof](cut-or-hiccup.md), which is slower after a change of leader, and `slow_disks` is told more narrowly.

| Cause | Seeds | Attempts | A limit? |
|---|--:|--:|---|
| `race_cut_short` | 856 | 29,514 | **[For far racers](racers.md).** A cut caught a verdict on its way. Nearer pairs have since been spared |
| `wider_cut` | 47 | 1,644 | **[Yes](lookalikes.md), as the check reads the contract.** A one-way cut that closes looks like its heal and a step in delay |
| `delay_step` | 19 | 1,929 | **[Yes](lookalikes.md).** Every route to some site grew longer, and for 200 ms that looks like a cut |
| `slow_disks` | 19 | 180 | **[The disks'](slow-disks.md).** One sync at a slow site and the trip there do not fit |
| `long_delay` | 15 | 380 | **Yes.** The caller left before an answer was due, since added travel had extended its time |
| `far_cut` | 2 | 109 | **[Yes](lookalikes.md).** News of a cut took over 500 ms, so a step in delay could not yet be ruled out |
| `slack` | 75 | 1,258 | No. Within 80 ms of a delay step, a far cut or a wider cut: the margin that we keep for a busy machine |
| `extra_sync` | 74 | 3,837 | [No](slow-disks.md). A request waits for the sync under way, and may need two commits at a slow site |
| `far_decider` | 31 | 495 | [No](lookalikes.md). A partitioned site cannot get a refusal from a decider over about 175 ms away and back |
| `extra_hop` | 20 | 396 | No, though it is a miss of under 200 ms: units made [one trip too many](racers.md) |
| `link_step` | 15 | 78 | [No](lookalikes.md). One link slowed, and a third site vouched for its far end too late |
| `unexplained` | 70 | 2,135 | Not shown to be. See below |
| `no_fault` | 0 | 0 | It fails the seed |

Two causes came later. `bystander` is for a redemption that needed no other site's rights, and `absent_decider` for an ID whose site is fenced or has yet to join. Neither is taken for a limit.

**So not every late answer is the network's limit.** The causes are told from the timeline and what the caller got, not by tracing each request, so a limit can hide a flaw of ours in the same second.

The `unexplained` that we traced were of these kinds:
- **A proof of a cut that came late.** A leader changed, a one-way cut closed, or a third site's link was slow. Some of these are limits, but `Lookalikes` looks at only one change at a time.
- **A link that had just stopped being slow.** What is sent next waits behind what was sent before.
- **A long detour, or two steps,** where we guessed at a brief cut and turned callers away early, or did not and answered late.
- **A site that could not commit for 3 s** (seed 4226), while both of its followers copied a checkpoint file by file. It told the others that it was alive all along.

## What was removed
Each but the last has a scripted test, which failed before its cure. Of seeds 1 to 1,000, 165 were late at `2f33b06`.

| Cause | Cure |
|---|---|
| A cut soon after a stall, a heal or an election was declared up to 2 s late. This was over half of all | [One clock, kept by beacons](cut-or-hiccup.md) |
| A frame lost several times waited out a timeout that had doubled to seconds | Each packet echoes the last one heard, so a frame that a later packet has overtaken is sent again at once. That costs two bytes, and the timeout is gone |
| A stalled link made every caller at its two ends retry, and a forwarded call failed at the first silence | They wait while beacons show the link to work |
| Added delay or an election was taken for a brief cut, and callers with time to spare were told to retry at 460 ms | [Only a cut loses datagrams](one-datagram-per-link.md) |
| Old packets, or a leader that woke without its majority, ended a cut for a moment | Only a fresh echo does; a leader that wakes must commit first |
| A new leader tried a link that had long been cut before it looked for a relay | It knows the route from beacons |
| In a partition, each retry of a racer was bound in its turn, so that none was ever given the refusal | Retries are not bound there |
| A stall outlasted its fault | [Datagrams carry what fits](one-datagram-per-link.md) |
| A second leader's death took over a second to mend; votes were split | [A pulse, and a tie-break](failover.md) |
| A node that woke spoke for peers who had died, and a leader counted those still starting | Spokesmen ask and get echoes; only ready nodes back a leader |
| A change of leader that was no fault cost a round trip | [A briefing](handing-over.md) |
| An answer that had waited out a pause misled a follower about its leader's clock, and its next calls expired at once | The best reading stands |
| In a site of 20, a retry waited in the client for 8 ms for each other node | A longer gap has more turns |
| Callers were turned away at 460 ms though delay on another site's link gave them longer | Beacons tell the delay of every link |
| A heal went unnoticed by leaders that had begun during the cut | The end of a cut counts as a break |
| A node that had just been plugged in again took its site for down, and turned callers away at 150 ms | It waits 460 |
| A handover left a forwarded call waiting until the last moment | It gets the usual slack |
| Requests that chased purchases, with no fault at all | [See racers](racers.md) |

On real processes, `testing/blackbox/run --duration 170` (68 faults, 176,278 calls, a busy machine) then had no wrong answer and 11 late ones, against 53 before. Eight were racers caught by a cut.
One cure there was for [true retries that met a handover](sending-twice.md).

**Being on time cost three wrong answers.** Seed 4553 said `cut_off` while the only way round a cut link was a 604 ms round trip, which beacons took too long to prove.
A third site that talks to both ends now puts off the verdict. The other two, which 889 seeds chosen for heavy loss or delay found, were also `cut_off` while connected, each under a step of nearly 600 ms. In one it held up
the news of a heal, and in the other it struck a detour. Both cures wait longer, which gave us `wider_cut` and more of `far_cut`. Then 1,303 such seeds had none.
