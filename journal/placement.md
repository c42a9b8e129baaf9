# Where rights wait

**Partly superseded** by [when a purchase is spread](spreading-purchases.md), which also lengthens the three hours of habit to eight.

**Problem.** A request that finds too few rights waits on the WAN, and in a cut it is refused. The starting policy made 0.15% of `peak` wait (the prototype's figure), so p99.9 was a WAN trip.
The waits are nearly all in accounts with a few dozen units, which cannot put a useful share at twelve sites. Hot accounts and long cuts want opposite things: move little, or move everything.

**Chosen** (`core/placement`). Deal the balance in layers: seconds of each site's present pace; then a request's worth at a time to wherever it is likeliest to save a wait; a moment of the
whole pace everywhere; three hours of habit; the rest evenly. The first three are refilled at once, if the waits saved are worth the messages. The last two move only a second after a purchase,
or at a review that traffic brings on. Odds start from who bought and from where accounts in general turn up. Notes exist only for accounts in use.
[The comparison](../docs/placement/README.md) has the rivals, four more shapes of demand, and where ours loses: mostly in units moved, which cost no more bytes than few.

## Figures, in the simulator at full scale
With 3 nodes a site, and every counter zero. [The commits](past-benchmarks.md#the-simulator).

| Workload | Figure | Goal | Reached |
|---|---|---|---|
| `peak` | Waited on the WAN; p99.9; bytes a request | 0.10%; local; 25 | 0.089%; 8.3 ms; 14.6 |
| `hot-drain`, the hot account | Yeses that waited; transfers per 1,000; moved per unit | 1.5%; 15; 1.2 | 0.26%; 2.4; 0.98 |
| `partition-2h` | Served; ample units idle; needless `cut_off` | 96%; 10%; 1% | 96.9%; 8.3%; 0.002% |
| The same with iad cut off, on one node a site | Likewise | 95%; 10%; 1% | 96.4%; 8.3%; 0.002% |
| `churn` | Waited; bytes a request | 10%; 40 | 6.7%; **50.5, missed** |
| The same without its faults, on one node a site | Likewise | 10%; 40 | 6.6%; **46.7, missed** |

On real processes (`hot-drain` at scale 0.1, one node a site, on a machine with more runnable threads than cores) the load went as in the simulator: 13.3% waited, refusals included, against 13.5%,
and none for over 310 ms. The closing audit, which is not scaled, then **failed**: nodes stalled and answered late or with partial balances. It has yet to be run on a quiet machine.

**The floor of `peak`.** 13,072 refusals waited for the steward's proof, and about 10,000 purchases with own IDs (estimated) had to reach it: 0.05% that no placement avoids.
Small customers still wait more than the average: 0.77% of `small`, and 10.4% of `low`, of whose yeses 6.1% wait, purchases included. `medium` has 0.001%, and the rest none.

## Where the bytes of `churn` go
They were once 42.8 without faults. Then far requests were given packets of their own, to leave [slack for real machines](gathering-rights.md), and nobody measured again.

| Bytes a request, with faults | |
|---|--:|
| Headers of 9,700 packets a second, half of them TCP's and TLS's | 16.3 |
| Callers' own IDs, 20 bytes each | 12.7 |
| Asks, and the help, offers, releases and news of races that they set off | 9.9 |
| Reports, recalls, returns and loans | 6.9 |
| Beacons | 2.1 |
| Copies, borrowing and records' lengths | 2.6 |

| Idea | Bytes | Kept |
|---|---|---|
| One timer for a link's next packet, set by what the most pressing request can spare. There were two, and the slower often sent an empty packet | 49.9 → 44.1 in the first 30 s | Yes |
| A return names no account, since recalls are answered in order; shorter forms for one unit and for the usual report | −3.0 | Yes |
| Gather for 20 ms instead of 15 | −3, argued | No: it spends slack that real machines need |
| Send a lane's position only now and then; shorter fields | −2, argued | Not built |
| Fold the account's nickname into the ID's fingerprint | −2, argued | No: it leaves 104 bits to tell an account's IDs apart |
| Call for help by nickname | −2, argued | No: a holder whose first loan is on its way could not pledge it |

All four together would still miss 40 with faults. Half of the asks are paid from the pool, so the help called for them is wasted, but the asker cannot know that in time.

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

## Requests that are far too large

**Chosen.** An ask for more than 1/64 of the balance counts as an average request until it is granted. Once an account has made six requests,
no request counts for more units than its whole habit.

Rights are dealt in lots, whose size follows the average request. Every ask used to count in full, so one refused request for 2^53 units made a lot
larger than the balance. Two of twelve busy sites then held nothing for an hour. Now none of the next hour's 43,200 requests waits (`LayeredTest` has a shorter case).

The first version made every ask wait for its grant before it counted in full. The average rises while a batch is granted, so that
undercounted a new account's first burst: `bursts` had 10.84% of its yeses wait over five seeds, against 10.70% with the threshold.

These are the runs of `testing/tools/compare-placement`, just before and after this change and the [bounds on one account](hostile-tenants.md).

| | `peak` | `hot-drain` | `churn` | `silence` | `bursts` | `swing` | `uneven` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Yeses that waited, %, before | 0.0637 | 0.296 | 5.79 | 9.24 | 10.8 | 0.106 | 1.24 |
| After | 0.0638 | 0.296 | 5.70 | 9.23 | 11.0 | 0.106 | 1.20 |
| Transfers per 1,000, before | 18.5 | 4.89 | 875 | 248 | 140 | 36.3 | 513 |
| After | 18.5 | 4.89 | 873 | 248 | 141 | 36.3 | 512 |

`bursts` varies from seed to seed: over 20 seeds its mean is 11.00% before and 10.98% after. Both two-hour cuts serve as much as before, 96.4% and 96.1%.

## Wrong guesses
- **That the bytes were in the messages.** A packet costs about 130 bytes of headers, and in `churn` nearly every entry sent one to every steward. A busy link now gathers for 15 ms, and help is called for at 360 ms of travel instead of 400 to pay for it.
- **That an ask reaches the steward before the offers that it causes.** Many routes by way of a third site are as short as the direct one. The offered units were lent out again and fetched twice: one request in `churn` took 504 ms with no fault.
  Placement now leaves an account alone for 50 ms after an offer. My first version of that let a stream of offers shut it out for good, and 12% of the hot account's yeses waited.
- **That backing off when a link queues is enough.** On a 50 KB/s link the signal came too late, and requests waited 3.4 s behind the spreading of purchases. With one batch for each confirmed round trip they wait under 300 ms (`BackgroundTrafficTest`).
- **That memory is rows times bytes.** A steward's ledger of 20 million accounts took 3.1 GB, because each shard had outgrown half a region of the collector's. Smaller shards made it 2.2 GB, and [rows are now packed](account-rows.md).

## Not done
- Learning how often buyers are spenders, and the sizes of a new account's requests. It assumes four in five, and single units.
- A purchase that settles while a site is cut off is not spread to it after the heal, until the account is next used. [The steward keeps its share](waits-on-the-wan.md) until then.
- Beyond 40,000 purchases waiting at one steward, spreading stops yielding to a slow link.
