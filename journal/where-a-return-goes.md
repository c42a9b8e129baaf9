# Where a return's time goes

Status: measured. One cause is [removed](bug-the-roll-call-waits-for-the-parts.md), so a node counts much sooner. **It is ready no sooner than before.**

On [the customer's machines](customer-machines-at-1-1.md) a killed node was ready after 33 s at the median, and after 104 s at worst. One fast core takes about 10 s. Nobody had traced the difference.

## The method

A site of three with two parts, TLS and the trained cache took 12,000 redemptions a second on 300,000 accounts. The follower had a core to itself and a heap of 1 GB. It was killed, and started again 4 s later.
To slow it, a script stopped and continued its process every 24 ms. That gave it 0.37 to 0.43 of a core when a third was asked for, and 0.56 for a half. It also seems to favour the optimiser, which got 20% of the node's time, against 11 to 13% on a whole core.
Each thread's processor time came from `/proc/PID/task/*/schedstat`, read as each line appeared in the node's log. The build was release 1.1.0's log and launcher. Every row is one run.

## The table

These are the processor seconds of each phase.

| Phase, on a whole core | Ends at, s | Main thread | Loop | Quick compiler | Optimiser | Others |
|---|--:|--:|--:|--:|--:|--:|
| The JVM, TLS, the parts' checkpoints and the ports | 4.1 | 1.6 | 0.6 | 1.1 | 0.3 | 0.3 |
| Reading the site's log, while the parts replay | 8.8 | 0 | 3.1 | 0.8 | 0.4 | 0.4 |
| Copying what it missed, until it counts | 11.4 | 0 | 1.9 | 0.2 | 0.2 | 0.2 |
| The parts and their indexes catch up | 14.3 | 0 | 1.1 | 0.3 | 0.7 | 0.8 |
| All | | 1.7 | 6.7 | 2.5 | 1.5 | 1.7 |

| Phase, on 0.43 of a core | Ends at, s | Main thread | Loop | Quick compiler | Optimiser | Others |
|---|--:|--:|--:|--:|--:|--:|
| The start | 14.0 | 1.7 | 1.2 | 1.5 | 1.1 | 0.5 |
| Reading | 30.3 | 0.1 | 3.7 | 1.2 | 1.1 | 0.7 |
| Copying | 48.8 | 0.1 | 5.1 | 0.4 | 1.6 | 1.0 |
| Catching up | **Not by 90** | | | | | |

The node used all the time that it was given, so it waits for neither its disk nor its peers. Thread dumps, about 14 a second, show what the loop did in a later restart on a whole core, with a longer backlog.

| Phase | Dumps | In the parts' `Ledger.apply` | In `Watch.refresh` |
|---|--:|--:|--:|
| Reading | 90 | 44 | 8 |
| Copying | 49 | 32 | Under 3 |
| Catching up | 166 | 103 | 8 |

**A return is mostly the parts applying calls in cold code.** A profile of that is flat, with no method above 1%. Its work has three sources:

- **The records since each part's checkpoint.** An interval is at least 8 to 12 MB for each part, so a node with more parts replays more.
- **The calls that arrive until it has caught up.** With a share *s* of a core, of which following the load takes *f*, a return that needs *W* processor seconds lasts *W* / (*s* − *f*). At 0.56 of a core, returns took 25 and 33 processor seconds, against 14 on a whole one. If *W* was the same in all three, *f* is 0.35 to 0.42 here, with the compiling that it causes. So a node's return grows without bound as its share falls towards that, which would explain the long tail.
- **The start,** of about 4 processor seconds, during which the backlog grows too.

## Wrong guesses

- *Background work starves on one core.* The log is read by threads of niceness 8, which rest three times as long as they work. With both turned off (`-XX:ActiveProcessorCount=2`), the node counted after 52.8 s, against 48.8, and was not ready by 90 either. It had a longer backlog, so a small gain could be hidden.
- *The optimiser takes the time.* Without it the node had read its log after 9.8 processor seconds, against 12.9, but was not ready by 90 s.
- The flight recorder is of no use here. With it the node ran without its start-up cache, and took 24 s to start.

## What to do next

None of these has been built or tried.

1. **Let a part that is far behind copy a teammate's newer checkpoint.** Both parts' checkpoints loaded in about 0.5 s, where their replay took 4 s or more. `Feed.lack` already leads to a copy, so the work is the rule for when, and having the source save afresh. It is the only step here that takes *f* out of the sum for most of a return. The files of IDs must then be copied too, unless the two nodes share their names.
2. **Bound a node's replay, and not each part's.** Divide `CheckpointSchedule.MIN_INTERVAL_BYTES` among the parts that a node runs. That costs more checkpoints and shorter files of IDs, so measure the peak with it.
3. **Replay one part at a time,** since a node may lead a part as soon as that one is current. It shortens an outage, though not a return.
4. **Answer an undivided site's roll call before the replay.** [The bug's entry](bug-the-roll-call-waits-for-the-parts.md#what-remains) has a design.
5. `Watch` builds a whole status every 25 ms while its node is not ready, which took about 5% of the loop. It needs only the readiness that often.
6. `Server` opens the peers' port only after `ListenerRehearsal`, which competes with the replay. In one run the log had been read 4 s before the node logged "Started".
7. Some `sync` threads had the workers' niceness of 8. They come from a pool that starts threads on demand, and a thread inherits its starter's niceness. The log's syncs share that pool. Its effect was not measured.

Emptied nodes, sites larger than three and jnb's eight short reigns were not examined.
