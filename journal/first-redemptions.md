# The first redemptions

Status: current.

**Decision.** Three changes spare a new cluster the work that used to come with its first redemptions.
- The columns that redemptions write get their bytes together, in one copy of each chunk (`Widths`).
- A node initializes the service's classes as it starts (`ClassInitializer`).
- Training plays thousands of small entries, so that the JVM finds the code of an entry hot (`Training.trickle`).

No JVM flag changed. Late answers in the first 14 s of `peak` fell from 1.5 million to 8, in one run each. **Runs from which the host took more time still had up to 25,000,** so the cure is not complete.

## The problem

On the rebuilt ledger `peak` had 152,000 to 533,000 late answers, nearly all in its first 12 s. [The guess](peak-on-the-new-ledger.md) was that training missed the index's code. That was wrong.

We sampled each thread's CPU time every second, logged the JVM's uncommon traps, and profiled the first 6 s of all 36 nodes. The machine was 11 to 20% idle while answers took seconds, so single loops were the limit. There were three causes.

1. **A quarter of the loops' time went on widening tables.** A column takes only the bytes that its chunk's values need, and a column of zeros takes none. Purchases leave the columns of spending at zero.
   Redemptions reach every chunk within moments, and each new byte of each column then copied the chunk's 1,024 rows. A steward has such columns for each of 12 sites. The copies also fed the collector: 395 pauses in 14 s, against about 240 afterwards.
2. **The ledger's dispatch fell back to the interpreter on every node.** The compiler turns a use of an uninitialized class into a trap, so the first `Report` threw away `MessageCodec.decode` and `Ledger.receive`. The start-up cache loads classes, but does not initialize them.
3. **The code that runs once for each entry was never optimised.** Training was a flood, which makes few entries. The JVM takes whatever training did not optimise as cold, and waits 250 times as long before it profiles it (`Tier2ProfileDelayFactor`).
   `Ledger.take` and `Exchange.onNext` were still in the quick compiler's code after a minute. There each capturing lambda is allocated by a call into the JVM, and a record's `equals` runs through method handles.

## The runs

These are the first 14 s of `peak.json`, as 12 sites of 3 with TLS on a 32-core virtual machine, in the order run. None went on to its audit. The host was shared, and the time for which it kept the machine's processors waiting explains much of the spread.
"After" has the three changes, but widened one site's columns at a time. Joining the sites' columns came later, and is not measured here.

| Build and flags | Late | Longest local wait, ms | Traps | Optimiser's cores in the first second | Host's delay, CPU s |
|---|--:|--:|--:|--:|--:|
| After, no profiling delay | 1,904 | 1,311 | 1,294 | 6.8 | 308 |
| After, no profiling delay, no traps | 9,373 | 1,511 | 3 | 6.1 | 268 |
| Before (`6a8ff37b`) | 1,497,669 | 11,773 | 1,596 | 13.6 | 92 |
| **After** | **8** | 260 | 1,183 | 6.8 | 1 |
| After, no profiling delay, no traps | 1 | 204 | 20 | 5.0 | 31 |
| After, no profiling delay | 24,961 | 921 | 1,211 | 7.7 | 106 |

We did not run each change alone on 12 sites. This is what each is known to do by itself.

| Change | Before | After |
|---|--:|--:|
| Initializing classes: traps for an uninitialized class among the 24 commonest, on 36 nodes | 102 | 0 |
| Small entries in training: the node's methods that training optimises | 2,884 | 3,726 |
| The same: the optimiser's cores in the first 2 s and the next 4, on two sites of 3 with no profiling delay | 1.8, 1.4 | 1.4, 0.8 |
| The same: the time to train, on four busy cores | 30 s | 48 s |

## Tried, and not kept

[The patch](first-redemptions-flags.patch) has the first two.

- **No uncommon traps** (`PerMethodTrapLimit=0` and its two relatives) does end deoptimisation. But alone, on the old code, it left 24,915 and 2,427,266 late answers in two runs, the second on a much slower host. With the three changes the runs above cannot tell it from the host's noise, and the loops took about 8% more CPU at the same load. Try it again if failovers prove late: it is the only way that we know to have no trap at all.
- **No profiling delay** (`Tier0ProfileDelayFactor=1`, `Tier2ProfileDelayFactor=1`) took 15% off the loops' CPU before training had small entries, and doubled the optimiser's work in the first seconds of load. After that change it showed no gain, and the opening's compilation took 830 CPU seconds against 620.
- **Lower compile thresholds in training** (`CompileThresholdScaling=0.1` and `0.2`) changed nothing in the load's first seconds, and lengthened the start.
- **No type profiles** (`-UseTypeProfile`) left 1.8 million late answers on the old code, on a slow host.
- **Giving rows their bytes at the opening** would avoid even the one copy. But a steward then takes 144 bytes for each account that has only been bought, against 88, which `BookSizeTest` refuses.

## What is left

[A warm-up in spare time](warming-up.md) has since taken most of this compiling out of the first seconds of load, and of a failover.

- About 1,200 traps remain, 33 for each node. Most are in the JDK's shared stream and sorting code. The optimiser still takes 7 of 32 cores for a second, partly because it compiles a method such as `Redemptions.redeem` only when that is first called, even if training found it hot.
- The longest waits come 1 to 3 s into the load, when the collectors are busiest. We suspect the stewards' copies of wide rows, which is why all sites' columns are now widened at once.
- A failover was not measured. A follower has never run the leader's code, and training does run it.
