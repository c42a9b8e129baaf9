# Where rights wait

**Problem.** A request that finds too few rights waits on the WAN, and in a cut it is refused. The starting policy made 0.15% of `peak` wait (the prototype's figure), so p99.9 was a WAN trip.
The waits are nearly all in accounts with a few dozen units, which cannot put a useful share at twelve sites. Hot accounts and long cuts want opposite things: move little, or move everything.

**Chosen** (`core/placement`). Deal the balance in layers: seconds of each site's present pace; then a request's worth at a time to wherever it is likeliest to save a wait; a moment of the
whole pace everywhere; three hours of habit; the rest evenly. The first three are refilled at once, if the waits saved are worth the messages. The last two move only a second after a purchase,
or at a review that traffic brings on. Odds start from who bought and from where accounts in general turn up. Notes exist only for accounts in use.
[The comparison](../docs/placement/README.md) has the rivals, four more shapes of demand, and where ours loses: mostly in units moved, which cost no more bytes than few.

## Figures, in the simulator at full scale
One node a site unless said, since three need about 30 GB for `peak` (estimated from a run that ran out at 21).

| Workload | Figure | Goal | Reached |
|---|---|---|---|
| `peak` | Waited on the WAN; p99.9; bytes a request | 0.10%; local; 25 | 0.089%; 4.7 ms; 14.4 |
| `hot-drain`, 3 nodes, the hot account | Yeses that waited; transfers per 1,000; moved per unit | 1.5%; 15; 1.2 | 0.29%; 2.5; 0.98 |
| `partition-2h` | Served; ample units idle; needless `cut_off` | 96%; 10%; 1% | 96.9%; 8.3%; 0.003% |
| The same with iad cut off | Likewise | 95%; 10%; 1% | 96.4%; 8.3%; 0.002% |
| `churn` without its faults | Waited; bytes a request | 10%; 40 | 6.6%; **42.8, missed** |

Every counter was zero in those runs. `churn` with its faults, on 3 nodes a site, **failed** (6.7%, 47.6 bytes; `late` 43,068, `unsettled` 14,596; no wrong answer). That was before the mending of late answers
around faults, which also took `partition-2h` from 27 late to none; it has not been run at full scale since. A suspect (argued) for what stayed unsettled is the limit on IDs for slow links, which an outage or a resent frame could set off on a fast one; both are now guarded against. `peak` is from before that mending too.

On real processes (`hot-drain` at scale 0.1, one node a site, on a machine with more runnable threads than cores) the load went as in the simulator: 13.3% waited, refusals included, against 13.5%,
and none for over 310 ms. The closing audit, which is not scaled, then **failed**: nodes stalled and answered late or with partial balances. It has yet to be run on a quiet machine.

**The floor of `peak`.** 13,071 refusals waited for the steward's proof, and about 10,000 purchases with own IDs (estimated) had to reach it: 0.05% that no placement avoids.
Small customers still wait more than the average: 0.77% of `small`, and 10.4% of `low`, of which about a sixth is a redemption that got a yes. `medium` has 0.001%, and the rest none.

## What was tried
These are from a scratch model at reduced scale: real ledgers, fixed commit times, no faults, and bytes without packets. "Tail" is the `small` and `low` groups of `peak` alone.

| Idea | Result | Kept |
|---|---|---|
| Recall from as many sites as it takes to fill a need | `churn` 6.0% waits, but 1,326 transfers per 1,000 and 74 bytes | No |
| Recall only two requests' worth or more | 1,014 transfers, but tail 1.52% → 1.86% | No |
| Recall extra from the richest site, for next time | No change (1,328) | No |
| Price each recall against the waits that it should save | About 900 transfers, tail 1.50% | Yes |
| A larger reserve in the pool (its odds 0.05 → 0.6) | `churn` 6.0% → 7.1%, tail 1.52% → 1.83%; 4 bytes saved | No |
| Learn which sites are popular, across accounts | `churn` 5.8% → 5.5%, tail 1.56% → 1.43% | Yes |
| Hold 5,000 s of habit / 2 h / 3 h with a tolerance that shrinks with the evidence | `partition-2h` 94.1% / 95.9% / 96.9% (the last also reported sooner) | 3 h |
| Report after spending 1/8, 1/16, 1/32 of a holding | 95.9%, 96.1%, 96.2%; each halving costs `churn` about a byte | 1/10 |
| Review every 60 s instead of 120 s | 96.93% → 96.98% | No |
| Half the cover against a jump in demand | Hot yeses that wait 0.29% → 0.49% | No |
| Name an account in 3 bytes once it has been introduced (`Nicknames`) | `churn` about 70 → 32 bytes | Yes |

Argued only: refusing locally under a lease on "this account is dry" would remove up to a third of the waits in `peak`, but every purchase would first have to revoke it.

## Wrong guesses
- **That the bytes were in the messages.** A packet costs about 130 bytes of headers, and in `churn` nearly every entry sent one to every steward. A busy link now gathers for 15 ms, and help is called for at 360 ms of travel instead of 400 to pay for it.
- **That an ask reaches the steward before the offers that it causes.** Many routes by way of a third site are as short as the direct one. The offered units were lent out again and fetched twice: one request in `churn` took 504 ms with no fault.
  Placement now leaves an account alone for 50 ms after an offer. My first version of that let a stream of offers shut it out for good, and 12% of the hot account's yeses waited.
- **That backing off when a link queues is enough.** On a 50 KB/s link the signal came too late, and requests waited 3.4 s behind the spreading of purchases. With one batch for each confirmed round trip they wait under 300 ms (`BackgroundTrafficTest`).
- **That memory is rows times bytes.** A steward's ledger of 20 million accounts took 3.1 GB, because each shard had outgrown half a region of the collector's. With smaller shards it takes 2.2 GB.

## Not done
- Learning how often buyers are spenders, and the sizes of a new account's requests. It assumes four in five, and single units.
- A purchase that settles while a site is cut off is not spread to it after the heal, until the account is next used.
- Beyond 40,000 purchases waiting at one steward, spreading stops yielding to a slow link. The first megabyte of a backlog of IDs does not yield either.
