# Sending an attempt twice

**The problem.** A node sends an attempt again when a leader changes, so that an election costs the caller no retry. If the first copy
was charged, the second replayed it, and [the independent check](independent-check.md) saw `replayed: true` on an ID's only attempt. Calls between
sites were never sent again, so they hung when lost and failed at each handover. The options are argued; `FoundByTheCheckTest` tests the choice.

| Option | Outcome |
|---|---|
| Record the attempt with its charge | Exact, but every request pays for it on disk. Runs of numbers in the log alone proved cheap: see below |
| A stopping leader holds new calls until the old ones finish | Adds a round trip to each, and does nothing for a crash |
| Answer `unavailable` when a second copy replays | True and free, but alone it fails every parked or forwarded call at a handover |
| **That, and let the second copy find the first one's answer** | Chosen |

A second copy finds the first in two ways. An attempt keeps one number on every hop, and the far site's leader remembers its answers by
number for 10 s. That covers lost packets and a new leader at the asking site. And a leader that parks an attempt tells its sender the ledger's
ticket, by which the next leader takes it over. That covers a new leader at the deciding site.

After a [handover](handing-over.md) the next leader is given those numbers too, and nothing crosses the network twice.

**True retries.** A second copy that replays may be replaying some earlier attempt, and then the yes is true. At first those too got `unavailable`, in every rolling restart.
The old leader could tell its followers which calls it never logged, but not another site in time, and not after a crash. So each entry lists its attempts' numbers, as runs of about 10 bytes each,
and every replica remembers for a second which of them got a first yes (`RecentCharges`). A second copy that replays its own first copy is told that first yes; any other replay is true.
Earlier the leader searched the last second's entries for the same *request*. That could not tell an attempt from its twin, so it said `unavailable`, and a handover needed a list of the calls just passed on.
Of seeds 1 to 2,400, 4 failed on `late` with that and 2 fail now; 69 and 63 have a late answer that is no proven limit. A follower also takes a yes from a leader
that has just gone, since the news of a handover can overtake the last answers.

**What is left.** A second copy that replays over a second after the first was sent gets `unavailable`. The next retry replays.
