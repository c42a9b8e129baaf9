# The workload files at full scale, in the simulator

`peak`, `hot-drain` and `partition-2h` were each to pass with 3 nodes a site in under 10 minutes. They pass, and **only `hot-drain` is in time**.
[BENCHMARKS.md](../BENCHMARKS.md#the-simulator) has the runs. Three or four of them shared four cores of a busy machine.

| Run | Live heap, at most | Before | Now |
|---|--:|--:|--:|
| `hot-drain` | Under 8 GB | 112 s | 108 s |
| `peak` | 22 GB | 965 s | 760 s; 624 s with its cores to itself |
| `partition-2h` | 18 GB | Out of a 20 GB heap | 1,864 s |
| `churn` | Under 18 GB | Not finished | 1,320 s |
| `faults` | 30 GB | Not run | 2,108 s |

Most of the heap is the 36 simulated disks. `./escrow simulate` takes three quarters of the machine's memory, up to 62 GiB; these runs were given less, to fit side by side.

## Where the time goes
It goes on waiting for memory. On this virtual machine a load from beyond the 2 MB cache takes 190 to 350 ns, or about 20 ns when loads overlap, and the first touch of a gigabyte takes 2.5 s.
Thirty-six nodes take turns on one core, so each finds the cache cold. Half of `peak` is the shipped ledger, and half of that is rows and ID filters.
`partition-2h` makes an entry for nearly every request, and nothing in its profile is over 4%.

| Idea | Result | Kept |
|---|---|---|
| [Packed rows](account-rows.md), and hints for every message | Opening 2 million accounts takes half as long. No gain under load | Yes |
| Huge pages, narrow pointers, a young generation of 2 GB, and hints for both ends of a filter's block | A request of `faults` went from about 27 to 17 µs. They were not timed apart, and the machine's load varied | Yes |
| Hint the newest cover of IDs; build no status for a reply's hint | 4% and 1% of the profiles | Yes |
| Share equal pages between a site's disks | Replicas cut their files at different moments, so few pages are equal (argued) | No |
| Let followers apply entries in bursts, with a warm cache | About an eighth, and a slower failover (argued) | No |
| Append to a simulated page without copying it | 4% of `partition-2h`, for a subtler model of power loss (argued) | No |
| One ledger for a site's three replicas | Faster (argued), but could not show that replicas agree | No |

## Late answers that these runs found
| Run | Cause | Cure | `late` |
|---|---|---|---|
| `racers` | A retry from another site used up the refusal that was kept, and heard of it too late | A minted ID's refusal stays for 5 s | 16 to 9 |
| `churn` at 0.1 | An attempt for a node that had just come back sat out the client's back-off | A chosen node is dialled within 25 ms | 8 to 0 |
| `faults` at 0.04 | A node woke from a pause and passed on old packets, so a cut link seemed alive, and then shaky | A copy that is passed on counts only if it is the newest | 4 to 0 |
| `faults` at 0.15 | The same with beacons, which put off the cut at other sites too | A node that wakes drops its backlog of beacons | 21 to 0 |
| `churn` | With the steward down, it seems that a request just missed a round of borrowing, and waited for two | [Rounds overlap](racers.md) | 2 in the first 130 s, to 0 |
| `faults` | A leader with a slow disk handed over after 1 s, just as the contract's allowance for a failed leader ran out | It hands over after 0.6 s | 3 to 0 |

A long run now prints each example as it finds it.
