# The peak on the customer's machines

Status: a record. [The state before](customer-machines-at-1-1.md) is release 1.1.0's.

**The late answers fell from 47,500 to 1,450 in a million, and p99.9 without a wait for another site from 165 s to 195 ms. No request was left unsettled. The other targets are still missed.** That is one run. The one before it, with three of the last changes missing, had 9,800 and 1,525 ms.

## The questions for separate machines

The first two were written down before their runs. The last two are the ones that the work was set.

1. What do a primary, a front and a follower with no duty spend their cores on, by thread, by method and by kind of packet? One machine has no tunnel, and its cores are faster. The smallest cluster that shows it has one large and one small steward at full size, fra and dxb, and one machine in place of each other site.
2. What does each change gain by itself? The same machines run the variants in turn.
3. What does the peak do on all 436 machines afterwards?
4. What fills first as the load grows?

## The method, and its flaws

Each node had a virtual machine with one core and 4 GiB, TLS, the trained cache and an empty store. There were four parts, and the stewards were ord, sjc, dub, fra and dxb. Eight machines of eight cores ran `bench --shard`, and three of them were replaced between runs because their hosts took too much.
All builds had [probes](the-peak-on-436-machines-probes.patch) that time each stage and count packets by kind. They can also switch a variant every 20 s.

- **Release 1.1.0 was not run again.** Its figures are from other machines and its own driver, whose held-back retries made much of its p99.9. So the two columns compare the service and the driver together.
- Every node's core also carries a tunnel and a line that delays its packets. They are most of *sending* below, and a real network would cost less.
- In the last run some tunnels lost their links now and then, and one node of sin was not ready until a minute into the load.
- The first four runs below were of unfinished builds, and the last two differ in more than one change.

| Run | Machines | What it was | Result |
|---|--:|---|---|
| 1 | 74 and stand-ins | The build before this work, profiled | Primaries are 67 to 92% busy, with 3,100 packets a second and a flat profile |
| 2 | The same | Variants of the beat, the relays and the JVM | See below. It collapsed for 137 s at dxb, in a chain of hand-overs |
| 3 | 436 | The first exchange, and relief by room | About 5.5 million late, and invalid. Its nodes then ran the variants |
| 4 | 436 | Relief by room and speed, with the load begun early | It collapsed at the step to the full rate |
| 5 | 436 | Proven primaries stay, and heirs get time | 522,287 late, and a local p99.9 of 1,525 ms. Its nodes then ran the growth |
| 6 | 436 | `3384af4b` | 77,265 late, and 195 ms |

No run had a wrong answer. Runs 2 and 4 and the growth collapsed, so they say little about that.

## Where the time goes, in run 6

| | The limit | Target | Release 1.1.0 | Now |
|---|--:|--:|--:|--:|
| Late in a million, with the audit | | 100 | 47,500 | 1,454 |
| Unsettled | | 0 | 5,908 | 0 |
| With no wait for another site: p50, ms | 4.5 for any design, 26 for this one | 26 | 59 | 53.5 |
| p99 | | | 51,773 | 112 |
| p99.9 | | 150 | 165,020 | 195 |
| With one, which is 0.096% of them: p50 | | | 410 | 377 |
| p99 | | | 35,291 | 619 |
| A steward's primary, % of its core | | 35 | 67 | 54 |
| Cores used, without what the hosts took | About 20 | 93 | 186 | 160 |

The limits are counted as [before](customer-machines-at-1-1.md#the-peak): four hops of 1 ms and a sync, or this design's 14 hops and half a beat.

| Phase | Half | 90% | The last |
|---|--:|--:|--:|
| Nodes are ready, s after their first line in the log | 38 | 65 | 284 |
| Load machines have opened their accounts, s | 92 | 93 | 94 |
| Load machines have their last answers, s after the start of a load of 150 | 150.4 | 150.5 | 150.5 |

| Seconds of the load | Found late | In a million |
|---|--:|--:|
| 0 to 30, at under half the rate | 45,422 | 8,800 |
| 30 to 50 | 1,785 | 220 |
| 50 to 150 | 5,454 | 136 |
| The audit | 24,603 | |

These are mean percentages of a core in seconds 78 to 150. *Computing* is the node's own threads with their system calls, and *sending* is the tunnel, the delay line and the kernel's threads. Half of the machines were under 35% busy, and nine in ten under 51%.

| Role | Machines | Computing | Sending | Disk | Taken by the host | Waiting | Packets a second | The busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primaries at stewards | 20 | 33 | 21 | 1 | 1 | 44 | 1,786 | 68 |
| Other primaries | 28 | 23 | 16 | 1 | 2 | 57 | 1,401 | 49 |
| Exchanges | 12 | 21 | 29 | 1 | 2 | 47 | 4,041 | 64 |
| Fronts | 98 | 28 | 16 | 1 | 2 | 53 | 1,355 | 76 |
| Sequencers | 12 | 20 | 19 | 1 | 3 | 57 | 1,987 | 54 |
| Relays | 72 | 21 | 14 | 1 | 3 | 62 | 1,141 | 83 |
| The rest | 194 | 21 | 10 | 2 | 5 | 63 | 423 | 60 |

A local call at a steward waits for these, in milliseconds, in the same seconds. The lookup concerns only own IDs, and the rows overlap a little.

| Stage | Mean | Slowest 1% |
|---|--:|--:|
| In the front, for its next batch to the primary | 8.8 | 20 |
| The lookup of an own ID | 3.5 | 12 |
| In the primary, for its slot | 6.2 | 20 |
| From the primary's record to its commit | 14.0 | 34 |
| Of that, in the sequencer | 1.5 | 15 |
| Of that, for a majority, with a sync of 1.2 | 9.2 | 15 |
| Applying it | 0.9 | 3 |
| **In all, within the front** | **38.1** | **84** |
| **In all, for the caller,** with its own batching and two hops | **59.0** | **116** |

### Why the last were last

- **59% of the late answers came in the first 30 s,** between seconds 7 and 20. The nodes had started four minutes earlier, and 95 had their warm-up cut short, half of them by this load. A primary at dxb was replaced for a stall, and two at sjc stood still for 100 to 210 ms several times. One load machine's calls were late at all twelve sites at once, so that part was its own.
- **32% were the audit's.** Nearly all came in its first four seconds. We did not trace them.
- **In the calm, two thirds of the late calls waited for another site.** Their median is 377 ms, since the farthest sites are 300 ms apart and each hop waits for a beat and a commit. About one in twelve passes 500 ms. That alone is about 80 in a million of all calls.
- **The hosts' part.** In the load's 150 s, nodes logged 65 stalls of 150 ms or more. Of those, 44 were on the 37 machines whose hosts took a tenth of their time or more, and 3 on the 277 whose hosts took under 2%. That is 110 times as many for each machine. Hosts also take more from a machine that is busier, so this does not part cause from effect.
- The last two nodes to be ready were at sin, on hosts that took a fifth of their time or more. One had lost its tunnel's links. The other waited for it in the roll call, and then took nearly three minutes more, which we did not trace.

## What each change gains by itself

The variants ran in turn for 20 s each on the same loaded machines, and the second half of each window counts. The machines drift by some points between windows.

| Change | Run | Without | With |
|---|--:|---|---|
| [The exchange](an-exchange-for-each-site.md): a steward's primary, % busy and % stolen; packets a second | 3 | 74 and 12; 3,835 | 64 and 4; 2,430 |
| The same for other primaries, % busy | 3 | 64; 2,909 | 48; 1,705 |
| One level of relays instead of two: ms to a majority at fra | 2 | 16.5 | 11.4, for 5 more points at the sequencer |
| The same at all stewards, and elsewhere | 3 | 13.8 and 11.0 | 10.9 and 8.7 |
| The index reports once a beat, and its backups every 100 ms: a steward's primary's packets | 3 | 2,430 | 2,159. This variant also gathered IDs for longer, which we did not keep |
| Clients send once a beat when it is long: a front, % busy | 2 | | 8 points less, for half a beat's more waiting |
| [Busy links ignore others' breaks](bug-one-stall-doubled-every-links-packets.md): datagrams a second on an idle link, simulated | | 50 | 25 |
| [The log without keys](a-nodes-fixed-share.md): bytes for each call | | 50.7 | 32.1 |

These were not measured alone: the rules for [moving a primary](moving-a-primary.md), the beat that widens to 25 ms, sparing nodes with duties when a checkpoint is copied, and the changes between runs 5 and 6. Those are [the exchange's mended hand-over](bug-the-first-exchange.md), an heir's shorter allowance, and [the count of fronts](bug-shorter-entries-meant-fewer-fronts.md). Run 6 also began its load later after the start, and may have been luckier in its hosts.

One level of relays has a price. In a simulated site of 33, two of its four relays that stall together take the majority with them, and the site then made 129 records instead of 170 while the sequencer resent. `StragglersTest` showed that, since it stalls two relays, which in two levels are seldom both near the root. So one level applies only where we measured its gain, on small machines from version 14.

## What lost, and wrong guesses

- **A shorter beat.** We expected fewer packets to pay for it. At 8 ms fra's primaries sent 3,865 packets a second instead of about 3,300, the fronts were 72% busy instead of 66, and the median did not fall. It was not tried again with the exchange.
- **The compilers.** With only the quick compiler, a backup's loop took 24 to 26% instead of 17. Without replaying the training, compiling took twice as long. The flags stayed.
- **We guessed that the speed probe ranked machines upside down.** Our own probes had counted the warm-up's simulated cluster. Machines differ only from 120 to 185 µs, and what fills one is its host's share.
- **We guessed that the exchange made a link's probes too long for a datagram.** A test that was to show it passed, since the link already leaves eight bytes for a wrapping.
- **We first blamed the nodes for a storm at the start of the load.** It was [the driver's](bug-the-meter-shook-hands-at-the-start.md).

## Growth

After run 5, the same nodes took the peak's mix at rising rates, for 20 s each. Their code was warm.

| Calls a second | A steward's primary, % busy | Local p50 at stewards and elsewhere, ms | Far p50 | Local calls over 500 ms |
|--:|--:|--:|--:|--:|
| 400,000 | 56 | 60 and 46 | 440 | About 2,200 |
| 500,000 | 61 | 68 and 48 | 490 | About 2,200 |
| 600,000 | 67 | 81 and 57 | 530 | 65,000 |
| 800,000 | 81, and 18 stolen | 586 and 245 | Over 1,000 | 1.9 million |

**The far calls run out of time first,** at 500,000, as the beats widen. **Then the stewards' primaries fill,** at fra and dxb after about ten seconds at 600,000. At 800,000 retries and hand-overs take the rest, and the run was stopped in the next step. The driver fell behind there too, so `bench` called it invalid, and it ended without an audit. `growth.json` is out of reach on these machines.

## What stands in the way

1. **A packet costs 75 µs here, and a call about 1.** A steward's primary still sends and receives 1,790 packets a second, with its fronts, its index, the sequencer and the exchange, and 21 of its 54 points are outside the JVM. Its load hardly matters. To reach 35 it would have to lose the index's traffic to another node.
2. **The beat is as short as the busiest primary allows.** That is 16 ms at stewards, and a call waits for it three times: in the library, the front and the primary. With 14 hops that makes the median. 26 ms needs a beat of about 4, or fronts and primaries that are one node.
3. **A node with no duty still uses a quarter of its core,** and the 266 without one or with only a relay's use half of the 160. Every node receives and syncs every entry, and [the profile is flat](a-nodes-fixed-share.md).
4. **Cold code.** A primary's paths run 60 times a second, and are not optimised for minutes. The cache is trained on an undivided cluster. Training it on a divided one is the cheapest thing left to try, and aims at the first 30 s and at hand-overs, three of which cost 7,000 to 23,000 late answers in run 5.
5. **Far calls have 120 ms to spare at the median,** so they alone use up most of the target for late answers.

## One machine, beside release 1.1.0

`workloads/peak.json --nodes 3 --tls` ran on a quiet 32-core machine, on trained builds in turn, each with its own driver. Those sites are undivided, so they use almost none of this work, and the runs only show whether it cost anything.

| Build | p50, ms | p99 | p99.9 | Late in the load | Late in the audit | CPU seconds per million |
|---|--:|--:|--:|--:|--:|--:|
| `bc1cc325`, whose host took 7% in the first run | 17.6; 8.2; 8.0 | 90; 64; 33 | 157; 145; 116 | 1,106; 214; 36 | 12,659; 2,726; 2,870 | 44.5; 47.2; 47.7 |
| `3384af4b` | 8.8; 8.0; 8.0 | 85; 26; 47 | 210; 101; 154 | 485; 24; 179 | 1,175; 2,329; 1,658 | 48.2; 47.8; 47.6 |

The newer build has both the best and the worst p99.9, and its median is 6% higher. Three runs cannot tell that from chance. No run had a wrong answer or an unsettled request. The target of no late answers is missed, mostly in the audit.

Later commits limited three changes to the kinds of site in which they had been measured, and bounded the exchange's queue for each site. They were not run on separate machines.
