# The customer's 436 machines at release 1.1.0

Status: a record of `bc1cc325`, from before the bugs that it shows were worked on. Every figure is from one run.

No earlier run had given each of the customer's nodes a core of its own in a divided cluster. Two did so here, to learn what `peak.json` does with the parts that `init` chooses, and what `faults.json` breaks at a rate that the machines carry.
**The machines carried the peak, though many answers were late for over a minute. Under faults, nodes returned so slowly that one fault met the next.**

## The method, and its flaws

A node had a virtual machine with one core, 4 GiB and an empty store, and used TLS and the trained cache. `init --demand` gave four parts, with ord, sjc, dub, fra and dxb as stewards.
`testing/tools/machines/play` ran the nodes and the delays between them, and `watch` sampled them every 10 s. The load came from `bench --shard` on eight machines of eight cores.

- Each node's core also carried a tunnel for its traffic. After 30 s of silence, the first packet to a peer could be held up.
- The hosts took 7% of a node's time on average and 59% at worst. The nodes logged 9,400 stalls or more under load, with a median of 48 ms and a 99th percentile of 231 ms. Not all were the hosts' doing.
- One load machine lost 29% of its time in that way. The driver sent 1.3% of the first run's calls late, so `bench` marked that run invalid.
- The audit passed over any account with an unsettled request. **The busiest accounts were therefore probably not checked for lost or doubled charges,** in either run.

## The peak

The cluster answered 400,000 calls a second, and the checks saw no overspending, loss, double charge or wrong refusal. Of 53 million answers 2.5 million were late, and 5,908 requests stayed unsettled.

| | The least possible | Measured |
|---|---|---|
| A local yes in any design | 4.5 ms, for four hops of 1 ms and one sync | 59 ms at the median |
| A local yes in this design | 26 ms, for 14 hops, a sync, half a beat and half a client's gap | A mean of 52 ms in the fronts, in the calm phase |
| Cores | About 20, which is five times the 3.9 measured for iad | 186, without the hosts' share |

| Seconds until | Half | 90% | All |
|---|--:|--:|--:|
| The nodes were ready, from their founding | 35 | 67 | 69 |
| The load machines had opened their accounts | 103 | 105 | 105 |
| They had their last answers, from the start of 150 s of load | 150.5 | 223 | 223 |

| Waits, ms | Median | 99% | 99.9% |
|---|--:|--:|--:|
| Local requests | 59 | 51,773 | 165,020 |
| The 0.098% that waited for another site | 410 | 35,291 | 78,053 |

| Seconds into the load | Late answers | In a million |
|---|--:|--:|
| 0 to 30, below half of the rate | 560,000 | 110,000 |
| 30 to 76 | 1,849,000 | 100,000 |
| 76 to 150 | 85,000 | 2,900 |

The next table gives mean percentages of a core over the calm seconds 89 to 149. A node's own threads and their system calls count as computing. The tunnel, the delay line and the kernel's threads count as sending. The median machine was under 48% busy, and nine in ten were under 71%.

| Role | Machines | Computing | Sending | Disk | The host | Waiting | Packets a second | The busiest machine |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primary | 48 | 36 | 18 | 2 | 5 | 36 | 2,530 | 92 |
| Front | 107 | 36 | 13 | 2 | 5 | 43 | 1,880 | 90 |
| Sequencer | 12 | 23 | 10 | 2 | 1 | 63 | 1,530 | 50 |
| Relay | 120 | 23 | 9 | 3 | 5 | 59 | 1,090 | 68 |
| None | 149 | 25 | 8 | 3 | 12 | 50 | 730 | 97 |

A primary cost nearly the same at any load. Each cell has the percentage of a core without the host's share, and then the packets a second.

| Calls that it applied a second | At a steward | At another site |
|---|---|---|
| Under 4,000 (a steward's mean was 2,000) | 67; 3,100 | 52; 2,070 |
| 4,000 to 12,000 | 66; 3,040 | 50; 2,140 |
| Over 12,000 (a steward's mean was 17,000) | 69; 3,080 | 55; 2,250 |

**Why the last were last.** In any pause of the load, `Casting.spreadsBetter` moved a part to the node that ran fewest, however slow or cold that was. There were 12 moves in the 11 s before the load and 12 in the 14 s after it.
At fra the parts went to three machines that were full below half of the rate, and lost a fifth of their time to their hosts. Calls took 600 to 800 ms there, yet those nodes led for 68, 58 and 34 s. The late answers nearly ended 8 s after the last was replaced.
That is the likely cause and no more, since two of dxb's primaries were slow as well, and late answers were not counted by site.
The longest waits were the driver's own. One load machine drained 390,000 calls at only 2,600 a second, because eight shards divided the 2,048 places of `RetryLine` and a call took about 90 ms.

## Faults at a quarter of the rate

`faults.json` ran at 100,000 calls a second on a tenth of the accounts. About 15% of the answers were late, over 30,000 requests stayed unsettled, and no node crashed.
Seven load machines completed their audits and saw no overspending, loss or double charge. The eighth had the busiest account, and was stopped before it had finished.

| Seconds from a node's start: median, 90%, last | Nodes | "Started" | Log read | Ready |
|---|--:|---|---|---|
| After a kill, with its disk | 46 | 10, 14, 15 | 23, 36, 60 | 33, 64, 104 |
| After a minority of ord lost power | 19 | 11, 16, 19 | 31, 46, 94 | 34, 72, 265 |
| After all of sjc lost power | 48 | 11, 14, 24 | 34, 50, 88 | 94, 94, 111 |
| With an empty disk | 11 | 28, 40, 53 | 28, 38, 51 | 122, 144, 166 |

- **sjc served nobody for 93 s after its power returned.** Its roll call needs 47 of 48 nodes, and none answered before its replay was over. Most took 35 s, but the last that was needed spent 76 s on a data folder of 111 MB. Its lookups of own IDs were still slow or `unavailable` from 70 to 130 s after the load.
- **jnb served nobody for 75 s.** Nine of its 20 nodes had been emptied and were still starting when another was killed, 16 s later. After the roll call it went through eight leaders in 26 s, most of which gave up because no majority followed.
- The median return grew from 24 s in the run's first 100 s to 46 s in its last. The load machines asked each starting node for `/readyz` every 20 ms.
- 91 of 113 restarted nodes ended their warm-up for "real load" before they had read their logs.
- The checker reported 424 wrong refusals, all after the audit had begun with retries still open. The feeds of two of those accounts were read, and showed right refusals. **413 reports from one load machine were not checked.**
- Starting sites logged about 1,900 errors in the first run that advised `declare-lost`, and a killed peer was logged with advice about certificates. Once, an index on a nearly empty disk of 8 GB was said to lack space. That was not traced.

[Where a return's time goes](where-a-return-goes.md) takes this further.

## The peak on one machine

For comparison, twelve sites of three nodes ran with TLS on a quiet AMD EPYC of 32 cores. The two builds alternated, three times each. None had a wrong answer or an unsettled request.

| | `3280105b` | `bc1cc325` |
|---|--:|--:|
| Median, ms | 12.2; 11.0; 10.7 | 7.8; 8.1; 7.9 |
| 99%, ms | 684; 675; 233 | 35; 21; 25 |
| 99.9%, ms | 5,984; 5,775; 461 | 131; 55; 87 |
| Late, of 53 million | 550,670; 700,289; 21,839 | 2,952; 5,376; 285 |
| Late before the audit | 550,486; 700,285; 21,839 | 75; 10; 1 |
| Processor seconds for a million calls | 52; 51; 52 | 46; 48; 47 |
