# Slack on small machines

**Status.** The work is not finished. On two-core nodes `peak` now has under 10 late answers per million, but its waits miss their targets. On one-core nodes it collapses,
and `faults` is no better than before. This entry gathers the whole-cluster runs, and what they say to try next. [past-benchmarks.md](past-benchmarks.md#small-machines-and-faults) has the targets.

## What has been built
| Decision | Entry |
|---|---|
| The simulator charges for packets and work | [Charging for work](charging-for-work.md) |
| Fresh calls go before retries and backlogs | [Fresh calls go first](fresh-calls-first.md) |
| One datagram carries a link's heartbeat, beacon and small loads | [One datagram per link](one-datagram-per-link.md), [when only some packets pass](when-only-some-packets-pass.md) |
| Entries follow the leader's idle time, and fronts are never relays | [Pacing a site](pacing-a-site.md) |
| A busy leader is not replaced | [Busy leaders](busy-leaders.md) |
| A restart does less first | [Cold starts](cold-starts.md) |

## The runs
Each is one run with TLS and `testing/tools/machines/play`, on virtual machines that differ up to fourfold in speed. Some lose 10 to 35% of their time to their hosts, load machines included.
No two rows share machines, so **none of them is a fair comparison of commits.** Nothing was overspent, lost, charged twice or wrongly refused in any.

| Workload | Nodes | Commit | p50 | p99 | p99.9 ms | `late` |
|---|---|---|--:|--:|--:|--:|
| `peak` | 144 of two cores, 10 to 20 a site | `30e40c5`, the prototype's figures | 28 | 73 | 180 | 5,874 |
| `peak` | The same layout | `1e757f9` | 18.7 | 70 | 182 | 445 |
| `peak` | iad has 20 of one core; each other site has one of four cores | `6394f50` | 6.5 | 74 | 195 | 8,316 |
| `peak` | 239 of one core | `c62930a` | Collapsed | | | 41 million, and 10,968 `unsettled` |
| `one-site` | 60 of one core | `c62930a` | 57 | 837 | 1,728 | 310,631 of 7.9 million |
| `faults` | 144 of two cores | `30e40c5`, the prototype's figures | 29 | 8,757 | 34,767 | 1.2% |
| `faults` | 96 of two cores | `35b5b0a` | 20 | 7,004 | 31,900 | 1.3% |
| `faults` | 144 of two cores | `1e757f9` | 25 | 4,461 | 27,951 | 2.4% |

In both of our runs of `faults` the load machines sent about 3% of the requests well after they were due, so neither meets the rule that the load never falls behind.

## What they show
**A site is as slow as the machine that happens to lead it.** In the collapsed `peak`, the leaders of dub and iad had no idle time, and each lost a fifth of its core to its host.
Their own thread got 25 to 28% of the core, and the network's tunnels about as much. Most of iad's followers were 45 to 90% idle. Yet in the third row another one-core leader carried iad's full load at 55%.
In the site of 60 the leader was 89% busy, and the median node 32%. That site once did 18, 34 and 53 ms, and one smaller run [got worse with the new pacing](pacing-a-site.md), so a regression is not ruled out.

**Two-core fronts are as busy as leaders.** With ten load machines they handled 3,000 to 5,900 packets a second, even at jnb's 8,000 calls. Nothing makes many clients share a budget of packets.

**The burst at the start of `peak` is gone in the two-core run,** and it had no election. 420 of its 445 late answers came in one second at one load machine.

**Most late answers in `faults` follow two outages.** A minted ID cannot go to another site, so its retries wait for the site and are then turned away until it has caught up.

| Seconds | What happened | Late |
|---|---|--:|
| 119 to 124 | sjc came back, 13 s after its power did | About 230,000 |
| 152 to 172 | ord came back. Five of its 11 nodes had lost power and a sixth was killed, so it waited for all of them. A cut of fra and a failover of iad overlapped this | About 1,600,000 |

Of 77 restarts in that run, 20 were ready within 8 s. The median was 11 s and the slowest 23 s; these include waits for a site's other nodes. The small trials had about 6 s.

## What the tests show
`PeakOnOneCoreTest` gives three sites their shares of the peak for a second, on simulated one-core machines of half the usual speed (`--machine slow-one-core`), and then a tenth of that.
Over half a million attempts are late, so `noAnswerIsLateAtThePeak` is expected to fail. The other two tests pass: five seconds after the load has fallen every call is answered in time, and the books settle exactly.
Twelve simulated sites of the usual speed, at twice the peak for two seconds, had 1.7 million late attempts and then recovered likewise. We have not run the 239 real machines again.

## What to try next (argued, not built)
1. **Let a saturated leader hand over to a much faster follower.** Every replica applies the same entries, so their times to apply compare the machines directly. [Fan-out](fan-out.md) rejected this because speeds drift, but it would act only when the leader has no idle time.
2. **Compare `6394f50` and the present commit on the same 60 machines,** with the same leader.
3. **Have a front set its clients' pace by its own idle time,** as the leader does for entries.
4. **Find what limits a site that comes back:** it should serve saved-up retries with all of its spare capacity, and the two-core sites were not profiled then.
5. **Make `node` smaller.** It had 7,209 lines at `6394f50` and has 7,542. Priorities added about 360, and the links lost only about 60 after their review.
