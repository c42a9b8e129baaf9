# Overload: the sender holds the excess

**The problem, twice.** At first a flooded node turned nothing away, and calls took 1.6 to 3.3 s: the backlog lay
in its sockets. Once the doors shed stale calls, a site of one-core machines could still be held down for ever
by retries ([one-core.md](one-core.md)), since reading a call in order to refuse it costs nearly as much as serving it.

**Chosen.** Whoever sends calls to a node, a client to a door, a follower to its leader or one site to another, keeps to a `Window`. With
every answer the node says how far behind it is, and the window is steered to keep that at 50 ms. The excess waits at the
sender and is answered `overloaded` there, so the node never sees it. The doors and the leader still shed, for HTTP callers
and stock gRPC clients, by CoDel's rule (`Backlog`, `Laps`) and by the age of the leader's queue. Retries have [a queue and a window of their own](fresh-calls-first.md) at each hop.

Two simpler signals were argued away. The sender's own timings, or a fixed window, would throttle calls that wait
for another site. The age of the leader's whole queue would take slow disks for too many callers, so only what the last
entry had no room for counts.

**How it is measured.** `OverloadBenchmark` offers three one-core nodes a fixed rate for 10 s at a time, and retries
nothing. Every figure is from a busy machine, on which the same step varies by a third, so rows compare only roughly.

    mvn -q package -DskipTests
    ESCROW_BUILT=1 taskset -c 3-7 java -XX:+UseZGC -cp cli/target/escrow.jar:testing/bench/target/test-classes \
      dev.escrow.bench.run.OverloadBenchmark 0,1,2 2 100000 200000 400000 800000 800000 100000 '400000?'

| Step | Most served, a second | Offered | Yeses a second then |
|---|--:|--:|---|
| No shedding (three nodes on two cores) | | 400,000 | None, and none 10 s after the flood |
| The doors shed stale calls (likewise) | | 400,000 | 49,000; nearly half got no answer |
| Tickets in a `HashMap`; a refusal encoded once | 200,000 | 400,000 | 144,000 to 193,000: 72% at worst |
| Windows (`c092f37`) | 165,000 | 300,000 to 800,000 | 134,000, rising to 165,000 |
| `c05cf02`, in a lull | 435,000 | 500,000 | 408,000 and 435,000; then 365,000 and 349,000 beside a build |
| **`c639c53`** | 225,000 | 400,000 to 800,000 | 193,000 to 225,000 in six steps: **86% at worst** |

The rest got `overloaded`, in a median of 122 ms (p99 at most 338), and no call went unanswered. A yes then takes about 270 ms.
That run also refused 3% of 100,000 a second, in its second step, while the nodes were still compiling.

**Wrong guesses.**
- *That shedding at the door would be enough.* 74% of the leader was then in `LongObjectHashMap.removeAt`: with consecutive
  keys each removal scanned every open call, so the further behind a node fell, the slower it became.
- *That a window may narrow at the first bad news, and refuse after 120 ms.* A site at a tenth of its capacity then refused
  8,125 calls of an audit. It now lets 150 ms pass before it narrows, and refuses only from a queue that has stood for 450 ms.
- *That a queue which empties has stopped standing.* One large batch of answers emptied it for 11 ms, and refusals then took up to 313 ms instead of 160:
  `FloodedSiteTest`'s flood showed it in 2 of 24 worlds. A queue that has stood now counts as standing for 900 ms more, and 0 of 25 do.
- *That the oldest calls should always go first.* After an outage they ran out of time at the node, which freed their places in the
  window for more of the same, and nothing was served for 4 s. A full window now refuses them at once.

`RetryStormTest` and `FloodedSiteTest` hold the three hops to this in virtual time.

**Accounts that do not exist** leave nothing in the ledger (`LedgerTest`). At 400,000 new names a second, 46,000 were told `insufficient`, 12,000 got no answer in a second, and the rest `overloaded`; an earlier run had 133,000 and none unanswered.

**Scrapes** need no token, and four connections asking for `/metrics` could fill a door's thread. Past 20 a second they get copies.

**Limits.** Overload during a partition [costs calls their 200 ms](one-core.md). A node that has just started sheds some of a sudden 50,000 a second.
