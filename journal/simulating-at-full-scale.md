# The workload files at full scale, in the simulator

Each file was to pass with 3 nodes a site in under 10 minutes. All times are from a busy machine.

| Run | Heap | Wall time | Counters |
|---|---|---|---|
| `hot-drain` | 10 GB | 112 s | Zero, and 4,600,000 IDs charged on the hot account |
| `peak` | 32 GB (24 live) | 965 s | Zero |
| `partition-2h` | 20 GB, too little | Stopped after 1,106 s, at 4,855 s of 7,860 | Zero until then |
| `partition-2h --nodes 1` | 13 GB | 810 s | Zero |
| `churn` | 22 GB | Stopped after 8 minutes, at 51 s of 180 | Zero until then |
| `churn --scale 0.3` | 12 GB | 550 s | Zero |
| `faults --scale 0.15` | 13 GB | 463 s | Zero |
| `racers` | 2 GB | 80 s | `late` 11 |

So `peak` and `partition-2h` miss the limit. We expected hot spots in the simulator, and found none: the shipped ledger took 60% of `peak`'s samples and 44% of
`partition-2h`'s, much of it in table lookups, and no check took over 6%. One ledger for a site's three replicas would be faster (argued), but could not show that replicas agree.

## Late answers that these runs found
| Run | Cause | Cure | `late` |
|---|---|---|---|
| `racers` | A retry from another site used up the refusal that was kept, and heard of it too late | A minted ID's refusal stays for 5 s | 16 to 9 |
| `churn` at 0.1 | An attempt for a node that had just come back sat out the client's back-off | A chosen node is dialled within 25 ms | 8 to 0 |
| `faults` at 0.04 | A node woke from a pause and passed on old packets, so a cut link seemed alive, and then shaky | A copy that is passed on counts only if it is the newest | 4 to 0 |
| `faults` at 0.15 | The same with beacons, which put off the cut at other sites too | A node that wakes drops its backlog of beacons | 21 to 0 |

## What remains
In `racers`, a retry during a cut can still be told `unavailable` 500 ms after the first attempt. Two causes fit the examples; they were read from the code, not traced.
With the steward cut off, a request that just misses a round of borrowing waits for that round and then its own. And an ID sent for two amounts waits for its rival's confirmation.
