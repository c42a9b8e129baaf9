# What a waiting request costs the load driver

Status: current.

**The problem.** When a cluster fell behind at the full peak, the load driver took half of the machine's cores, so nobody could tell whether the cluster would have recovered.

We ran one driver at a tenth of `peak`, against a stub that answered `overloaded` to everything for 20 s. Three fifths of the CPU was the collector's. Each request kept every attempt, and each attempt its own copy of the problem's text. Naming the cause of a late attempt also walked that whole list, although only an `unavailable` needs it.

**The change** (`RepeatedRetries`). Equal problems are shared. Of a run of fruitless attempts with the same site and units, only the first and the last are kept, and one that was turned away never displaces one that may have been charged.
Every attempt is still judged as it ends. Later checks ask only whether some attempt of a kind exists, when the first was sent, and whether any can still be charged, and the two ends answer all three. An example's story no longer lists the attempts between them.

| One run each, side by side on four cores | Before | After |
|---|--:|--:|
| Bytes for each waiting request, after 10 s and 20 s | 1,470 and 1,850 | 600 and 610 |
| CPU for each attempt in the second 10 s, µs | 9.9 | 6.0 |
| Late attempts counted | 5,970,072 | 5,970,072 |

We had expected the heap of timers to matter, and it had under 2%. The collector still marks every waiting request, so the cost of an attempt still rises slowly with their number. Only flat arrays would end that.
