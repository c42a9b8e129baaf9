# The workload files at full scale, in the simulator

`peak`, `hot-drain` and `partition-2h` were each to pass with 3 nodes a site in under 10 minutes. **`hot-drain` is in time, `peak` only just and only alone, and `partition-2h` takes over twice as long.**
Its last run also had [seven late answers](backlog-after-a-cut.md). [past-benchmarks.md](past-benchmarks.md#the-simulator) has the runs. Most shared four cores of a machine at a load average of 20 to 60.
The same code ran a tenth to a half slower on one core, or in one minute, than in another, so **they prove no gain from any change below.**

| Run | Live heap, at most | Earlier | Latest |
|---|--:|--:|--:|
| `hot-drain` | Under 8 GB | 108 s | 114 s |
| `peak` | 22 GB | 624 s alone on four cores; 725 to 781 s on two | 585 s alone; 645 and 699 s sharing |
| `partition-2h` | 18 GB | 1,618 and 1,864 s | 1,295 to 1,528 s |
| `churn` | About 16 GB | 1,320 s | 1,110 and 1,240 s |
| `faults` | Over 30 GB | 1,550 and 2,108 s | Out of memory |

Most of the heap is the 36 simulated disks. `./escrow simulate` takes three quarters of the machine's memory, up to 62 GiB; these runs were given less, to fit side by side.

## Where the time goes
It goes on waiting for memory. On this virtual machine a load from beyond the 2 MB cache takes 190 to 350 ns, or about 20 ns when loads overlap, and the first touch of a gigabyte takes 2.5 s.
Thirty-six nodes take turns on one core, so each finds the cache cold. Half of `peak` is the shipped ledger, and half of that is rows and ID filters.
`partition-2h` makes an entry for nearly every request, and nothing in its profile is over 5%. A second of it was about 60,000 events: 15,000 for syncs, 12,000 messages of the log,
9,000 for clients, 8,500 heartbeats and beacons, and 3,000 ticks. So our guess that idle work was the cost was wrong: links and ticks are about an eighth of the time, and the ledger two fifths.
Opening the accounts takes 110 to 180 s. That leaves 1 µs for an event, a few misses of the cache, where it now takes 2.5 to 3. Only fewer entries would close that gap, and callers would wait for them.
At its quietest an event took 1.7 µs. With 3 sites at the same average rate a site it took about 1 µs, so two fifths of the time is the other sites' crowding of the cache.

| Idea | Result | Kept |
|---|---|---|
| [Packed rows](account-rows.md), and hints for every message | Opening 2 million accounts takes half as long. No gain under load | Yes |
| Huge pages, narrow pointers, a young generation of 2 GB, and hints for both ends of a filter's block | A request of `faults` went from about 27 to 17 µs. They were not timed apart, and the machine's load varied | Yes |
| Hint the newest cover of IDs; build no status for a reply's hint | 4% and 1% of the profiles | Yes |
| Share equal pages between a site's disks | Replicas cut their files at different moments, so few pages are equal (argued) | No |
| Write a simulated page in place, and undo what is unsynced; search a log's tail first | They were 33% and 10% of all that `partition-2h` allocated, and about 5% of its time | Yes |
| Loans and reports wait up to a tick for a caller's entry | 2,450 entries a second became 2,150 | Yes |
| A heap that never shrinks | Most of a collection is the first touch of memory. After a full collection in `peak`, a young one fell from about 300 ms to 120 | Yes |
| A young generation of 8, 48 or 256 MB, to stay in the cache | 410, 133 and 105 ms for a second of a short `partition-2h`, against 177. A wrong lead: so short a run mostly times first touches and the compiler | No |
| Tenuring at once; G1 | Opening `peak` took 156 and 176 s, against 112 to 156 | No |
| Followers apply small entries once a tick, or every other | 110 and 140 ms for a second of a short `partition-2h`, against 116 | No |
| Less inlining; more; a longer prefetch for allocation | 102 against 100; 133 and 111 against 112 | No |
| Load a batch's calls together at the simulated door | 7.8% of the profile of `peak` became 5.8% | Yes |
| A huge page for each of the collector's threads | Its pauses in the opening fell from 268 to 226 ms, in one run | Yes |
| Fewer streams and lists in each tick; a wheel that holds timeouts | 111 against 116, within the noise | Yes |
| Run each site alone for as long as no packet can reach it | The busy sites are 10 to 13 ms from their neighbours, which is only a few entries; and the checks need one order of time (argued) | No |
| One ledger for a site's three replicas | Faster (argued), but could not show that replicas agree | No |

## `partition-2h` no longer fits in 16 GB
With the rebuilt ledger and 3 nodes a site, it fills a heap of 16 GB before it has opened its 2 million accounts. A run at a scale of 0.08 took 3.3 GB once they were open, of which these parts grow with the accounts.

| Part, for 36 nodes | Measured, MB | If equal pages were shared | At full scale, GB (computed) |
|---|--:|--:|--:|
| The ledgers' rows | 426 | | 5.3 |
| Their images on the simulated disks | 229 | 214 | 2.9 |
| Spools and files of IDs | 465 | 191 | 5.8 |
| Logs, which checkpoints bound | 579 | 347 | 3 to 7 |

The load's 20 million calls would add about 8 GB of IDs, indexes and events. So neither sharing pages nor a shorter log reaches 16 GB, and neither was built. The simulated disks must move to a real file, of about 20 GB.

## An idle node
A wake-up costs about 130 µs on this machine, whatever it is for. A follower has 120 a second, mostly the log's 40 heartbeats and 40 ticks, and the compiler is still at work after a minute.
The leader of a lone site had 200, and now ticks only ten times a second while nobody calls. Its loop went from 2.5% of a core to 2.0%.
The three nodes took 2.8, 3.3 and 3.5%, and now take 2.1, 2.2 and 2.5%, one run each, so **2% is still missed.** The followers' gain is the compiler's, and not this change's. A later run gave 1.8, 2.0 and 2.1%; the thread that sends pulses is 0.2 of the leader's.
Slower heartbeats would meet it, and slow every failover. A leader with other sites sends each 50 heartbeats a second, and was not measured.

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
