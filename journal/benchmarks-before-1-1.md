# The benchmarks before release 1.1

Status: a record. This was `BENCHMARKS.md` at `ac67605f`, so "the present ledger" is that release's, and "the previous release" is `d183e898`.

Every run has syncs on and checks every answer. Runs on real processes have TLS on unless they say otherwise. **No run below that reached its verdict overspent, lost, charged twice or wrongly refused anything.**
Waits are in milliseconds from the time when a call was due. CPU is the seconds that all nodes together spend on a million redemptions. An answer is *late* after 500 ms, or 200 in a partition.

Only [the peak](#the-peak), [one site](#one-site-beside-its-peers), [the faults at 12 sites](#a-cut-and-other-faults-at-12-sites), [the runs on separate machines](#the-whole-customer-on-separate-machines), [the simulated small machines](#small-machines-simulated) and [the ledger's checks](#the-ledgers-checks) were measured on the present ledger. The other sections are of the previous release, `d183e898`, or of builds before it, and have not been measured again.
[The journal](past-benchmarks.md) has every earlier run with its commit.

## The peak

This is 400,000 redemptions a second on 2 million accounts, 60,000 of them on one account. 12 sites of 3 nodes, their load and the delays of `workloads/wan-12.json` all share one quiet 32-core virtual machine with one disk.

    ./escrow train
    ./escrow bench workloads/peak.json --nodes 3 --tls

The two builds took turns, three times each, with new data for every run. **All six runs fail, and one of the present ledger collapsed.** The other five fail only on late answers: nothing was overspent, lost, charged twice, wrongly refused or left unsettled.
The load lasts 150 s. The waits leave out its first 30 s, which run at about half the rate; the counts of late answers include them. A dash stands for a figure that the collapsed run did not report.

| | Target | The present ledger, at `b823e5b5` | The previous release | Verdict |
|---|--:|--:|--:|---|
| p50 | 4 | **Collapsed**; 11.0; 10.3 | 13.6; 13.2; 15.6 | **Missed** |
| p99 | 10 | **Collapsed**; 259; 34 | 291; 79; 239 | **Missed** |
| p99.9 | 20 | **Collapsed**; 391; 85 | 764; 138; 420 | **Missed** |
| p99 of the calls that waited for no other site | | –; 255; 33 | Not reported | |
| Their p99.9 | | –; 384; 58 | Not reported | |
| Calls that waited for another site | 0.06% | 0.096% | 0.070%, of redemptions alone | **Missed** |
| Their p50 | | –; 267; 247 | Not reported | |
| Their p99.9 | | –; 5,063; 429 | Not reported | |
| Late, of 53 million | 0 | **Collapsed**; 17,399; 757 | 660,246; 5,194; 24,541 | **Missed** |
| Of those, counted in the first 15 s | 0 | 2; 1; 0 | 484,377; 5,156; 11,386 | **Missed** |
| In the rest of the load | 0 | **Collapsed**; 17,315; 0 | 175,869; 38; 13,155 | **Missed** |
| After the load | 0 | –; 83; 757 | 0; 0; 0 | **Missed** |
| CPU | 18 | –; 48.8; 49.8 | 47.2; 48.2; 45.7 | **Missed** |
| Bytes between sites, for each call | 25 | –; 24.7; 24.99 | 25.4; 25.4; 25.2 | Met |
| Bytes written to disk, for each call | 500 | –; 940; 950 | 1,510; 1,560; 1,480 | **Missed** |
| Data left, GB | | 36; 39; 39 | 25; 26; 26 | |
| Opening the accounts, s | 15 | 75; 60; 71 | 59; 55; 52 | **Missed** |
| The host's delay, CPU seconds | | 335; 2.1; 2.3 | 147; 6.1; 3.1 | |

**The two builds' ranges of p99.9 overlap, so these runs do not prove a shorter tail.** The present ledger has a lower median and a far better cold start. It also writes the feed of events, which the previous release lacks, and takes about 4% more CPU.

- **Its first run fell behind between 45 and 60 s, and never recovered.** The host was busy during that run. We stopped it 150 s after the load, with 10.7 million calls unanswered and 64 million violations. We take those to be late or unsettled calls, but a run that is stopped does not list their kinds.
- **Its second run slowed down after 105 s, on a quiet host.** Until then no local call at the peak had taken over 100 ms. It had recovered by the end of the load. We have not traced the cause.
- Its third run had no late answer until the closing audit.
- In the previous release's first run the driver fell behind, and sent 489,000 calls well after they were due.

Most slow local calls [wait for a steward's leader, whose loop has little slack](the-stewards-loop.md) on so crowded a machine. Most of the machine's memory was written once before the first run, in case its first use is slow.

The host's delay is the time that the virtual machine's cores waited for real ones. For both builds, the bytes written are the block device's count, and the opening is timed by the progress lines. No peer serves this workload, since none answers at a site that is cut off.

## The ledger's checks

| What | Command | Result |
|---|---|---|
| Planted bugs that a test notices | `testing/tools/planted-bugs` | 132 of 135 in one hunt, and [the other three afterwards](seeds-and-planted-bugs-of-release-1.md#the-planted-bugs) |
| Random seeds with a wrong answer | `./escrow simulate --seeds 500 --from 52000001`, and 700 more plain ones | [None of 3,200.](seeds-and-planted-bugs-of-release-1.md#the-seeds) One left requests unsettled |
| Plain seeds with a late answer that is no proven limit | The same | **16 in 100,** against a target of 0.3. [Nearly all are near faults](lateness-by-cause.md) |
| The promises, on real processes under faults | `testing/blackbox/run` | [Some promises of time are broken](../testing/blackbox/RESULTS.md) |

## One site beside its peers

**One site is slower than in the previous release, and misses every target.** Three replicas and their load share 8 cores of a quiet 32-core virtual machine. The four systems ran one after another, **once each.**

    taskset -c 0-7 testing/tools/one-site throughput http

| | Target | escrow, at `13b9de0e` | The previous release | PostgreSQL 15 | Valkey 9.1 |
|---|---|--:|--:|--:|--:|
| A flood on 2 million skewed accounts, thousands a second | 2.5 times the best peer | 514 | 661 | 294 | 174 |
| Its p99.9 | Half of PostgreSQL's | 117 | 103 | 120 | 129 |
| Its CPU | | 8.9 | 7.0 | 21.1 | 10.2 |
| A flood on one account, thousands a second | 2.5 times the best peer | 580 | 833 | 497 | 272 |
| Its CPU | | 8.6 | 6.1 | 9.9 | 6.4 |
| p99.9 at 33,000 a second | 8 | 83, then 72 | 12, then 16 | 27 | 71 |
| Its CPU | 22 | 140, then 84 | 39, then 36 | 84 | 26 |
| HTTPS, thousands a second | Twice the previous release | 64 | 79, then 85 | | |

escrow's two spells at 33,000 a second directly follow its floods. We suspect that [the nodes' warm-up](warming-up.md#what-it-costs) ran during them, but did not check. Our time limit cut off the present build's second spell of HTTPS, and the count of its HTTPS answers by result.
The host kept PostgreSQL's cores waiting for 21 s, against under 2 s for the others. It carried [372,000 and 554,000 skewed calls a second](past-benchmarks.md#the-previous-release-beside-its-peers) on another machine.

Each peer subtracts the units and records the ID atomically, in batches of thousands, and answers once its primary and one replica have synced. Their drivers are not in this repository.
The peers have no TLS or tokens, and [some other advantages](cpu-per-redemption.md). TigerBeetle was not among them.

## A cut and other faults at 12 sites

All 36 nodes and their load share one 32-core virtual machine. Each row is one run, and **all three miss the target of 10 late answers in a million.** [The journal](stalls-in-a-cut.md) has the details.

| Workload, with `--nodes 3 --tls` | Build | The host's delay, CPU s | Result |
|---|---|--:|---|
| `peak-cut.json` at its full rate, shortened to 310,000 accounts and a cut of 20 s | `13b9de0e` | 3 | **148,599 late** of 14.2 million. 12 came before the heal, and 144,000 in the 4 s after it |
| `faults.json --scale 0.1` | `9cdb0c60`, with two small patches | 1,865 | **It collapsed,** with 7.7 million late attempts for 11.6 million requests, and 17,858 `unsettled` |
| `churn.json --scale 0.1` | The same | 594 | **It collapsed,** and reached no verdict in 380 s |

**`churn` no longer collapses, but still fails on late answers.** Release 1.0 and `fb6697bd` took turns, three times each, without TLS, on a 32-core AMD EPYC virtual machine that ran nothing else. We stopped a run once it had over 120,000 violations, so none of 1.0's reached its verdict.

    ./escrow train
    ./escrow bench workloads/churn.json --nodes 3 --scale 0.1

| | Target | `fb6697bd` | Release 1.0 |
|---|--:|--:|--:|
| Second at which the load of 180 s was stopped | | Never | 78; 114; 76 |
| Unsettled | 0 | 0; 0; 0 | |
| Late | 0 | **19,901; 20,508; 9,587** | |
| Of those, in the closing audit | 0 | 4,949; 3,951; 5,122 | |
| Median failover, ms | | 226; 286; 1,307 | |
| Longest failover, s | | **34; 39; 18** | |
| The host's delay, CPU seconds | | 3; 5; 2 | 135; 3; 2 |

A failover lasts until the site says yes again, also where the workload has stopped most or all of its nodes. `faults.json` and `peak-cut.json` have not been run in full since release 1.0.

## The whole customer on separate machines

**The customer's 436 machines carry the peak if three at each site have two cores. With one core each they carry half of it.** Every run misses the targets for p99.9 and late answers.

Each node had a virtual machine of its own, in 12 sites of 20 to 60. The machines differed twofold in speed, lost varying shares of their time to their hosts, and talked through tunnels that used their own cores.
Each row is one run with a nearly empty store, and the delays of `workloads/wan-12.json`. `testing/tools/machines/play --help` shows how to repeat it, and `testing/tools/peak-on-sites --rates` makes the lower rates.

| `peak.json` on | Build | Redemptions a second | p50 | p99 | p99.9 | Late per million | Unsettled |
|---|---|--:|--:|--:|--:|--:|--:|
| The target: 436 of one core | | 400,000 | 40 | | 150 | 10 | 0 |
| 400 of one core and 36 of two | `b823e5b5` | 400,000 | 29 | 186 | 375 | 1,800 | 0 |
| 436 of one core | `b823e5b5` | 160,000 | 29 | 168 | 661 | 3,100 | 0 |
| The same, with a tenth of the accounts in use | `b823e5b5` | 200,000 for 45 s, which it carried, and then 240,000, which it did not | 38 | 18,645 | 26,870 | 344,000 | 7,027 |
| 436 of two cores | An earlier one, whose busiest site fell behind | 400,000 | 32 | 60,064 | 84,476 | 581,000 | 0 |

Only the stewards' leaders are nearly full. In the mixed run, iad took about 80,000 calls a second. Its leader used 1.4 of its two cores, its fronts about 62% of their one, and its followers 43%. Opening the 2 million accounts took 133 s there, and 165 s on one core.
Over half of that run's late answers came in the load's first six seconds. [The journal](whole-customer.md) has the causes and the earlier runs.

**Under faults at the full rate, more answers are late than with the earlier ledger.** This is `faults.json` on 12 sites of 12 two-core machines. The load fell behind at times in both runs. The present ledger left nothing unsettled.

| | Target | About `94af7fb2` | A build before the previous release |
|---|--:|--:|--:|
| Late per million | 500 | **97,000** | 24,400 |
| p50, p99, p99.9 | | 30, 5,186, 32,129 | 25, 4,461, 27,951 |

## One site of one-core machines

**Twenty such machines carry 95,000 to 110,000 calls a second when there is no other site, against a target of 107,000. Sixty carry no more.** The calls are the peak's mix, on 200,000 accounts. Each cell has two runs on different machines, of about `94af7fb2` and of `b823e5b5`.
The load rose in steps of 15,000 or more. A step counts as carried if 99% of it was served and the median second's slowest call took under 500 ms.

| Nodes | Carried | At 50,000: p50 | p99.9 | Late under that load, of 3 million | Late in its closing audit |
|--:|--:|--:|--:|--:|--:|
| 3 | 65,000; 80,000 | 32; 24 | 222; 99 | 0; 0 | 29,431; 33,109 |
| 20 | 95,000; 110,000 | 53; 47 | 610; 221 | 541; 61 | 7,832; 6,215 |
| 60 | 95,000; 95,000 | 26; 35 | 171; 153 | 0; 144 | 1,587; 13,145 |

In the first run on 20 nodes, a load machine lost most of its time to its host. Pushed beyond their capacity, three of the sites left requests unsettled, and a fourth did not finish its audit. The plots show the second runs.

![Capacity against nodes, on real machines](../docs/plots/machines-capacity.svg)
![p99.9 against nodes, on real machines](../docs/plots/machines-waits.svg)
![Each role's share of its core, on real machines](../docs/plots/machines-roles.svg)

## Small machines, simulated

**These figures are simulated, and [real sites of 20 and 60 carry less](#one-site-of-one-core-machines).** Every node has one core, machines differ twofold in speed, and lookups cost what they do with a day of request IDs. Ten clients share each site's calls. [The journal](measuring-capacity.md) lists the costs that are assumed.

A site's capacity is the highest rate at which p99.9 is under 150 ms and every follower keeps up. Each cell has the median of three seeds and their range, in thousands a second, on a plain network.

```sh
./escrow capacity workloads/one-site.json --ids minted --seconds 2 --threads 2 --csv runs.csv   # 5 GB a thread
testing/tools/capacity-plots docs/plots/capacity runs.csv && testing/tools/plot docs/plots/capacity{,-waits,-roles}.csv
./escrow capacity workloads/one-site.json --ids uuid --weight 5 --threads 2 --csv own.csv       # drawn as capacity-own
```

The figures for own IDs include a steward's duplicate index. From protocol version 13 a cluster of one site keeps none, so to repeat them, add an idle second site to the workload.

| Nodes | Minted IDs | Against 3 nodes | Target | What fills first | Own IDs, with `--weight 5` |
|--:|--:|--:|--:|---|--:|
| 3 | 68 (68–81) | | | The leader | 44 (43–50) |
| 9 | 147 (140–161) | 2.2 times | | A front | 93 (84–97) |
| 20 | 220 (210–241) | 3.2 times | 3 | A front | 140 |
| 60 | 245 | 3.6 times | 4: **missed** | The slowest follower | 168 (161–183) |

Sixty nodes were run only at 245,000 and 255,000. One seed carried both and one the first. The third had a p99.9 of about 175 ms at both, so the plot has no worst seed there.
With own IDs, 20 nodes carry 3.2 times what three do, and 60 nodes 3.8 times, which also **misses** the 4. The slowest node that holds a slice of the duplicate index fills first.

![Capacity against nodes](../docs/plots/capacity.svg)
![p99.9 against the rate](../docs/plots/capacity-waits.svg)
![Each role's share of its core](../docs/plots/capacity-roles.svg)

Those plots are for minted IDs, and these for own IDs.

![Capacity against nodes, with own IDs](../docs/plots/capacity-own.svg)
![p99.9 against the rate, with own IDs](../docs/plots/capacity-own-waits.svg)
![Each role's share of its core, with own IDs](../docs/plots/capacity-own-roles.svg)

The next table is for two seconds of `peak` on its 436 machines, with 3,401 accounts and one call simulated for every five. Each row is one run, and neither had a wrong answer. The targets are a p50 of 40 ms, a p99.9 of 150, and 10 late answers per million.

```sh
./escrow simulate workloads/peak.json --excerpt 2 --accounts 1000 --scale 0.2 --weight 5 --clients 10 --full-store --machine one-core
```

| `--machine` | p50 | p99.9 | p99.9 without WAN waits | Late per million | Busiest leader |
|---|--:|--:|--:|--:|--:|
| `plain-one-core` | 17 | 345: **missed** | 32 | 4 | 41% |
| `one-core`, whose packets cost 100 µs | 31 | 397: **missed** | 75 | 18: **missed** | 89% |

With so few accounts, 0.32% of the calls wait for another site, so the overall p99.9 is such a wait. Both runs preceded the slicing of the duplicate index, and had one of its nodes 100% busy. [A later run with 20 nodes a site](sliced-index.md#the-leaders-packets) had no late answer on the costly network.

## Builds before the previous release

**These figures predate the previous release, whose fixes made the peak slower.** They are the latest that we have of their kind, so take them as optimistic.

### Faults on one machine

| What | Command, after `./escrow bench` | Machine | Result |
|---|---|---|---|
| A leader is killed every 8 s, at 80,000 a second | `workloads/failover.json`, [shortened to seven kills](unnoticed-failures.md#the-figures) | 10 idle cores | In three runs, answers resume after 71 to 79 ms at the median and 95 at worst. The targets are 60 and 120. After a hang they take 284 to 391 ms |
| Nine nodes of three sites restart in turn, at 20,000 a second | `workloads/restart.json --scale 0.5 --restart-at 15` | 8 idle cores | 956, 127 and 79 answers are late under load, and the longest takes 1.7 s. The target is none |
| A node starts on an empty disk, with 2 million accounts | `workloads/catch-up.json` (no TLS) | 5 busy cores | It serves after 5.5 s, and after 8.2 in an earlier run |

![The slowest wait through a kill](../docs/plots/kill.svg)

[The journal](unnoticed-failures.md#the-figures) has the same plot for a hang, a rolling restart and a site's return.

### Capacity

| What | Command | Machine | Target | Result |
|---|---|---|---|---|
| Stored IDs | [In the journal](a-day-of-ids.md) | One node on four cores | A day's on 4 GiB | 2.1 billion in 26.8 GB and a heap of 3.3 GiB, serving 107,000 a second with a p99 of 7. A day [needs 16 GiB with 3 nodes, and 4 GiB with 20](../docs/sizing.md#slices), by extrapolation. **Missed** on the nodes of a busy duplicate index |
| Accounts in 4 GiB | `testing/tools/one-site accounts` | 8 busy cores | 20 million | 20 million, in 2.6 GiB |
| An idle node | `testing/tools/one-site idle` | 2 busy cores | 2% of a core | 1.8 to 2.1%. **Missed:** the previous release took 4.5% on a larger cluster |
| Two to four times the load that a site can carry | [In the journal](overload.md) | | | It keeps 86% of its rate at worst |

### Placing rights

These ran in the simulator, at full scale with 3 nodes a site, so they depend on no machine. `testing/tools/compare-placement` makes [a comparison with four rival policies](../docs/placement/README.md).

    ./escrow simulate workloads/peak.json --nodes 3

| Workload and figure | Target | Result |
|---|---|---|
| `peak`: calls that wait for another site | 0.10% | 0.089% |
| `hot-drain`: yeses that wait; transfers per 1,000 calls; units moved per unit spent | 1.5%; 15; 1.2 | 0.26%; 2.4; 0.98 |
| `partition-2h`: yeses against one central counter's, with `fra` and with `iad` cut off; units left idle | 96%, 95%; 10% | 96.9%, 96.4% (one node a site); 8.3% |
| `churn`: calls that wait; bytes between sites for each call | 10%; 40 | 6.6%; **52.5, missed** |
