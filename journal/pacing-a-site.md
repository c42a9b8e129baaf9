# Pacing a site

**Decision.** A leader spaces its entries by its machine's idle time: the gap is as long as its processors need to idle for 3 ms in all (`EntryGap`).
A busy follower sends one batch for each entry, timed to arrive just before that entry begins (`Forwarding`). The leader still sends the answers:
having fronts answer from their own apply was built as a trial, and gained nothing.

## The problem
On 144 two-core machines `peak` had a median of 28 ms. The old rule widened the gap whenever commits took longer than the term's fastest.
Ordinary jitter is enough for that, so a large site with 11 links always sat at its limit of 15.7 ms, though its leader was 37% busy. The rule had eleven constants.

## Where the median goes
We timed each stage inside a throwaway build, which changed its settings every 6 s within one run, so that all rows of a table share machines and load.
A figure is the median of six or seven such windows. The load is `workloads/one-site.json` on 20 machines with TLS: 100,000 a second, from one client.
Waits run from the client's dispatcher, so they lack about 1 ms that `bench` counts.

| Stage, on two cores, in ms | Old rule | Entries 3 ms apart |
|---|--:|--:|
| Client to front and back, with the door | 4.0 | 2.9 |
| Front to leader and back | 3.1 | 2.5 |
| Waiting for the entry, and looking its IDs up | 4.9 | 1.9 |
| Commit: four hops and a sync | 7.8 | 6.2 |
| Applying | 0.8 | 0.3 |
| The whole call | 20.8 | 14.1 |

A hop takes about 1 ms on these machines and a call makes eight, so about 12 ms is out of pacing's reach. A shorter gap gains more than half of itself, since smaller entries also travel and apply sooner.

| p50 / p99 ms; how busy the leader is | One core (a slow machine) | Two cores |
|---|---|---|
| Old rule: 6 ms or more | 24.1 / 42; 70% | 20.8 / 29; 42% |
| 5 ms | 20.2 / 47; 86% | 17.2 / 25; 52% |
| 3 ms, three in flight, a client batch each ms | 21.9 / 61; 93% | 14.1 / 21; 56% |

No fixed gap suits both, and one machine applied entries four times as fast as another. Hence a measure of the machine itself.

## The gap
If other work leaves *i* processors idle and an entry costs *c*, the rule settles at a gap of (3 ms + *c*) / *i*. So entries never take all that is left, and a second core halves the gap.
The idle share is the operating system's (`IdleProcessors`), because packets, syncs and neighbours are most of the load, and the loop cannot see them.
The gap stays between 2 and 8 ms ([now mostly 4](where-the-peak-goes.md#what-was-changed)), or 16 in a site of 8 or more, which also keeps three entries in flight. With four or more processors it [stays fixed](busy-site.md#pacing).

**On a crowded machine it is a trade.** These are `./escrow bench workloads/peak.json --nodes 3 --tls` on 32 idle cores, with the load cut short, old and new in turn.

| | Load | p50 ms | CPU s per million | `late` |
|---|--:|---|---|---|
| Old rule | 50 s | 8.5; 9.0; 8.9 | 49; 50; 50 | 3; 3; 4 |
| First build: 1.5 to 12 ms, smoothed both ways | 50 s | 7.6; 7.9; 7.7 | 58; 58; 58 | 35; 20,731; 7 |
| Old rule | 12 s | 9.2†; 7.0; 8.0; 7.6 | 85; 80; 84; 85 | 18,901†; 19; 1; 46 |
| **2 to 8 ms, and a rise in load counts at once** | 12 s | 14.8†; 7.0; 6.9; 7.0 | 90; 96; 96; 95 | 25,316†; 37,267; 6; 18 |

† The host kept the cores waiting for over 120 s in all.

The median falls by up to a millisecond, for about 15% more CPU. Nearly all late answers came in the load's first two seconds, in cold code. Either rule can lose that moment,
but the new one did in three runs of seven and the old in one. That is too few to tell, and the limits of the last row did not visibly help. The new rule sees a burst only after 100 to 200 ms, which could be the cause.

## Fronts' batches
With each answer the leader says when, on the follower's own clock, a batch should leave. It knows that from the send times that batches carry. A call after a quiet spell leaves at once.
Here entries are 5 ms apart, and the client sends every 0.5 ms, as several clients would.

| A front sends | One core: p50 / p99 ms | Two cores | Its leader's packets a second |
|---|---|---|--:|
| Once an entry, untimed | 24.0 / 67 | 17.9 / 26 | 2,990 |
| Twice an entry, untimed | 24.9 / 71 | 16.2 / 25 | 3,710 |
| **Once an entry, timed** (by a fixed 2.5 ms in this build) | 19.6 / 40 | 15.9 / 25 | 3,050 |

**A wrong guess:** that the fronts' pacing was always part of the wait. One client sends each of four fronts a batch only every 10 ms, so the fronts never held a call, and our first comparison showed nothing.
Clients keep their own pace, which costs about 1 ms: a batch each millisecond was no faster (17.6 against 17.2 ms), and made the fronts busier.

## Fronts that answer from their own apply
The trial is the commit "fronts answer from their own apply, as a trial with no handling of failures", which the next commit reverts. The figures are from the same design in the timed build.
The first two rows had 11 links and 80,000 a second, entries 8 ms apart, and three windows each; their waits are measured at the front.

| p50 ms; the leader's packets a second | Cores | The leader answers | Own apply, commit known from the next entry | Own apply, with a commit notice |
|---|--:|---|---|---|
| With links | 1 | 15.9; 3,780 | 22.4; 3,410 | 16.8; 4,400 |
| With links | 2 | 19.6; 3,570 | 27.0; 3,370 | 18.5; 4,370 |
| One site, 5 ms apart | 1 | 21.4; 2,210 | | 22.2; 2,740 |
| One site, 5 ms apart | 2 | 17.6; 2,920 | | 17.8; 3,000 |

Without a notice it saves a tenth of the leader's packets at most, and costs 7 ms. A notice is the answer's packet again, and parked calls still need the answer as well.
Encoding answers is too cheap to show. It would not cure [stale forwards](final-refusals.md#what-it-still-costs) either, which the deciding ledger judges.
One part was worth keeping: entries [list their attempts' numbers](sending-twice.md), which made resends exact and removed a class.

## Also tried
- A relay that waits 0.3 ms for the last of its group, not 1.5: commits were 0.3 to 0.8 ms sooner, for 7 to 29% more packets at the leader.
- A relay that reports as soon as two thirds of its group have synced: no sooner, presumably since the commit then needs every group.

## Where it stands
One run each, with TLS and a touched heap, against `6394f50`; the new builds hold other changes of the same hour too. *Alone* is `one-site` at 100,000 a second.
*With links* is `peak` reshaped to give one site 80,000 a second, and 2,000 to each of 11 single nodes that share one machine, with no delay added. Nothing was answered wrongly.

| Nodes | Cores | | Old: p50 / p99 / p99.9 ms | New | `late`, old; new |
|--:|--:|---|---|---|---|
| 19 | 2 | Alone | 19.4 / 32 / 41 | 10.2 / 19 / 25 | 0; 0 |
| 19 | 2 | With links | 18.2 / 39 / 66 | 14.6 / 28 / 37 | 17; 0 |
| 20 | 2 | With links, the first build | 36.3 / 60 / 71 | 22.7 / 57 / 97 | 367; 95 |
| 18 | 1 | Alone | 13.7 / 32 / 51 | **19.5 / 42 / 92** | 0; 0 |
| 18 | 1 | With links | 17.2 / 57 / 194 | 15.6 / 66 / 142 | 0; 6 |

Below 20 nodes the old gap stopped at 8 ms. A different machine led in each run, which alone can move the median by several milliseconds; we did not trace the row that got worse.
In the last row the busiest node that we have a figure for was at 79%, against 73% before, so **the aim of 75% is missed.** A site of 60 has not been run.

**What is left.** Only the leader's machine is measured. A relay on a slower one can be the busiest node, and then only the limit on entries in flight holds the leader back.
