# The peak after the fixes to release 1.1.0

**The question.** Several fixes touch the redemption's path: a clamp on each batch's date, an index of unconfirmed grants, a mark on parked tickets, and two tests for each entry. Did they cost anything?

**The method.** `workloads/peak.json --nodes 3 --tls` ran on a quiet 32-core AMD EPYC, on trained builds, with `bc1cc325` and `16140061` in turn. Each build used its own driver, and the newer one holds fewer retries back. Later commits took the mark off own IDs' tickets.

| Build | Run | p50, ms | p99 | p99.9 | Late, of 53 million | CPU seconds per million |
|---|--:|--:|--:|--:|--:|--:|
| `bc1cc325` | 1 | 8.9 | 32.5 | 153 | 1,156 | 49.8 |
| | 2 | 8.8 | 45.1 | 118 | 862 | 48.2 |
| | 3 | 8.1 | 25.3 | 104 | 5,409 | 48.4 |
| `16140061` | 1 | 8.9 | 30.4 | 265 | 1,861 | 49.2 |
| | 2 | 8.2 | 20.6 | 50 | 1,775 | 48.7 |
| | 3 | 7.5 | 20.3 | 73 | 0 | 46.4 |

**The result.** No cost shows, and no gain. The newer build has both the best and the worst p99.9. No run had a wrong answer, a doubtful refusal or an unsettled request. The cluster was undivided, so the fixes to teams were not timed.
