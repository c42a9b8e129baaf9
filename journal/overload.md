# Overload: shed where the queue is

**Problem.** The node shed by its open calls and by the age of the leader's queue. Flooded on two
cores it turned nothing away, and calls took 1.6 to 3.3 s: the backlog lay in the doors' sockets.

**How it is measured.** `OverloadBenchmark` offers a site of three one-core nodes a fixed rate for
10 s at a time, and retries nothing. Every figure here is from a busy machine (load 24 to 120 on 32
cores), on which the same step varied by a third, and by half during a build on other cores.

    mvn -q package -DskipTests
    ESCROW_BUILT=1 taskset -c 3-7 java -XX:+UseZGC -cp cli/target/escrow.jar:bench/target/test-classes \
      dev.escrow.bench.run.OverloadBenchmark 0,1,2 2 50000 100000 200000 400000 100000 '400000?'

| Step | Yeses a second, at 400,000 offered | Back at 100,000 |
|---|---|---|
| As it was (all three nodes on two cores) | None from 200,000 offered up | Still none after 10 s |
| The doors shed stale calls (likewise) | 49,000; nearly half got no answer | Recovered |
| Tickets in a `HashMap` | 159,000 and 144,000 | Recovered |
| A repeated refusal is encoded once | 153,000, 189,000, 193,000 and 144,000 | Recovered |

The most that the site served was 200,000 a second. At twice that it now keeps 85% on average, but
72% in the worst step. The rest get `overloaded`, in a median of 38 to 100 ms (p99 at most 326),
and no call goes unanswered. A yes then takes about 250 ms. The last step's gain is within the noise.

**The doors** use CoDel's rule (`Backlog`): once a queue has stood for 400 ms, calls that have waited
over 100 ms are turned away. What a pause piles up is served. A stream's wait is its batch's age, less
the least age seen on it, so that distance does not count. HTTP calls bear no date, so theirs is the
length of the thread's present trip round its sockets (`Laps`).

**The wrong guess** was that this would be enough. A profile then put 74% of the leader's samples in
`LongObjectHashMap.removeAt`: with consecutive serials as keys, each removal scanned every open call.
So the further behind a node fell, the slower it became.

**Not done** (argued). The same rule does not suit the leader's queue, which each entry empties, so
that it never seems to stand. The leader keeps its limit of 8,192 requests and 150 ms.

**Accounts that do not exist.** At 400,000 new names a second, 87,000 were told `insufficient` and
the rest `overloaded`. The largest heap, garbage included, went from 449 to 633 MiB of 2 GiB, and the
next step served all of 100,000 a second. `LedgerTest` shows that they leave nothing in the ledger.

**Limit.** A node that has just started is interpreted, and sheds or misses up to a quarter of a
sudden 50,000 a second over its first 10 s.
