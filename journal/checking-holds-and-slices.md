# What the independent check found in holds, slices and the new checkpoints

Status: current.

Holds, the sliced ID index, incremental checkpoints, recycled log files, stream checksums and public-key tokens all landed within an hour, each tested only by its author.
A tester who wrote none of them read their code, added [promises P129 to P143](../testing/blackbox/PROMISES.md#holds-slices-and-public-keys), and ran them on real processes.
**Every find was in holds, and came from reading the code or its author's notes.** The random runs found no wrong answer, even on the code that had two. So each suspicion became a spot with a staged race.

## A refusal that counted a released hold

The author's journal admitted that a steward could count a hold together with spending that followed its release, and the contract had been worded to allow that.
`spot refusal_counts_a_released_hold` slows two links to the steward, and got the wrong refusal six times in six. [It is cured](holds.md).

The spot's first form passed, wrongly. It redeemed all 50 units at the steward, which had already lent 15 away, so that redemption waited until the release had been heard. Redeeming 10 exposed the bug.
The judge's first form could not have seen it either, since it counted every hold that was open at any time in the call. It now wants one instant at which too little was available.

## A capture after a 404

The contract makes a lookup's 404 final for every attempt whose caller had given up. A redemption carries its age, and the ledger drops it if a 404 has overtaken it. A capture carries none.
In `spot paused_node_captures_after_a_404` one of each waits at a paused follower, and only the capture was charged. A caller who trusted the 404, and billed the job under a new ID, paid twice.

A capture that crosses a slow link is safe, because a forwarded call expires (`spot capture_after_a_404`). There were two cures, and the second was built, because it changes no format.

| Cure | Cost |
|---|---|
| Give a capture an age, and refuse it as stale | A field in the log's format, and the node's handling of stale attempts for a second kind of request |
| Have a lookup say 503 while the ID has an open hold | A lookup of a running job is never answered, and each lookup reads a second key |

## Two stalls in a cut

- **A capture waits behind a lease.** A far site may repeat a `cut_off` under a lease, and a redemption revokes that lease before it is charged. A capture only waited for it, which took 10.4 s (`spot capture_after_a_far_refusal`). It now revokes the lease too.
  The same rule still makes a capture `unavailable` for some tens of milliseconds, with no fault, while a redemption under its ID is parked.
- **A far hold's yes is not kept.** In a partition the caller is told to retry before a far site's answer can come. A redemption's late yes is kept for that retry. An open hold's is not, since it may have closed, so every retry is too early (`spot far_hold_in_a_cut`).

## What held

All runs used `testing/blackbox/run --lab --reuse`, on four cores for all nodes and callers. The nodes had no start-up cache.

| Aim | Options | Calls, and ballast | Faults | Wrong answers |
|---|---|--:|--:|---|
| Holds | `--seed 301 --holds 25`, with cuts, lost leaders and old disks | 36,922 | 19 | None |
| Slices | `--seed 302 --nodes 9 --holds 15 --ballast 4000`, with all three owners of a slice killed | 62,374 and 620,000 | 16 | None, but see below |
| Recycled log files | `--seed 303 --disks --holds 15 --ballast 20000`, with old and empty disks and a blackout | 101,879 and 4,900,000 | 8 | None |
| Checkpoints | `--seed 304 --disks --holds 10 --ballast 14000`, with six losses of power in a checkpoint | 144,188 and 3,290,000 | 18 | None, but see below |
| Stream checksums | `--seed 305 --retention 60`, with failovers in cuts, and old disks and indexes | 53,053 | 47 | None, and no site was stopped |
| Slices and relays, with no ballast | `--seed 306 --nodes 9 --holds 15`, with lost owners, broken links and slow disks inside the site | 66,964 | 31 | None |
| Holds, after the cure of the refusal | `--seed 307 --holds 25`, with cuts, delays, loss and wrong clocks | 51,979 | 29 | None |

In `spot full_steward_recovers`, a steward with a disk of 72 MB got a backlog of 400,000 IDs, and was restarted. It had exact books 79 s after the heal. Public-key tokens met every rule of their page.

**Runs 302 and 304 failed, on `not_ready`,** and 302 also on three accounts of the ballast's audit, whose refusals did not come in time. In those and in 303, a restarted node called itself ready, took callers, fell behind, and was unready again 3 to 7 s later.
In 304 that cost the site its majority several times, and the backlog grew to 800,000 calls. The cores were full, so this shows only that a cold node cannot catch up without spare cores. It did not happen in run 306. Whether it happens under load on cores of its own is not known.

**The check had two faults of its own.** It crashed on a cluster of one site. And `kill_in_a_checkpoint` first looked in the wrong folder, so in 302 and 303 it killed nothing; it now says when that happens.
