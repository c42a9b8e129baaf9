# The whole customer on real machines

Status: current.

**Result.** The customer's 436 machines carry the whole peak if three at each site have two cores. With one core each they carry 200,000 redemptions a second, and not 240,000.
Both shapes miss the targets for p99.9 and for late answers. `faults.json` at the full rate has four times as many late answers as the earlier ledger had. No check found a wrong answer.
[BENCHMARKS.md](benchmarks-before-1-1.md#the-whole-customer-on-separate-machines) has the figures.

## The questions

[One site on one-core machines](one-core-machines.md) left its seventh question open. A site of 60 and eleven others do not fit one machine, so each of these needs separate machines. Each was written down before its run.

1. Does the busiest steward, with its 60 nodes, carry its share of `peak.json` while eleven other sites send it their IDs? What fails first on one core, on two, and on a mix of both?
   The smallest cluster has that site at full size, one larger machine in place of each other site, and the load machines.
2. On one core that site's leader sank under its own resends. Do shared resends cure that? Does the site carry its share if three of its 60 machines have two cores? The simulator's network has no queue that grows with its sender's load, so this needs the same cluster.
3. The site carries its share on two cores. Does the whole customer, on 436 such machines? Only that cluster has every steward at full size, and twelve large sites' commits in each far call.
4. What does an overloaded leader of 60 send, once it no longer resends? This needs the cluster of question 1 again.
5. On 436 two-core machines the busiest steward alone fell behind. Does it recover from a stall at the peak, once its index no longer fetches its streams again? This needs the cluster of question 1.
6. How many answers are late in `faults.json` at the full rate? Its losses of power and its clocks need separate machines. The previous release was measured on 144 of two cores, so this uses as many. The mixed site of question 2 runs again beside it, with the cures since.
7. In that run the stewards' leaders were filled by backlogs of IDs after each heal. Does a slower backlog cure that? This needs the same cluster, once with the change and once without.
8. What do sites of 3, 20 and 60 one-core machines carry now? They run beside it.
9. The mixed site carries the full rate, and the one-core site 160,000 a second with slack. Does the whole customer do the same on each shape? One cluster serves both runs in turn.
10. The one-core site carried 240,000 a second without slack. Does the whole customer? A second load on the same nodes answers that.
11. The single sites of question 8 run once more on the released build, since one load machine was starved.

## How it was run

The method is that of [the single sites](one-core-machines.md#how-it-was-run). Three to eight load machines of eight cores each sent a share of the accounts, and their checks were merged.
Every figure is one run, on machines that were new for almost every run and differed twofold in speed. So only large differences mean anything. The trials that collapsed were stopped before their checks had ended.

With over 256 machines, the network delayed the first packet to a peer that had been silent for 30 s. We could not tell those delays from the others. In the later runs `play` raised `net.core.rmem_max`, since one overloaded leader had lost 14% of its datagrams.

## Only the leader is full

This is iad with 60 nodes, as a steward among eleven stand-ins. The rates are those of all sites together, of which iad takes about a fifth. So `peak.json` gives it about 80,000 a second, and not the 107,000 by which single sites are judged. Shares are percentages of one core.

| Machines; build | Rate | Leader busy | Its loop | Its tunnel | Packets a second | Median front | Median follower |
|---|--:|--:|--:|--:|--:|--:|--:|
| One core; `d33c359e` | 68,000 | 100 | 26 | 28 | 5,800 | 54 | 37 |
| One core; with all the changes below | 160,000 | 87 | 31 | 24 | 4,200 | 43 | |
| Two cores; `d33c359e` | 400,000 | 147 | 62 | 47 | 9,000 | 78 | 61 |
| 57 of one core and 3 of two; with all the changes | 400,000 | 135 | 57 | 40 | 7,100 | 61 | 51 |

A full one-core machine gives its loop about a third of the core. The tunnel takes a quarter, and the host holds back a fifth. The loop needs about 60% at the peak, so no small saving can make one core do.
A second core gives the loop just that, and every other role fits one core. **So the cheapest cure is a larger leader.**

Roles ignored the number of cores, and a machine with four ranked last, since it reported no speed. Two or three cores now count as four times the speed, and four or more rank first.
The factor is an estimate. It must outweigh both the twofold spread of speeds and the halving for a node that holds an index. On 436 machines, all twelve leads went to two-core machines.

## Why an overloaded leader sank

Past its capacity, the one-core site fell to under ten entries a second, while its leader sent 20 to 30 MB a second and was deposed again and again. Each row adds to the one before.

| Change | Carried | What happened beyond that |
|---|--:|---|
| None | 68,000 was the only lower step | It sank at 160,000 |
| Shared resends, and a reorder buffer | The same | It sank at 160,000, though it now resent almost nothing |
| [Fewer packets within the site](the-leaders-packets.md), and the mended roles below | 130,000 | It sank at 200,000 in one run, and at 160,000 in another |
| Longer patience, no needless refetch, [fewer packets between sites](the-leaders-packets.md), [warm code](warming-up.md) and a cheaper index | 160,000, and 240,000 with spells of late answers | Offered 280,000, it served 274,000, kept its leader, and recovered 16 s after the load fell |

The last row's changes were measured only together.

**Our first guess was resends,** since their limit is 20 MB a second. A relay that was 50 ms late had each of its twelve followers sent its own copy, and any entry that overtook a copy was dropped.
That was real, but it was not what sank the site. This simulated leader has a link that is half full, and some of its five relays stall for 200 ms of each second (`LargeSiteStallsTest`).

| Entries committed of 250; copies that the leader sent of each | 1 relay stalls | 2 | 3 | 5 |
|---|--:|--:|--:|--:|
| Before | 229; 6.6 | 191; 9.1 | 181; 9.3 | 199; 7.4 |
| Followers keep early entries (`EarlyEntries`) | 229; 6.6 | 208; 8.0 | 189; 8.8 | 199; 7.4 |
| Up to twelve share one resend (`Resends`) | 249; 5.3 | 249; 5.6 | 231; 5.5 | 224; 5.7 |
| **Both** | 249; 5.1 | 249; 5.4 | 231; 5.3 | 224; 5.4 |

**Counting bytes by channel found the rest.** The duplicate index took 15 to 25 MB a second for over 20 s, which was about four times all the records that existed.
By our reading of the code, a replica gave up on an overtaken message after 40 ms, and then had every payer send its stream again. It now waits a second. A new leader also passed each batch that it could not read to 18 replicas that could not read it either, and now passes only its header.

## Why the lead kept moving

Logging each node's reported condition showed three faults in [the roles](roles-by-speed.md). They were not measured apart.

| Fault | Cure |
|---|---|
| A new site's nodes all reported slow disks for 30 s, so none could take the lead. A process's first sync is slow, and it stood for the disk while the node was idle | A slow sync counts only while entries await the disk |
| A slow leader made its relays late, and demoted them. The fastest machines relay, so those were the ones barred from leading | A demoted relay may lead, and relays stay when most of them are late |
| A leader that was deposed by mistake was barred for ten minutes. The mixed site used up its three large machines in 80 s | It may return after 30 s |

Live leaders were deposed about every 11 s, which is just after a site [forgets its last mistake](election-storm.md#patience). Followers hear their leader through the relays, and those stay late for as long as the load lasts.

| Cure | Elections won in the mixed site while it opened 2 million accounts |
|---|--:|
| None | 14 |
| [The leader pulses while commits are late, and a small one hands over at once](whole-customer-pulses-and-quick-handover.patch) | 13, and then 16 more in the load's first minute |
| **A large site keeps one mistake's patience for five minutes** | 4, all in the first 13 s |

The last row also had the other changes of the first table's last row. The pulses lengthened the large machines' terms from about 12 s to 30, but cost 59 packets each. The quick handovers often failed, and elected yet another small machine.
The price of patience is 200 ms more for a hung leader, for five minutes after a mistake. A leader that exits is still replaced at once.

Two more guesses were wrong: that the leaders handed over for slow lookups, and that they did so for long stalls. Neither handover was logged, and now both are.

## The whole customer

**The first run, on 436 two-core machines, fell behind at iad.** Its build had the refetch after 40 ms and no warm-up. Cold code sank the leader for 17 s, and the rise to the peak for 95 s. Every request was served in the end, but 31 million attempts were late.
The same build had carried the site among stand-ins with hardly a late answer, so that test had shown too little of its slack. It now includes a pause of the leader. The later build took 8 s to recover from one, with 447,000 late answers.
That shape was not run again, since the mixed one is smaller.

On the mixed machines, 56,000 of the 96,000 late answers came in the load's first six seconds, 26,000 in three later spells of about 2 s, and 13,000 in the closing audit.
On one core at 160,000 a second, 40,000 of the 67,000 came in one spell of 3 s, and 19,000 in the audit. We have not traced those spells. At 240,000, fra changed its leader three times, and 7,027 requests were unsettled 10 s after the load.

One call in a thousand waits for another site, at a median of 250 to 310 ms. So a p99.9 of 150 ms needs fewer such calls as well as faster sites.

## Faults at the full rate

| 144 two-core machines | Late per million | Unsettled | p50, ms | p99.9, s |
|---|--:|--:|--:|--:|
| The earlier ledger | 24,400 | | 25 | 28 |
| This ledger | 484,000 | 685 | 50 | 74 |
| **With backlogs paused for a busy leader** | 97,000 | 0 | 30 | 32 |

A backlog of IDs was paced stream by stream, by the leader's idle time. But a large steward divides some thirty streams, and a two-core machine whose loop is full still has 0.4 cores idle. After a heal even dxb's leader, which has few callers, moved 77 MB a second.
Each stream now pauses 750 ms longer while a large site's leader is busy, and still goes faster than it grows (`BacklogPace`). The price is that refusals wait longer for the backlog. The two runs had different machines and slightly different builds, so the gain is not all this change's.

About four fifths of what remains falls between sjc's return from its loss of power and the end of the cuts that follow, which is 80 s. In the first run that site took 17 s to return, since one node was killed as it started and the others waited for it.
The stewards' leaders have almost no slack on two cores, and they meet the saved-up retries and the backlogs together.

## What remains

1. A steward's leader reads, divides and copies every stream, which was a seventh of its loop in one profile, and is far more after a heal. If a follower did that, the leader would have slack for faults.
2. The lead still follows a machine's passing speed. At sjc it moved three times in 30 s, though no burst of late answers followed.
3. After a failover in a mixed site, a one-core node usually leads for 5 to 10 s. We did not try that at the peak. Elections could favour the larger machines.
4. A new site still waits for its slowest machine. Those of the 436 took up to 43 s.
5. `escrow size` at first allowed one core up to 40,000 a second, and two up to 110,000. We set those limits while taking iad's share for 107,000. For a steward, 32,000 and 80,000 are what was measured, and it now uses those.
6. The busiest site need not be a steward. We did not try that, nor `faults.json` on four cores, nor `growth.json`, whose busiest site has three times the load that a two-core leader just carries.
