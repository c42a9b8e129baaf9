# The followers of a busy site of three take turns

Status: current.

**Decision.** While a site of three is short of processor time and its entries come in a steady stream, its leader sends each entry at once to one follower only. The other gets it with the next entry, or as soon as the commit is overdue (`Turns`). A commit still needs two synced copies.

## The problem

[A profile of the whole peak](where-the-peak-goes.md) put half of its cost in work that is done for each entry, packet or message. A follower at jnb, which has 2% of the calls, spent about 300 µs on an entry that a commit mostly did not need from it.

## The options

| Option | Why, or why not |
|---|---|
| One prompt follower, and the other in batches | It was [turned down before](an-entrys-fixed-cost.md), since each pause of the prompt one holds up the commits. That one would also have to apply its bursts between its acknowledgements |
| A follower that sleeps through its messages | It needs no change at the leader, but nothing could wake it when the other stalls |
| **Turns** | They save as many packets and syncs. Neither follower lags by more than one entry, and each has a whole gap in which to apply |

## The rule

- The node asks for turns only while under 0.9 of a processor is idle, and never with processors to spare, in a divided cluster, in a cut or after a fence (`EntryGap`, `Leader`).
- They begin after 64 entries that are under 16 ms apart, and are for entries of up to 64 KiB.
- An entry is withheld only if no other is in flight, and both the leader and the follower whose turn it is have synced all that they had been given.
- A commit is overdue after two and a half times the 40th percentile, and within 1 to 6 ms. If over a third are, turns pause for 256 entries.
- A follower that has had entries in the last 10 ms, and has answered in the last tick, gets no heartbeat. Otherwise heartbeats would add a third to its packets.
- The duplicate index's messages to a follower wait for its turn, and share that packet.
- The entry after a refusal goes to both, since a follower dates a retry by the commits that it has heard of.

No message changed, so a follower of an older release takes its turns too.

## What it gains

Three sites of three ran on eight cores with TLS, at 50,000 calls a second and with entries 4 ms apart. The variants took turns every 3 s within one run, eight times each. These are medians, and the mean wait is from the number of open calls.

| | Loops, µs a call | Syncs | Wakings a second | Mean wait, ms | The slowest local call in 100 ms: median; ninth decile |
|---|--:|--:|--:|--:|--:|
| Before | 27.4 | 4.4 | 23,300 | 4.7 | 9; 14 |
| Turns | 25.3 | 3.5 | 19,700 | 4.9 | 9; 13 |
| With the index's messages | 25.0 | 3.5 | 19,400 | 4.9 | 9; 15 |

That is 220 µs for each entry of each site. We had expected 350. That run had the first rule, which is described below.

The present rule ran with two sites at 19,000 calls a second, on three cores that were nearly full, seven times for each row. It withheld 87% of the entries that were offered, 8% of those were overdue, and it never paused.

| | Loops, listeners and syncs, µs a call | Mean wait, ms | The slowest local call in 100 ms: median; ninth decile |
|---|--:|--:|--:|
| The old limit of 8 ms on the gap | 49.7 | 7.9 | 15; 27 |
| With turns | 48.2 | 8.1 | 17; 37 |
| [The limit of 4 ms](where-the-peak-goes.md#what-was-changed) | 54.9 | 5.7 | 14; 29 |
| **With turns** | 52.0 | 6.3 | 14; 29 |
| With turns that are overdue only after four quick commits | 50.7 | 5.8 | 14; 29 |

So turns may add a few tenths of a millisecond to the mean, where the cores are full. The last row looks better still, but it lengthens what a stalled follower costs, and one run cannot tell it from the row above.

## What went wrong on the way

- **A killed leader was replaced after 50 ms, and not at once,** whenever the first in line lacked the last entry. The other follower refused it, and then waited for its own time. It now stands as soon as it has refused a follower that is one entry behind (`Elections`).
- **At full size the first rule seldom let turns run.** It called a commit overdue after twice the first quartile, paused if a quarter were, and ended a stream at a gap of 12 ms. The syncs' cost fell by 7% at a gap of 4 ms and not at all at 8 ms, where a third was possible. We did not count which of the three stopped them.
- **Our first pause was as short as the first wait,** so a site with one slow disk had a quarter of its commits delayed. It now has under a fifth.

`TurnsTest` tells those stories, and `BusySmallSiteTest` those of whole nodes. `RandomFaultsTest` plays 120 storms with turns.

On real processes, one site with turns took 12,000 calls a second while its leader was killed four times and a node was paused four times. No answer was wrong, and the median failover took 69 ms. Other work filled the machine during that run, and it failed with 34,397 late answers, of which 30,131 had no fault near. So it says nothing of lateness, and it was not repeated.
