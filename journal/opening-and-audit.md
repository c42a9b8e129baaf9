# Why opening accounts is slow, and why the audit is late

Status: current.

**Finding.** The stewards' leaders' loops limit the opening, and their profile is flat. Tuning gained 5% at most, so it was not kept. **Opening 2 million accounts still takes about 60 s, against a target of 15.**
The closing audit is late because each of its calls needs up to 412 ms even on idle machines, which leaves 88 ms for every queue on its way.

## Where the opening's time goes

We opened `peak.json`'s accounts on 12 sites of 3 nodes, on a 32-core virtual machine. Six runs of `ee897709` and `d33c359e` took 57 to 67 s. The two busiest loops ran for about 70% of the time, and waited for a core for up to 18%.
In one profile the loops had 74% of the nodes' CPU. These are shares of the CPU at the two stewards `iad` and `fra`.

| Work | Share |
|---|--:|
| Other sites' messages: copies of their sales, requests to witness, loans and replies | 24% |
| Placing the new rights | 12% |
| Deciding the site's own purchases | 11% |
| The rest of the loop, such as the log, the links and timers | About 27% |
| Within those, finding rows in the tables | 10% |

Every sale is copied to every site, so that it outlives the loss of any of them. So all 36 nodes add a row, a name, an ID and two spool records for each account. The target leaves each node about 6 µs for a purchase, where it now spends about 15.

## Tuning, not kept

[The patch](opening-accounts.patch) prefetches the rows for copies and for requests to witness, and remembers a row that has just been added. It also replaces three streams with loops, and ends the scan for overdue forwarded calls at the first young one.
The build that we measured also prefetched both tables' rows for a site's own purchases.

Eight sites of one node opened a million accounts on an otherwise idle 32-core machine. Two stewards' loops were 94 to 96% busy in every run.
The opening took 20 s without the patch and 19 s with it, in one run each, timed to a second. That is within the noise.

## What to try next

1. Send the copies of an entry's sales as one packed block, and store it unopened at sites that are neither steward nor heir. That changes a format, and how accounts are listed.
2. Decode each message once at a leader. It is now decoded to check the frame, to list its IDs, to prefetch its rows and to apply it.
3. Place a new account's rights without computing `Shares`, which is mostly arithmetic on zeros.

## The audit

The audit drains about 10,000 accounts within one second, and then overdraws each. Both calls must hear from all 12 sites.
In the simulator, where work takes no time, the drains took 119 to 412 ms, with medians of 332 to 392 by site. The overdrafts took 247 to 411 ms.

On real processes with [the warm-up](warming-up.md) and a quiet host, two audits had 149 and about 930 late answers. The examples that they printed were right answers after 513 and 516 ms.
In a third run the host kept the cores waiting, and we logged every call. All twelve sites had late drains, and the drains' medians were 433 to 515 ms. The late ones came in spells, and the first 0.9 s had none.
So we infer queues on a full machine, and not one slow route or cold code. The audit's pace and checks are unchanged.

## A later look at the opening

At `b8699f99` the opening took 57 to 75 s, against a target of 25. In one such run the first 15 s opened a tenth of the accounts, while the nodes compiled, and the rest came at about 31,000 a second.
We profiled 12 sites of one node as they opened 25,000 accounts a second on eight cores. A steward's loop took about 19 µs for each of the cluster's purchases, and the smallest site's loop 8. No method had over 5% of either.

If followers cost as much, 36 nodes' loops need about 840 CPU seconds for 2 million accounts, which is 26 s of all 32 cores before any compiler, listener or driver (computed).
A fifth of the small site's loop applies copies of sales, and about as much again decodes messages. So storing the copies unopened would save at most a quarter of the whole, and cannot meet the target by itself. It was not built.

## The audit on cold nodes

**The late answers are the cost of compiling, on 36 nodes at once.** We had suspected the stewards' queues, and their choice. But the count follows how much the nodes have run, on one build: `b1a99179` with a cache trained on undivided clusters.

| Before the audit, on 36 nodes and 32 cores | Late in it, in each run |
|---|--:|
| The whole of `peak.json` | 0 |
| Its first 40 s, with about 1,100 refusals | 2,690; 5,146 |
| `faults.json` at a tenth, in which every site has restarted nodes | 16,025 |

The first row is no cure: on another machine, whole runs of `32f4f9c1` still had late answers in their audits. Those were not profiled, so that they have the same cause is inferred.

We profiled seven nodes through the last of these audits, which lasted about 2.5 s. These are processor seconds.

| | The compilers | The loop |
|---|--:|--:|
| Each of the six nodes of two stewards | 1.1 to 1.5 | 0.7 to 1.1 |
| A node of `jnb`, which is no steward | 1.2 | 0.9 |

So 36 nodes want about 78 s of processor time, which is all that 32 cores have in that time (computed). The compilers take 59% of it, and a steward is no busier than another site. A call that must hear from all 12 sites has 88 ms to spare, and meets the longest wait of 12 loops for a core.
The stewards' loops are flat: applying entries takes 55%, and reviewing books 15%. Only 6% was interpreted.

We then gave 12 sites of one node eight cores, after 20 s of the peak at a twentieth. Each row is one run. The rest of the machine was full, and the cores could not carry the audit in any of them.

| | Late | The optimisers, s in the first 5 s | The loops |
|---|--:|--:|--:|
| As shipped, with a log of compilations | 53,265 | 9.2 | 8.0 |
| The optimiser at a niceness of 10 from the load's end | 46,041 | 6.0 | 12.4 |
| No uncommon traps | 40,758 | 9.1 | 8.7 |

- **Traps are not the cause.** In the audit's first 4 s each node logged about 700 events of compiling, and 37 traps. Without traps the optimisers took as long. That run also left 42 balances unread after 10 s of retries, each of which was `unavailable` after 850 ms.
- **A lower priority gives the loops half as much time again.** It might cure the whole machine, where the loops alone need 40% of the cores, but it was not run there. One-core nodes have it already. It is not the default for others, since [starved compilers have sunk restarted nodes](cold-starts.md), and the opening is bound by them.
  Try it next from a node's second minute on, and time the peak and `churn.json` with it.
- [The warm-up](warming-up.md) plays this very pattern, but ends when real load begins, so a benchmark's nodes hardly run it.

## The whole machine's budget

Once the JVM was again trained on an undivided cluster only (`ed131201`), one opening took about 50 s. Its threads were sampled every 1.5 s.

| Cores of 32 | In all | The optimising compiler | The loops | Accounts a second |
|---|--:|--:|--:|--:|
| The first 15 s | 25 to 32 | 11 to 25 | 2 to 10 | Up to 30,000 |
| The last 25 s | 24 to 26 | 1 to 4 | 13 to 15 | 50,000 |

That is about 1,350 CPU seconds, of which the loops take 600 and the compiler 380. **So the best window or pace would still take 42 s, and 30 s without any compiling** *(computed)*. The target of 25 s needs the loops' work cut by over a quarter as well.
A profile of 12 simulated sites was flat again. Copies of sales took 11% of the thread, decoding messages 9%, deciding purchases 7% and placing rights 7%. We changed nothing.

What the opening measures is largely 36 JVMs that compile the same code on one machine, and 36 replicas of each sale. On a machine for each node, only the stewards' loops would bound it.

The simulator has no compilers. `BurstOfDrainsTest` shows only the lack of slack, with 10,300 late answers on slow cores.
