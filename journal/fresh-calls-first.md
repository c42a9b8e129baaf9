# Fresh calls go first

**Decision.** A write that is late already is *overdue*: it is a retry, or its minted ID is over 500 ms old. Overdue calls have their own queue and their own window at the client, at a follower,
at the leader and between sites (`Priority`). Together with other sites' IDs they get what fresh calls leave of each entry, and no more than the leader applies in about 6 ms (`Drafts`, `EntrySize`).
Fresh calls are back to their usual wait within 2 s of a failover or a heal. **After a long outage they are not:** in simulation they are in time, but 3 to 8 times slower than usual, until the retries have been served.

## The problem
On two-core machines `faults` had 1.2% of its answers late, in bursts after failovers, heals and outages (the prototype's figure). Every hop had one queue and one [window](overload.md).
So the retries that an outage had saved up made every window narrow, and fresh calls were turned away with them. A fresh call that is turned away comes back in 100 ms, and an old one in 4 s, so that also multiplied the attempts.

## The rule
- **What is overdue.** A minted ID tells its age at any site. An own ID does not, so the client library remembers a hash of each write that got no verdict, and marks its retry (`Unresolved`).
  The node that takes the call decides, and the priority travels with it. Over HTTP a retry of an own ID counts as fresh.
- **Two windows, and two signals.** With one signal, a leader's queue of overdue calls narrows the window for fresh ones too (argued: 30 senders at their narrowest already keep 7,000 calls queued).
- **Nothing starves.** Beside a full entry of fresh calls the backlog still gets a quarter as much, half of it for IDs.
- **No answer depends on the order.** Calls that are open together never had one. Deadlines are checked as an entry is proposed, and an attempt that a later one overtakes is [stale](final-refusals.md) as before.
  A clock that is wrong makes all minted IDs overdue or none. They then share one queue, and the site carries less of them only if it is nearly full.

## Looking a backlog's IDs up ahead
The leader used to look up a backlog's IDs with each entry's own, so callers waited for those reads, and slow ones made it hand over. Now it splits the bulk lane into parts of 4 KB, looks up four entries' worth at once,
and puts a part into an entry only when its lookup has ended (`BulkLookups`). An entry thus carries findings from several times, and a wrong "never seen" would charge twice. It cannot occur:

1. A lookup notes how many charges had been put when it began, and finds each key's newest charge among those. Only committed entries put charges, so every replica has the same ones.
2. The entry carries the *least* of those counts. A replica first searches all that was put since that count, and uses a finding only for a key that it does not find there.
3. Such a key has not been put since the earliest lookup began. So every one of the lookups saw the charge that it has now, or rightly saw none.

`BacklogLookupsTest` charges IDs at the steward between their lookup and their entry. It fails if the entry carries the greatest count instead.

| 15 million IDs, beside 20,000 calls a second | Seconds to cross | Callers' median | p99, ms |
|---|--:|--:|--:|
| Every replica looks up on its thread (`30e40c5`)† | 32 | 20 to 30 | 35 to 73 |
| One entry's lookups at a time (`4fdc33d`) | 47 | 28 to 45 | 51 to 113 |
| **Looked up ahead** (`15661c6`) | 30 | 15 to 22 | 26 to 60 |

† With the default retention, and timed by callers' waits, since it has no count of IDs.

Each is one run on the same eight-core machine, where callers otherwise had a median of 2 to 7 ms. The store needed under 0.01 reads an ID, so only the simulator has tried a backlog with slow reads. The leader's thread is now the limit: in a profile it was 90% busy, and 71% of that was applying.

    ESCROW_NODE_OPTS='-Xmx2g -Xms2g -Descrow.filterBytes=45000000' Soak.java DIR iad,fra 3,1 600 \
        rate=20000,250000 wait=10 cut wait=120 rate=20000,5000 uncached wait=6 heal wait=50

## In simulated time
`RecoveryTest` has nine one-core nodes at 50,000 calls a second, whose usual median and p99 are 17 and 22 ms. These are the waits of the calls that are due 2 to 3 s after the site can commit, and the whole run's late answers.

| After | Before (`6555540`*), ms | `late` | Now, ms | `late` |
|---|--:|--:|--:|--:|
| A failover, and the old leader's return | 21; 62 | 0 | 20; 27 | 0 |
| A cut of 20 s | 19; 24 | 123,397 | 18; 24 | 0 |
| An outage of 8 s | 109; 293 | 28,054 | 87; 139 | 16,615 |

\* On machines that also stall at random, where the usual p99 was 36 ms. With those stalls the new code also had none late after the cut, but 30,161 after the outage.

We first put the failover's p99 down to those stalls. It stayed without them: the leader sent the returning node three seconds of entries in one go. A node that is so far behind now copies from a follower.

**How much a backlog may take is a trade-off.** These runs have 20 nodes at 54,000 a second and an outage of 8 s, with `./escrow simulate --machine` and a build that prints waits by due time.
The medians are of fresh calls 2 s after the site can commit; the usual ones are 16 to 19 ms. Each is one run.

| | One core: median, ms | `late` | Two cores: median, ms | `late` |
|---|--:|--:|--:|--:|
| One queue (`6555540`) | 349 | 148,324 | 166 | 0 |
| Priority by minted time alone (`1ac9eb6`) | 177 | 191,717 | 44 | 784 |
| **And marked retries** | 137 | 122,958 | 51 | 195 |
| And followers send overdue calls only every 80 ms | 131 | 130,009 | 59 | 197 |
| And only one share in flight, not one in each entry (`c252630`, with the row above) | 80 | 205,979 | 62 | 66,750 |

A leader that serves retries with all its spare time has a full core, and every call waits for that. Leaving it idle shortens fresh calls' waits, but turns more retries away, and those are the late ones. We kept the fewer late answers.
One queue is better still at that when the backlog just fits into 500 ms of waiting, as on two cores. Minted time alone was not enough: the workloads move an own ID to another site only at its fourth retry, so those are saved up too.

## On real processes
Three nodes held to one core each took 30,000 calls a second, with two more sites and the load on the same eight-core machine. With and without priorities, the median was back to usual 1 s after a failover, and a heal moved it by 4 ms at most.
**The runs of an outage prove nothing either way,** since the load generator fell up to a second behind when the site came back, which also makes its minted IDs overdue.
With one queue they had 297,000, 13,000, 147,000, 73,000, 102,000 and 21,000 late answers, and with priorities 128,000, 174,000, 98,000, 83,000, 65,000, 77,000 and 132,000. Two earlier runs at twice the rate, further behind still, had 863,000 with one queue and 1,560,000 with minted time alone.
Neither was back to its usual wait in under 2 s.

## Overload that left `peak` unsettled
Three runs on an overloaded host had ended `unsettled`. We ran `peak` at a fifth of its size on 12 single nodes that shared four cores, and let busy loops take most of those for 50 s. About a million requests were then waiting.
Once the loops stopped, the sites served them beside the load in 35 s at `6555540` and in 18 s with priorities (one run each), and both runs settled. We found no state from which a site does not recover.
The audit counts an account as unsettled if any of its requests lacks an answer 10 s after the load ends, so a backlog of millions on a starved host would explain those three runs. That is inferred: we did not reproduce them.
