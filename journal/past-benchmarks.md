# Past benchmarks

Status: a record. These are all the published runs up to `654d4914`, with their commits and the worse runs. [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.

Every run has syncs on and checks every answer. A figure is one run unless several are shown. "Busy" means a
32-core machine that other work kept at a load of 25 to 100, so times taken there are rough.

## The peak at `654d4914`

This is `./escrow bench workloads/peak.json --nodes 3 --tls` on a quiet 32-core virtual machine. The previous release is `d183e898`. The bytes written are the block device's count.

The two builds took turns, three times each, with new data for every run. Nothing was overspent, lost, charged twice, wrongly refused or left unsettled, but **all six runs fail on late answers.**
The load lasts 150 s. The waits leave out its first 30 s, which run at about half the rate; the counts of late answers include them.

| | Target | `654d4914` | The previous release | Verdict |
|---|--:|--:|--:|---|
| p50 | 4 | 12.9; 12.1; 11.7 | 12.4; 12.6; 14.0 | **Missed** |
| p99 | 10 | 89; 66; 63 | 215; 299; 80 | **Missed** |
| p99.9 | 20 | 190; 134; 131 | 721; 1,149; 161 | **Missed** |
| p99 of the calls that waited for no other site | | 87; 64; 62 | Not reported | |
| Their p99.9 | | 146; 97; 101 | Not reported | |
| Calls that waited for another site | 0.06% | 0.096% | 0.070%, of redemptions alone | **Missed** |
| Their p50 | | 271; 264; 258 | Not reported | |
| Their p99.9 | | 510; 452; 464 | Not reported | |
| Late, of 53 million | 0 | 85,062; 128,934; 5,516 | 180,621; 78,520; 99,334 | **Missed** |
| Of those, counted in the first 15 s | 0 | 83,999; 128,282; 4,441 | 140,127; 99; 99,280 | **Missed** |
| In the rest of the load | 0 | 63; 1; 3 | 40,494; 78,421; 54 | **Missed** |
| After the load | 0 | 1,000; 651; 1,072 | 0; 0; 0 | **Missed** |
| CPU | 18 | 52.7; 52.3; 52.1 | 49.3; 48.6; 48.1 | **Missed** |
| Bytes between sites, for each call | 25 | 24.7; 24.9; 24.9 | 25.4; 25.4; 25.4 | Met |
| Bytes written to disk, for each call | 500 | 1,000; 1,010; 1,010 | 1,540; 1,560; 1,560 | **Missed** |
| Data left, GB | | 37 | 24 | |
| Opening the accounts, s | 15 | 62; 67; 61 | 57; 58; 57 | **Missed** |
| The host's delay, CPU seconds | | 5.0; 9.0; 2.0 | 10.0; 4.3; 3.4 | |

`654d4914` carried the load in every run. It also writes the feed of events, which the previous release lacks, and takes 8% more CPU by medians.
In the previous release's second run the driver fell behind, and sent 98,000 calls well after they were due.

**An [earlier build without the feed](#the-peak-at-ee897709) had only 34 to 417 late answers,** and a slightly shorter tail. It ran on another host, where the previous release took 11% less CPU, and we have not traced the difference.
Most slow local calls [wait for a steward's leader, whose loop is saturated](the-tail-at-the-peak.md) on so crowded a machine.

## The peak at `ee897709`

This is `./escrow bench workloads/peak.json --nodes 3 --tls` on a quiet 32-core virtual machine. The previous release is `d183e898`. **The bytes written are [overcounted](the-tail-at-the-peak.md#the-bytes-were-miscounted).**

The two builds took turns, three times each, with new data for every run. Nothing was overspent, lost, charged twice, wrongly refused or left unsettled, but **all six runs fail on late answers.**
The load lasts 150 s. The waits leave out its first 30 s, which run at about half the rate; the counts of late answers include them.

| | Target | `ee897709` | The previous release | Verdict |
|---|--:|--:|--:|---|
| p50 | 4 | 12.0; 11.9; 11.3 | 21.2; 18.0; 17.7 | **Missed** |
| p99 | 10 | 70; 56; 54 | 1,250; 3,250; 228 | **Missed** |
| p99.9 | 20 | 139; 109; 127 | 2,679; 11,584; 399 | **Missed** |
| p99 of the calls that waited for no other site | | 68; 55; 52 | Not reported | |
| Their p99.9 | | 113; 84; 93 | Not reported | |
| p50 of the 0.1% that waited for another site | | 262; 262; 255 | Not reported | |
| Their p99.9 | | 488; 446; 450 | Not reported | |
| Late, of 53 million | 0 | 417; 47; 34 | 500,257; 2,273,499; 63,506 | **Missed** |
| Of those, counted in the first 15 s | 0 | 345; 42; 34 | 27,966; 17,603; 48,782 | **Missed** |
| Of those, counted by the load's end | 0 | 369; 44; 34 | 500,257; 2,273,499; 63,506 | **Missed** |
| CPU | 18 | 52.6; 53.0; 52.5 | 43.9; 43.5; 42.2 | **Missed** |
| Bytes between sites, for each call | 25 | 24.7; 24.7; 24.8 | 24.9; 25.05; 25.03 | Met |
| Bytes written to disk, for each call | | 2,010; 2,020; 2,050 | 2,310; 2,380; 2,340 | |
| Data left, GB | | 31 | 24 | |
| Opening the accounts, s | | 69; 63; 59 | 62; 58; 61 | |
| The host's delay, CPU seconds | | 17.6; 2.6; 1.7 | 128.6; 3.9; 7.3 | |

`ee897709` carried the load in every run. It takes 21% more CPU than the previous release, by medians, and leaves more data.
In the previous release's first two runs the driver fell behind, and sent 1.1 and 3.7 million calls well after they were due. That release also did much better in [an earlier comparison](#the-first-peak-on-the-rebuilt-ledger), with a p99 of 116 to 294, and we have not traced the difference.

The host's delay is the time that the virtual machine's cores waited for real ones. The previous release reports neither its writes nor its opening time, so for both builds these come from Linux's counts for all processes and from the times of the progress lines. No peer serves this workload, since none answers at a site that is cut off.

## The first peak on the rebuilt ledger

All six runs carried 400,000 redemptions a second, and nothing was overspent, lost, charged twice, wrongly refused or left unsettled. **All six fail on late answers.**
The rebuilt ledger has a shorter tail than the release. It takes 11% more CPU and 68% more bytes between sites, and has far more late answers from a cold start.

The release is `d183e898` and the new ledger `18bfd6fb`. They took turns, as 12 sites of 3 on one otherwise idle 32-core virtual machine, and each run's data was removed before the next. The host took 24 CPU seconds from the first run, and under 5 from each other.

    ./escrow train
    ./escrow bench workloads/peak.json --nodes 3 --tls

| In the order run | p50 | p99 | p99.9 ms | CPU s per million | WAN bytes per request | `late`, of 53 million | Of those, in the first 12 s | Data, GB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Release | 33.5 | 268 | 391 | 45.4 | 24.2 | 47,674 | 37,234 | 24 |
| New ledger | 16.7 | 125 | 237 | 54.5 | 44.7 | 532,508 | 527,696 | 29 |
| Release | 12.4 | 294 | 1,432 | 49.0 | 25.4 | 141,848 | 48,033 | 24 |
| New ledger | 14.8 | 89 | 166 | 54.0 | 42.6 | 151,824 | 148,539 | 29 |
| Release | 12.8 | 116 | 236 | 48.5 | 25.4 | 10,024 | 9,653 | 24 |
| New ledger | 14.3 | 83 | 155 | 53.5 | 42.5 | 305,113 | 303,965 | 29 |

The new ledger missed every target: 4, 10 and 20 ms, no late answer, 18 CPU seconds and 25 bytes. [Runs of `ee897709`](#the-peak-at-ee897709) have replaced these.
The other sections' timings are of the earlier ledger.

## What the fixes for correctness cost

**The fixes have made `peak` much slower, and it now breaks the promise of time.** By medians, p50 rose from 7.6 ms to 12.3, p99 from 23 ms to 172, p99.9 from 71 ms to 367, CPU by 14% and WAN bytes by 87%.
**Late answers rose from between 8 and 16,048 to between 3,763 and 772,800,** so all six runs fail. Before the fixes, all came in the first 3 s, on cold nodes. After them, each run also had 329 to 711,687 under steady load, all from 106 s on.
**The worst run stalled several times,** with seconds at about half the offered rate and answers of over 4 s. The host took little time from it, and we have not traced the cause. Opening the accounts took about 3.5 times as long, and a run left 24 GB of data where it had left 11.
Nothing was overspent, lost, charged twice, wrongly refused or left unsettled. The [third copy of each own ID](bug-ids-lost-with-two-sites.md) is the likely cause of much of the traffic and the disk, but we have not measured the fixes apart.
**All the other figures in this file are from before these fixes,** but for those in this section and the next.

`07b9ba7` is before the fixes and `79e5c438` is after all but the last few. They took turns, as 12 sites of 3 on one otherwise idle 32-core virtual machine on a shared host, and each run's data was removed before the next. At each commit:

    ./escrow train
    ./escrow bench workloads/peak.json --nodes 3 --tls

| In the order run | Per second | p50 | p99 | p99.9 | Max ms | CPU s per million | WAN bytes per request | `late`, of 53 million | Of those, in the first 2 s | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `07b9ba7` | 400,081 | 7.4 | 22.9 | 82 | 432 | 43.1 | 13.4 | 24 | 24 | 16 |
| `79e5c438` | 400,069 | 12.3 | 171.5 | 367 | 1,611 | 49.2 | 25.4 | **3,763** | 851 | 10 |
| `07b9ba7` | 400,071 | 7.7 | 25.8 | 71 | 443 | 42.2 | 13.6 | 8 | 7 | 9 |
| `79e5c438` | 400,067 | 12.3 | **1,270.8** | **2,167** | 4,354 | 47.3 | 25.4 | **772,800** | 61,113 | 5 |
| `07b9ba7` | 400,081 | 7.6 | 21.6 | 57 | 429 | 42.4 | 13.7 | **16,048** | 16,048 | 26 |
| `79e5c438` | 400,072 | 11.6 | 107.4 | 213 | 1,137 | 48.5 | 25.5 | **33,783** | 33,454 | 4 |

The times leave out the warm-up. [The journal](bug-peak-after-the-fixes.md) has what is known of the cause.

### At `63dec624`, with all of the fixes

A second comparison, made in the same way, had no long stall. All six runs failed on `late` alone, and nearly all of the 119,626 came in the first 3 s.

| Three runs of | p50 | p99 | p99.9 | CPU s per million | WAN bytes per request | `late`, of 53 million |
|---|--:|--:|--:|--:|--:|--:|
| `07b9ba7` | 8.4; 7.6; 7.8 | 22.5; 35.3; 22.1 | 54; 105; 43 | 42.3 to 43.8 | 13.2 to 13.7 | 4; 8; 3 |
| `63dec624` | 13.0; 11.8; 12.3 | 71.8; 65.7; 58.2 | 164; 133; 165 | 48.3 to 49.5 | 25.4 to 25.5 | **119,626**; 139; 109 |

### At `dde8ba45`, with most of the fixes

The same comparison had at most 13,000 late answers under steady load. Three runs of each do not tell whether the later fixes made that worse.

| In the order run | Per second | p50 | p99 | p99.9 | Max ms | CPU s per million | WAN bytes per request | `late`, of 53 million | Of those, in the first 2 s | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `07b9ba7` | 400,077 | 7.7 | 23.8 | 79 | 406 | 43.1 | 13.2 | 7 | 7 | 16 |
| `dde8ba45` | 400,066 | 21.2 | 177.4 | 298 | 1,117 | 48.0 | 25.2 | **96,358** | 83,371 | 232 |
| `07b9ba7` | 400,083 | 7.9 | 33.4 | 103 | 454 | 42.6 | 13.2 | 2 | 2 | 14 |
| `dde8ba45` | 400,045 | 12.7 | 118.5 | 313 | 1,307 | 48.5 | 25.5 | **132,501** | 131,480 | 22 |
| `07b9ba7` | 400,081 | 8.7 | 28.1 | 81 | 465 | 42.5 | 13.3 | 0 | 0 | 101 |
| `dde8ba45` | 400,079 | 12.8 | 121.7 | 213 | 1,739 | 48.2 | 25.4 | **2,954** | 2,484 | 8 |

The times leave out the warm-up, in which the slowest answers took over 2 s. The same comparison at `97a2d1ec` had a p99 of 56, 170 and 88 ms against 19, 33 and 21, and 113,685, 84,035 and 104,748 late answers against 3, 3 and 0.

### At `d763660c`, with fewer of the fixes

**The fixes made `peak` slower, and one of three runs after them did not finish.** Against the median before, the other two raised p50 from 7.8 ms to 9.4 and 9.8, p99 from 18.2 ms to 30.2 and 41.4,
p99.9 from 75 ms to 108 and 113, CPU by 9 and 11% and WAN bytes by 12%. **Late answers rose from at most 37 to 7,455 and 11,923.**
On each of those, both runs are worse than every run before, though both kept up the offered rate. We have not traced which fixes the cost comes from.

`07b9ba7` is before the fixes and `d763660c` is after the earlier ones. They took turns, as 12 sites of 3 on one otherwise idle 32-core virtual machine on a shared host. At each commit:

    ./escrow train
    ./escrow bench workloads/peak.json --nodes 3 --tls --report peak-report.json

| In the order run | Per second | p50 | p99 | p99.9 | Max ms | CPU s per million | WAN bytes per request | `late`, of 53 million | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `07b9ba7` | 400,079 | 8.1 | 22.5 | 75 | 426 | 44.3 | 13.3 | 37 | 136 |
| `d763660c` | 400,083 | 9.8 | 41.4 | 113 | 458 | 47.9 | 15.0 | **7,455** | 9 |
| `07b9ba7` | 400,080 | 7.5 | 18.2 | 49 | 404 | 42.8 | 13.4 | 2 | 3 |
| `d763660c` | 400,084 | 9.4 | 30.2 | 108 | 494 | 47.3 | 15.0 | **11,923** | 5 |
| `07b9ba7` | 400,076 | 7.8 | 18.1 | 97 | 428 | 43.3 | 13.6 | 2 | 6 |
| `d763660c` | **Did not finish** | | | | | | | Unknown | 8 |

**The last run was stopped at its limit of 600 s,** where the others took 211 to 245. It had used 10,112 CPU seconds, where the other two of that commit used 5,700 and 5,803.
Its output was not kept, so we know neither its counters nor where it was held up. It [most likely filled its disk](bug-peak-after-the-fixes.md#the-run-that-did-not-finish). The host took little time from it, and we did not run it again.

**The five that finished all fail on `late`,** and none meets the targets of 18 ms for p99 and 40 ms for p99.9. Nothing was overspent, lost, charged twice, wrongly refused or left unsettled in those five.
The late answers that were printed, one for each cause in each run, were all to requests sent in the first second of the warm-up, which the rate and the times leave out.
At `d763660c` one in each run was an `overloaded`. But those are only the earliest of the first group of accounts. [A second comparison](bug-peak-after-the-fixes.md) had nearly all of its late answers in the first 3 s, and suggests that the run which did not finish had filled its disk.

An earlier comparison, made in the same way, set `07b9ba7` against `ac4fefd`, which has only the earlier fixes. In the median of three runs, p50 rose from 8.1 to 9.4 ms, p99 from 21.4 to 28.7 ms, CPU by 5% and WAN bytes by 8%.
All six finished and failed only on `late`: 16, 6 and 31 before, and **39,179**, 23 and 33 after. We did not trace the run with 39,179; the older `6394f50` had one with 31,358, below.

## `faults` and `churn` on seven cores

    ESCROW_NODE_OPTS='-Xmx300m -Xms256m' taskset -c 25-31 ./escrow bench workloads/faults.json --nodes 3 --scale 0.002

These are all the runs since the fixes for correctness, on seven cores of the busy machine. **Every one fails,** and seven cores come nowhere near scale 0.1. Nothing was overspent, lost, charged twice or wrongly refused in any.

| Workload | Commit | Scale | TLS | `late` | `unsettled` | What happened |
|---|---|--:|---|--:|--:|---|
| `churn` | `e9807f0` | 0.01 | Yes | 1,230,768 | **19,746** | Nodes were killed faster than the cores could start them. One took over a minute to reach its first line of log, and nearly nothing was served from 60 s on. A build ran beside it at the lowest priority |
| `faults` | `614e70a` | 0.01 | Yes | 1,082,516 | **4,764** | It kept up until twelve nodes restarted at once. A start then took 13 to 68 s, where most had taken under 10, and `iad` had no majority for 49 s, until the load ended |
| `faults` | `614e70a` | 0.002 | No | 8,707 | 0 | About half came as those twelve restarted, and half in the audit |
| `churn` | `614e70a` | 0.002 | No | 157,087 | **3,991** | As in the first row, at only 200 requests a second. So its restarts alone fill these cores |

The `unsettled` examples that were printed were all requests with no final answer in time, at sites whose nodes were still starting. In the two at scale 0.01 the load fell behind as well.

In the simulator at `614e70a`, with `--nodes 3`, `faults` at scale 0.03 **fails** with one late answer and every other counter zero. `churn` at 0.1 had no violation when we stopped it for lack of time, 128 s into its 180.

## Small machines and faults

These are the last runs before those fixes; the sections after this one are of earlier commits. All have TLS. Nothing was overspent, lost, charged twice or wrongly refused in any.
Each row on separate machines is one run, started as `testing/tools/machines/play --help` shows. [The journal](slack-on-small-machines.md) says where the time goes.

| Run | Commit | Target: p50, p99, p99.9 ms; late per million | Result | Verdict |
|---|---|---|---|---|
| `peak`, 239 one-core nodes | `c62930a` | 30, 80, 250; 100 | Collapsed: 41 million late answers, and 10,968 `unsettled` | **Missed** |
| `peak`, 144 two-core nodes (not yet the 240 or 436 that are asked for) | `1e757f9` | 15, 35, 60; 10 | 18.7, 70, 182; 8.4 | **Missed,** but for `late` |
| `faults`, the same nodes; the load fell behind at times | `1e757f9` | 15; 500 | 25, 4,461, 27,951; 24,400 | **Missed** |
| `one-site`, 60 one-core nodes | `c62930a` | 15, 25, 50; 1 | 57, 837, 1,728; 39,300 | **Missed,** and worse than [before](#separate-machines), on other machines |
| `peak` on one 32-core machine, three runs | `c62930a` | 8, 18, 40; 1 | Below | **Missed** in two of three |

    ./escrow bench workloads/peak.json --nodes 3 --tls

| In the order run | p50 | p99 | p99.9 ms | CPU s per million | `late`, of 53 million |
|---|--:|--:|--:|--:|--:|
| `6394f50` | 9.4 | 20.9 | 42 | 39.5 | 31,358 |
| `c62930a` | 8.2 | 24.5 | 53 | 44.1 | 68 |
| `6394f50` | 8.7 | 16.8 | 29 | 38.8 | 23 |
| `c62930a` | 7.7 | 16.9 | 34 | 43.3 | 23 |
| `6394f50` | 8.6 | 16.3 | 29 | 37.5 | 5 |
| `c62930a` | 7.8 | 28.2 | 84 | 42.9 | 0 |

**The median is a tenth shorter, but the tail is longer in every pair, and CPU is 12% higher.** We have not found why; more entries and more frequent checkpoints are the suspects. The late answers that were printed all came in the first half second.

`churn` with `--scale 0.1`, likewise in turns, had 9,424, 5,211 and 25,332 late answers at `6394f50`, and 160, 157 and 143 at `c62930a`. That still **misses** 10 per million,
and its WAN bytes per request **rose from 187 to 272,** which we have not traced. `faults` was not run at that scale.

One site of 3 on an eight-core virtual machine, in turns with `6394f50` and the peers: one account does 884,000 to 1,051,000 a second, which is 1.5 times PostgreSQL (**missed**).
At 33,000 a second it took 39 to 42 CPU s per million, and once 63, against Redis's 35 to 42; a later build took up to 50. [The journal](cpu-per-redemption.md) has every run.

`./escrow simulate --seeds 12000 --from 81000000` at `1e757f9`: 7 runs fail on `late`, and 403 seeds have a late answer that is no proven limit (3.4%, against 2.9% at `ca04852` with other seeds).
One run gave a wrong balance after a fence, since cured, and in one a site [waited for a retired node](operations-in-the-seeds.md).

## The baseline: `peak` on real processes

12 sites of 3 on one otherwise idle 32-core machine with one disk, with TLS and `wan-12.json`'s delays. The baseline
is `cb9b9be`, tagged `baseline`. The two commits took turns.

    ./escrow bench workloads/peak.json --nodes 3 --tls

| Commit | Per second | p50 | p99 | p99.9 ms | CPU s per million | WAN bytes | `late`, of 53 million | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `cb9b9be` | 400,088 | 6.1 | 34 | 508 | 51.5 | 12.5 | 82,191 | 10 |
| `cb9b9be` | Collapsed, twice; stopped at 240 s | | | | | | | 4; 3 |
| `fb32b0b` | 400,084 | 7.9 | 15.6 | 33 | 33.6 | 12.4 | 1 | 7 |
| `fb32b0b` | 400,076 | 7.5 | 15.3 | 26 | 32.4 | 13.5 | 41 | 3 |
| `fb32b0b` | 400,088 | 7.7 | 16.2 | 30 | 32.2 | 13.1 | 1 | 4 |
| `6dcc624` | 400,090 | 6.2 | 16.2 | 54 | 30.2 | 12.9 | **0** | 2 |
| `6dcc624` | 400,085 | 6.0 | 16.5 | 38 | 28.7 | 12.7 | 4 | 1 |
| `6dcc624` | 400,090 | 7.6 | 22.4 | 119 | 32.0 | 12.9 | 15 | 61 |

The three of `6dcc624` ran later, with no turn of the baseline between them, and the first beside a simulation on one core. That one passed. **Their p99.9 is worse than `fb32b0b`'s, and we have not found why.**

Every other counter was zero in all that finished. **All three of `fb32b0b` fail on `late`:** 41 of the 43 were counted in the first 1.3 s of the warm-up, and two by 6.2 s.
Earlier, `0319fcd` had p99.9 of 63 to 95 ms, 51 CPU s per million and 2 to 51 late, and the baseline collapsed in four of six runs.

**Part of the gain is the bench's own.** It now [warms its driver, starts nodes with a touched heap in huge pages](cold-starts.md), and runs them under `nice`,
so that its callers and its network do not queue behind them. Nodes also compile more before the load, which the CPU figure leaves out. The baseline has none of this.

### What the fixes and the new store cost
The same command, on a shared host, in turns with `30e40c5`. **Every run fails on `late`.** In the three quiet pairs the new code used 4 to 15% more CPU and had more late answers; we have not found where that goes.

| Commit | Per second | p50 | p99 | p99.9 ms | CPU s per million | WAN bytes | `late` | CPU s taken by the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `30e40c5` | 400,080 | 8.4 | 18.0 | 46 | 34.7 | 12.9 | 13 | 112 |
| `56fc68e` | 400,078 | 10.1 | 20.6 | 37 | 38.2 | 13.2 | 23 | 123 |
| `30e40c5` | 400,093 | 8.4 | 17.3 | 33 | 34.0 | 12.8 | 2 | 100 |
| `56fc68e` | 400,079 | 8.1 | 15.5 | 30 | 35.4 | 13.2 | 37 | 2 |
| `30e40c5` | 400,082 | 7.2 | 13.8 | 28 | 32.6 | 12.8 | 5 | 2 |
| `de40960` | 400,062 | 8.2 | 15.5 | 27 | 37.5 | 13.9 | 35 | 3 |

In three more pairs the host took 660 to 3,340 CPU s, and **both commits collapsed.** `30e40c5` had 1.6, 39 and 13 million late answers, and the new code 21, 37 and 39 million.
One run of `30e40c5` and two of `de40960` also failed `unsettled`, with 197,000 to 505,000; we did not trace those. No run overspent, lost, charged twice or wrongly refused. The new code may stand overload worse.

## A day of request IDs

A real node held 2.1 billion IDs in 26.8 GB and a heap of 3.3 GiB, served 107,000 a second with a p99 of 7 ms, and restarted in 2.3 s. An hour's soak with faults stayed flat.
**Missed:** 8 GiB and 4 GiB nodes, one-core nodes at the peak, and a p99 within 10% of an empty site's (it is 75% longer on 16 GiB). [The journal](a-day-of-ids.md) has every run and command.

## Every workload on real processes

On the same machine, with `--nodes 3 --tls`. The table has all the whole runs, up to `1834556`, since [entries leave room for bursts](room-for-bursts.md), but for `peak` above. Their builds
also printed each late answer and stall. Nothing was overspent, lost, charged twice or wrongly refused in any. **Neither `faults` nor `churn` has passed here.**

| Workload | Commit, or near it | Scale | `late` | Where | CPU s taken by the host |
|---|---|--:|--:|---|--:|
| `faults` | `3189122` | 0.05 | 9 | 8 retries in a partition were told to retry again; one answer took 202 ms | 16 |
| | `d5cf375`† | 0.05 | 23 | 15 in the audit; 7 such retries; one at 202 ms | 47 |
| | `c9d1d84`* | 0.05 | 87 | 73 at 200 to 262 ms in one second of a partition; some such retries | 28 |
| `churn` | `3189122` | 0.05 | 4 | At 204 to 248 ms, while a site was down | 2 |
| | `d5cf375`† | 0.1 | 646,466 | Collapsed, with **24,022 unsettled** | 37 |
| | `c9d1d84`* | 0.05 | 64 | Mostly at 200 to 279 ms, while a site was down | 101 |
| | `c9d1d84`* | 0.1 | 3,826 | 3,682 were `unavailable` in one second, mostly at gru; [perhaps a false break](crowded-machine.md#the-audit) | 8 |
| `racers` | `d5cf375`† | 1 | 156 | 154 are [races that a cut caught](racers.md), which now count; 2 had no fault near | 11 |
| `hot-drain` | `eb7f01f`, older | 1 | **0** | | 23 |

† With a trial of compilers at idle priority, since undone. \* With a fault in the client that could delay retries, mended in `4fe23d5`; not run since.
Before these, `faults` had 291 to 7,140 late answers and `churn` 3 to 3,499, mostly in the closing audit.

At `6dcc624`, on all 32 cores and at scale 0.05, `churn` had **55** late and `faults` **12**, in one run each, with every other counter zero. They are not traced; the examples printed were
retries in a partition that were told to retry again, and one refusal at 506 ms beside a slow disk.

### `faults` and `churn` on 11 cores

    taskset -c 16-26 ./escrow bench workloads/churn.json --nodes 3 --tls --scale 0.002

These are all the later whole runs, in order, on 11 cores of the busy machine; [the journal](crowded-machine.md) traces their late answers, and has the shorter trials. Every other counter was zero.
The builds also printed each late answer. **Neither has had three clean runs in a row, at any scale.** The audit and twelve restarts at once each fill these cores, however small the load,
and a clean run at 200 requests a second says nothing of load.

| Workload | Commit | Scale | `late` | Where | Attempts excused for a faulty node or site |
|---|---|--:|--:|---|--:|
| `faults` | `1834556` | 0.05 | 143,530 | Nearly all from 259 to 272 s, as twelve nodes restarted | 707,074 |
| `churn` | `1834556` | 0.05 | 2,004 | 96 at 200 to 256 ms while a site was down; the rest in the audit | 504,059 |
| `churn` | Before `554028a` | 0.01 | 0 | | 70,246 |
| `faults` | `554028a`‡ | 0.002 | 0 | | 27,051 |
| `churn` | `554028a`‡ | 0.005 | 7,092 | 2 that [the check misread](crowded-machine.md#what-the-traces-showed); the rest in the audit | 82,832 |
| `churn` | `554028a`‡ | 0.002 | 1 | Misread likewise | 18,362 |
| `faults` | `554028a`‡ | 0.002 | 5 | In the audit, after a false break | 27,549 |
| `faults` | `7e6a15c`‡ | 0.001 | 0 | | 11,137 |
| `partition-2h`, with one node to a site | `1b891d01` | **1** | 2.6% | About 1,900 s, on one core | The late call was sent 0.8 s after the heal. With three nodes to a site, `8b297955` outgrew a heap of 30 GB after 2,258 s of its 7,860, where 18 GB used to do |
| `churn` | `7ceedff` | 0.002 | 0; 0; **35** | In the audit, at 501 to 517 ms, when the machine was busier | 9,753; 9,458; 14,470 |
| `faults` | `7ceedff` | 0.001 | **13** | At 204 to 269 ms as twelve nodes restarted, with no core idle for 8 s | 11,238 |

‡ Restarted nodes yielded to serving ones, which is less strict and has been undone, so their zeros do not count. Two more such runs were stopped before their load began, to change the code.
After the first two rows `bench` is also kinder: nodes run under `nice` here too, with a larger nursery and a touched heap at first. That part of the gain is not the service's.

### Wait against load, and through failovers

One site of 3 with its load on 7 cores of the busy machine, at `fb32b0b`; every counter was zero. Each rate ran twice, and the lines take the worse. Scaling
also shrinks the accounts, and these rates are far below the site's capacity. The failovers took 304 ms at the median and 398 at worst.

    ./escrow bench workloads/site-zipf.json --tls --scale C --report C.json     # 0.1 to 1
    ./escrow bench workloads/failover.json --tls > failover.txt
    testing/tools/waits-as-csv TITLE *.json > load.csv; testing/tools/waits-as-csv TITLE failover.txt > failover.csv; testing/tools/plot *.csv

![Wait against load](../docs/plots/load.svg)
![Wait through ten failovers](../docs/plots/failover.svg)

## The simulator

    ./escrow simulate workloads/peak.json --nodes 3 [--scale C]

Every counter but `late` was zero in each. [The journal](simulating-at-full-scale.md) says where the time and memory go.

| Workload | Commit | `late` | Waited on the WAN | Took, busy | Missed |
|---|---|--:|--:|--:|---|
| `peak` | `7ceedff` | 0 | 0.089% | 645 and 699 s, sharing four cores with another run for all or half of the time (585 alone on them, at about `1e522bc`) | 10 minutes, unless it has the cores to itself |
| `hot-drain` (4,600,000 charged) | `7ceedff` | 0 | 13.5%, nearly all refusals | 114 s | |
| `partition-2h` | `7ceedff` | **7** (0 just before `0ea7f99`; 3 at `1834556`) | 2.5% | 1,528 s, sharing (1,397; 1,295) | 10 minutes. The late calls were sent about 0.9 to 1 s after the heal, and seem to have [waited for the IDs of the cut](backlog-after-a-cut.md) |
| `churn` | `7ceedff` | 0 | 6.6% | 1,240 s | An earlier run, at `ddb9c48`, had [1 late](backlog-after-a-cut.md#the-retry-of-an-ask-that-a-cut-ends) |
| `faults` | `a8128d0` | 0 until it stopped | | 1,823 s | **Not finished:** it outgrew a heap of 30 GB after 261 s of its 300, so it had no audit. It last passed at `018ae46` |
| `churn`, `faults`, with all 436 nodes, at scale 0.002 | `15e448a` | 0 | 6.1%, 0.12% | 166, 397 s | |
| `racers` | `5a1393b` | **135** | | 162 s | All are [races that a cut caught](racers.md) |

At `5a1393b` every counter was zero in `faults` at scale 0.1, and in it and `churn` with all 436 nodes at 0.002.

`./escrow simulate --seeds 10000` at `6dcc624`: none fails, and **1,066 have a late answer**, 856 for racers that a cut caught. Just before, at `86fbcbe`, [245 had one that is not shown to be a limit](late-answers.md), so `--strict` fails. At `e7fc41b` it was 1,004 and about 210.

`./escrow simulate --seeds 20000 --from 70000000` at `ca04852` ran each seed twice, the second time with fences, joins and changes of members. **None had a wrong answer or anything unsettled. 17 fail on `late`:**
16 for [a stale attempt that is sent again](final-refusals.md#what-it-still-costs), which is new since `30e40c5`, and seed 70002562 for one purchase that took 527 ms, whose cause we have not found.
In the first scenario 2,900 more had a late answer, 579 of them one that is not shown to be a limit. Those shares are higher than above, but the random loads have changed.
Seed 70002562, and a wrong `insufficient` in seed 50013703, have since been cured. `testing/tools/planted-bugs` [caught 64 of 64](planted-bugs-of-the-model.md) on the present ledger.

## Placement

`testing/tools/compare-placement` makes [the comparison with four rivals](../docs/placement/README.md), including where ours loses.
At full scale in the simulator, with 3 nodes a site ([details](placement.md)):

| | Goal | Reached |
|---|---|---|
| `peak`: waits on the WAN; bytes a request | 0.10%; 25 | 0.089%; 14.6 |
| `hot-drain`: yeses that wait; transfers per 1,000; moved per unit | 1.5%; 15; 1.2 | 0.26%; 2.4; 0.98 |
| `partition-2h`: served, with fra and with iad cut off; idle units | 96%, 95%; 10% | 96.9%, 96.4% (one node a site); 8.3% |
| `churn`: waits; bytes a request | 10%; 40 | 6.6%; **52.5, missed** (earlier 50.5, and 46.7 without its faults) |

![Yeses that waited on the WAN](../docs/placement/wan_wait_share_of_yeses.svg)

## Separate machines

With TLS, on virtual machines of one core and 4 GiB unless said otherwise. They talk through tunnels that use their own cores, and differ in speed twofold. Each applied its own share of the delays
and faults; none was added inside a site. `testing/tools/machines/play --help` shows how to repeat such a run. **Nothing was overspent, lost, charged twice or wrongly refused in any run.**

**`wipe`** (26 nodes, 40,000/s, 9 of 20 disks wiped, real power loss and cuts) **has never passed: it misses on `late`.** `unsettled` was zero in these.
The independent check ran beside those at `5a1393b` and `e541786`, and found late answers but no wrong one. The journal has [the causes and every recent run](after-an-outage.md), and [the earlier ones](one-core.md).

| `late`, of 7.2 million | One core | Two | Four |
|---|--:|--:|--:|
| `5a1393b` | 106,208 | 6,486 | 103 |
| `1834556`, on quick machines | 123 | | |
| From there to `e06bf7b`, on the same | 23; 10; 284; 111,224† | | |
| `e541786`, on slow machines | 111,064†; 210,370 | 21,146† | |

† The load machine fell behind too. Nearly all come in the seconds after an outage. In the simulator, with 3 nodes a site, every counter was zero at `b6b3eba`.

**One site** (`one-site`, with `--nodes` and `--scale`), at `05ff1e4` to `8348e87`, mostly with [a touched heap](../docs/sizing.md). [Every run](../docs/plots/site-size.csv), and [the journal](fan-out.md).

![p99.9 against rate, for 3, 20, 40 and 60 nodes](../docs/plots/site-size.svg)

| | Result |
|---|---|
| 60 nodes at 100,000/s | **Missed:** p50, p99 and p99.9 were 18, 34 and 53 ms, for 20 and 50. With an untouched heap: 18, 65 and 470, and 8,872 late |
| The highest rate tried that keeps p99.9 within 50 ms | 50,000/s at 3, 40 and (just) 60 nodes; 25,000 at 20 |
| 300,000/s | **Missed:** 3, 20 and 60 nodes all collapse, and 60 were still `unsettled` at the audit. They carry 200,000 with none late |
| `one-site-deaths`, with its earlier seed: 60 nodes lose a follower, a relay, a front and the leader | Every counter zero. Answers again 335 ms after the leader's death; p99.9 302 ms over the run, so **missed** |

![The slowest wait of each second, through four deaths](../docs/plots/deaths.svg)

**The whole customer misses:** 436 nodes in 12 sites, loaded from four machines, and later six. Paths between these machines go cold after 30 s, and can then delay a packet by seconds.

| | Commit | p50 | p99 | p99.9 ms | `late` | `unsettled` |
|---|---|--:|--:|--:|--:|--:|
| `peak`, 400,000/s | `8348e87` | 107 to 716 | Over 7 s | Over 23 s | About 14 million | Over 1,000 |
| `peak`, 200,000/s | `5678464` | 38 | 210 | 422 | 33,176 of 27 million | 0 |
| | About `1129d2a` | 34 | 153 | 309 | 24,721 | 0 |
| `faults`, 100,000/s | `5682082` | 5,919 | 138 s | 201 s | 17,400,644 | **23,278** |
| | About `1129d2a` | Not kept | | | 4,716,884 | 0 |
| | About `612a6f2` | 38 | 31 s | 85 s | 6,148,198 | 0 |

At 400,000 the leader of iad was overloaded, the load machines stalled too, and one of them was stopped before it reported. It has not been run since, but at 200,000 that leader still has no idle time.
No rate was found at which `late` is zero; most of the 24,721 came in the first 3 s and in the audit. `faults` had every fault injected. Its first run fell into [a storm of elections](election-storm.md).
The later two held 64 and 29 elections for its 289, and settled, as the independent check also found. But leaders stay full for tens of seconds after a failover or a heal.

**One account over 12 sites** of three four-core machines, evenly, from `testing/tools/Flood.java` at `5a1393b` (it checks answers and balances but has none of `bench`'s counters; `bench` gives one account only one thread): 600,000/s had a p50, p99 and p99.9 of 4.4, 15 and 29 ms; and 5.0, 14 and 24 in a second run, whose audit passed.
The first run went on to 5.9 million a second for 20 s. But the account's steward takes in only about 1.1 million IDs a second, which is the lasting limit: it needed
100 s to catch up, and that run's audit failed, as its overdraft (never charged) was not refused within a minute.

### The last runs before the ledger was rebuilt

The nodes ran on small virtual machines, which differed in speed twofold and talked through tunnels that used their own cores. Each row is one run. `testing/tools/machines/play --help` shows how to repeat it.

| Workload, and nodes | Target: p50, p99, p99.9; late per million | Result | Verdict |
|---|---|---|---|
| `peak`, 144 of two cores | 15, 35, 60; 10 | 18.7, 70, 182; 8.4 | **Missed,** but for late answers |
| `peak`, 239 of one core | 30, 80, 250; 100 | It collapsed, with 41 million late answers and 10,968 `unsettled` | **Missed** |
| `peak` at half its rate, all 436 of one core | | 34, 153, 309; about 900. At the full rate it collapsed | **Missed** |
| `faults`, 144 of two cores | p50 15; 500 | 25, 4,461, 27,951; 24,400. The load fell behind at times | **Missed** |
| `one-site`, 60 of one core | 15, 25, 50; 1 | 57, 837, 1,728; 39,300 | **Missed** |
| `wipe`, 26 of one core, with real losses of power | No late answer | 111,064 and 210,370 late of 7.2 million on slow machines, and 10 to 111,224 on quick ones | **Missed** |
| One account at 600,000 a second, 36 of four cores | | 4.4, 15, 29, and in a second run 5.0, 14, 24 | |

## One site, and its faults

On 8 cores of the busy machine (load 15 to 23), taking turns with an earlier commit and the peers. These are all the runs.
[The journal](cpu-per-redemption.md) says how the peers differ. Our nodes touch their heap at the start, in huge pages, and start from a trained cache; the earlier ones did neither.
The peers' fixed rate is measured before their flood, and ours after it.

    taskset -c 24-31 testing/tools/one-site throughput http ids idle waits

| | `58c956e` | `117bc19` | PostgreSQL | Redis | Target |
|---|---|---|---|---|---|
| 2 million skewed accounts, thousands a second | 303; 305; 352 | 914; 767; 860; 929 | 542; 483 | 131 | Twice the best: **missed** |
| One account | 446; 491; 470 | 1,140; 1,039; 1,091; 1,050 | 904; 697 | 310 | Twice the best: **missed** |
| CPU s per million, skewed | 8.6; 9.3; 8.2 | 4.6; 5.3; 4.3; 4.4 | 12.8; 14.2 | 14.0 | Half the best: met. Redis has done 9.4 on a quieter machine |
| The same, one account | 7.1; 6.3; 7.0 | 3.5; 3.9; 3.9; 3.6 | 5.8; 7.5 | 6.9 | Half the best: **missed** |
| p99 at 33,000/s, ms | | 2.4; 2.6; **19.6**; 2.2 | 2.9; 3.0 | 10.5 | No worse: met in three of four; the bad run is not explained |
| The same, straight after the flood | 5.2; 5.2; 7.3 | 4.2; 2.8; 5.8; 6.1 | | | |

With a heap that grows, as by default, `117bc19` did 675,000 and 916,000 a second, at 5.8 and 4.5 CPU s per million, and its p99 was 2.8 ms.
Throughput is bound by the leader's one loop, with two cores still idle; and CPU by every node applying every redemption. [Both alternatives](busy-site.md) cost too much.

| | Ours | Target |
|---|---|---|
| HTTPS from wrk, a second | 126,000; 140,000 | 100,000 |
| Accounts in 4 GiB | [20 million](account-rows.md), 2.6 GiB resident | 20 million |
| An idle node | 1.8, 2.0 and 2.1% of a core ([on two cores](simulating-at-full-scale.md#an-idle-node), at about `4565378`); earlier 2.1 to 2.5 | 2%: **missed** |
| 200 million IDs | 706,000 a second, against 623,000 with 20 million, while the machine was busier; 2.7 GiB resident | 70% of empty |

| | Result | Command |
|---|---|---|
| A leader killed every 8 s, 3 nodes, 80,000/s | With TLS, at `983da37`: median 309 ms, worst 384; [every counter zero](failover.md) | `./escrow bench workloads/failover.json` |
| The same, 20 nodes on 32 idle cores | Median 260 ms, worst 277; every counter zero | With `--nodes 20` |
| An empty disk, 2 million accounts | Serving in 5.5 s, its copy verified (one run, 5 cores in all); 8.2 s in an earlier run | `./escrow bench workloads/catch-up.json` |
| Twice the capacity | Keeps 86% at worst, at two to four times | In [the journal](overload.md) |

## The previous release beside its peers

Three replicas and their load shared 8 cores of a busy 32-core virtual machine. `d183e898` and the peers took turns, and both runs of each are shown.

| | Target | escrow | PostgreSQL 15 | Valkey 9.1 | Verdict |
|---|---|--:|--:|--:|---|
| A flood on 2 million skewed accounts, thousands a second | 2.5 times the best peer | 578; 469 | 554; 372 | 227; 173 | **Missed** |
| Its p99.9 | Half of PostgreSQL's | 193; 223 | 74; 106 | 104; 153 | **Missed** |
| Its CPU | | 7.5; 9.6 | 12.2; 16.5 | 8.3; 10.1 | |
| A flood on one account, thousands a second | 2.5 times the best peer | 788; 634 | 560; 485 | 360; 275 | **Missed** |
| Its CPU | | 6.0; 6.7 | 7.8; 8.0 | 5.0; 6.3 | |
| p99.9 at 33,000 a second | 8 | 26; 9.5 | 5.4; 26 | Fell behind; 81 | **Missed** |
| Its CPU | 22 | 41; 50 | 87; 80 | 17; 26 | **Missed** |
| HTTPS, thousands a second | 100 | 74 to 84; 50 to 57 | | | **Missed** |
