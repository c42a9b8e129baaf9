# Fronts that set their clients' pace

Status: current.

**Decision.** A front that is nearly full and gets many batches asks its clients for a gap between their batches, of 4 to 24 ms (`ClientPace`). While any front asks, each client keeps to one front (`Router`). Otherwise nothing changes: a client sends eight batches in the time of its quickest answer, each to the front that has the fewest of its calls.

## The problem

A batch and its reply cost a front two or three packets, however few calls they hold. On a network where a packet costs 100 µs, ten clients are cheap, but a hundred fill the fronts. The simulator had one client in each site, and so had never shown it.

## The options

Each row is one [simulated](measuring-capacity.md) run of 20 one-core nodes on that network, at 80,000 calls a second from 100 clients, with every call simulated.

| | p50 ms | p99.9 ms | Busiest front |
|---|--:|--:|--:|
| Before | 111 | 214 | 100% |
| The front's pace alone | 78 | 146 | 100% |
| Keeping to one front alone | 71 | 225 | 100% |
| **Both** | **54** | **100** | **93%** |

Neither is enough by itself. A client that takes six fronts in turn, slowly, finds each of them quiet when it sends, and probes it at once. That doubles its packets.

**A slower pace for everyone** needs no word from the front. With three batches to an answer in place of eight, 100 clients had a p50 of 49 ms against 93, before the lookups were sliced. But ten clients then had 25 ms against 23, and sites of three would have paid too.

**Keeping to one front always** would leave ten clients' calls unevenly spread over five fronts, and would put a lone large client's on one. We did not measure it.

**More fronts** did little: seven in place of four gave 67 ms against 93, and were still full.

## What is left

A hundred clients still take most of a front on that network, and add about 25 ms to the median. Callers over HTTP and the libraries in other languages are not paced.

## The gap between entries

A refusal that needs other sites waits for several entries, and is in time only if each takes about 20 ms with its gap. A large site's gap could widen to 16 ms. It now stops at 8 ms, as a small site's does, unless the leader is idle for less than an eighth of its time (`EntryGap`).

These are excerpts of `peak` on its 436 machines and the costly network, with a weight of 20. The times are means at iad, the busiest site.

| Longest gap; entries in flight | Gap + commit, ms | Local p50 / p99.9, ms | iad's leader |
|---|--:|--:|--:|
| 16 ms; 3 | 12.1 + 13.3 | 32 / 71 | 75% |
| 8 ms; 6 | 8.4 + 10.7 | 29 / 63 | 83% |
| 8 ms; 3, and four fronts in place of seven | 8.8 + 12.3 | 30 / 65 | 78% |

Three in flight were kept, since more lowered the capacity of 60 nodes: two seeds carried 177,000 and 113,000 a second with the old gap, 169,000 and 122,000 with the new one, and 161,000 and 113,000 with five in flight. **So on that network the busiest sites still miss 20 ms, by about a millisecond on average,** for an ask that waits out a whole gap. On a plain network the sum is 10 to 11 ms.

The shorter gap uses up slack. In the final excerpt, with a weight of 5, the leaders of iad and fra were 89% and 88% busy on the costly network, which is where the gap starts to widen again.

Shortening the gap only before an entry with an ask was not tried. At the peak iad has over a hundred calls a second that wait for another site, so it would shorten most gaps anyway.
