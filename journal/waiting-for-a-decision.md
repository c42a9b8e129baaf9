# How long a call waits during a partition

**Decision.** A partitioned site waits 150 ms for a reachable site, as the contract says. A caller who sends `Prefer: wait=N` is not timed out at all until N seconds
have passed, and the node that took the call retries it whenever it comes back undecided.

## The problem
To [leave slack for busy machines](crowded-machine.md), a call that needed another site was given up after 100 ms while any site was cut off. A steward is more than
100 ms away and back from many sites, so their own-ID purchases needed a retry although the steward was in reach. The workload's check excused an `unavailable` however early it came.
It now requires the 150 ms, except for own-ID purchases, whose deciding site a caller cannot know; `WaitingInAPartitionTest` covers those.

The cost is slack. A node could pause for 80 ms at any moment and still answer within 200 ms; now it can pause for 30.

## Honouring `Prefer: wait` (options argued, not measured)
| Option | Verdict |
|---|---|
| Only lengthen the deadline | A call whose deciding site is cut off is still told `unavailable` at once |
| Only retry at the door | A refusal from a site over 175 ms away and back never arrives in time, and nearly every far yes says `replayed` |
| **Do not time the attempt out, and retry it every 200 ms if it is undecided** | Chosen |

Four things keep the retries harmless. They stop when the caller hangs up or the node stops, or a call could be charged a minute after its caller had left. They [keep the first try's date](bug-lost-hang-up.md), so none outlives a refusal.
A retry that is turned away is reported as `unavailable`, not `overloaded`, since an earlier one may have counted. And a node keeps at most 10,000 such calls, and 4,096 for one account, so that in a
long cut they cannot crowd out calls that local rights cover.
