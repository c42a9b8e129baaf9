# Room for bursts

**The problem.** On 36 processes and 32 cores, the closing audit had thousands of late answers, and 1,800 calls a second kept 19 cores busy.

**Where the time went.** We read each thread's CPU time, its wait for a core and its wake-ups from `/proc`. Under `racers` the loops took 9.4 cores, the
syncs 2.9 and the injector 0.9; the disk took 35,000 writes a second. With 11 links bringing frames, every site made entries as fast as it might, and at up to 500 a second that is over 0.5 ms of
each node's loop for each. **So entries filled whatever time there was.** The audit then added 7 cores of optimising compiler, and the loops waited for a core as long as they ran.
The profile was flat. We had blamed the links, which were cheap. We did not time single hops.

Each row is one run of `faults` cut to 10 s with no faults, at scale 0.1. `Hiccups` was off, so that nobody was told to retry at 460 ms. These builds were not kept.

| | Draining 10,322 balances: p50 | p99 | Slowest, ms | `late` | CPU s per million |
|---|--:|--:|--:|--:|--:|
| Before (the host took 31 CPU s; at most 8 below) | 518 | 695 | 812 | 5,780 | 980 |
| All five changes below | 376 | 441 | 487 | 0 | 709 |
| But entries 2 ms apart, not 5 | 403 | 625 | 712 | 1,548 | 924 |
| But no compiling at the start | 391 | 492 | 558 | 64 | 868 |
| But a heap that grows, in small pages | 388 | 467 | 501 | 1 | 688 |
| But links no more hurried than before | 384 | 445 | 478 | 0 | 676 |
| But no priorities for the bench and against compilers | 381 | 439 | 477 | 0 | 689 |
| All, and help called from 280 ms of travel, not 330 | 371 | 450 | 479 | 0 | 688 |
| All, with entries 8 ms apart | 371 | 423 | 450 | 0 | 553 |

**Waiting longer for an entry made the answers faster.** Hurrying the links bought nothing, and took a simulated 40 s of `churn` from 43 to 51 bytes a request, so the budgets stay.

**The choice,** since replaced by [a gap that follows idle time](pacing-a-site.md). A fixed 8 ms would slow sites that have time to spare (argued). So the gap grew only with the time by which commits exceed the term's
fastest, up to 8 ms, and not once entries hold 512 requests. The slowest drain has since mostly been under 450 ms.
The audit had late answers in a run from which the host took 344 CPU s, and with [idle compilers](cold-starts.md). `Hiccups` also no longer takes a busy leader for a broken link.

**Kept refusals.** In `faults`, some retries in a partition found no refusal waiting. One had come back 6.6 s later by way of another site, so refusals were kept
for 12 s, not 5, and [now for a minute](after-an-outage.md). They are also kept after 50 ms in the ledger, not 130, since slow commits use up a caller's patience. The retries that were still late [had another cause](crowded-machine.md).

**What is left.** The first quarter second of `peak`, and [restarts and the audit on few cores](crowded-machine.md): see [the runs](past-benchmarks.md#every-workload-on-real-processes).
