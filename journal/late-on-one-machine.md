# The last late answers of `faults` and `churn`

**Decision.** Nothing was changed. What is left in the simulator comes from stalls of the machine and from slow disks, and neither cure that we built made it less.

## The problem
With `./escrow bench workloads/faults.json --nodes 3 --tls --scale 0.1`, 34 answers per million were late at `6394f50`, and 2 in `churn`. The examples were retries in a partition that were told to retry again, and answers just over 200 ms.

We simulated both files at that scale on [charged machines](charging-for-work.md) with two cores, set to resemble processes on one large machine: 25 µs a packet, work at 0.6, and a stall every 2 s.
`faults` had 23 late answers of 11.6 million, and `churn` 12 of 1.8 million. To see rare causes we also ran `faults` with three times its nearly empty accounts' load, little other load, and restarts 4 s slower.

| Late answers | Cause |
|---|---|
| Local yeses and `unavailable` at 200 to 330 ms, in a burst at one node: 20 of the 23 | Their timing fits one stall of about 200 ms while the site was partitioned |
| One or two `unavailable` at 201 to 215 ms | A call that waits for another site must wait 150 ms, so a stall of about 40 ms at that moment is too long. A real run of twelve single nodes had six of these, up to 238 ms |
| Purchases and refusals at 520 to 880 ms | fra's slow disk was part of its only majority, since another node was down: see [slow disks](slow-disks.md) |
| A retry that is told `unavailable` after only 40 to 80 ms, about 1.08 s into a cut: about one a run | We infer that the steward declared the cut just before the asking site did, which then may not pass its `cut_off` on |

The last row is the only retry told to retry again that we met with a cause of ours. **The simulator does not show 34 per million,** so most of those probably come from what it lacks: 36 processes that share cores, and restarts that take them all.

## What we tried
The first column is the amplified `faults` with three stalls a second, one run each. The second counts seeds with a late answer that is no proven limit, in `./escrow simulate --seeds 1200 --from 2000 --machine two-core`.

| | Late | Seeds |
|---|--:|--:|
| **As it is** | 54 | 56 |
| Time a partitioned site's 150 ms to the millisecond, not to the 10 ms tick | 60 | |
| Try any parked redemption again that comes back undecided, not only as a cut is declared | 52 | 59 |

The exact timer gains 5 ms of slack on average, which few stalls fall within, and costs a wake-up and a packet for each answer. The retry is a few lines shorter, but did not help.
