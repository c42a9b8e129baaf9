# When to move a primary

Status: stands. Its room is known from protocol version 14.

**Decision.** A primary that had slack under its last load stays where it is in a pause, unless it has a second duty or is starved. One that has been full for a second hands over, but only to a teammate that has room and would need at least a quarter less of its core. Each node states its *headroom*: its idle time less twice what its host takes.

## The problem

In release 1.1.0 the sequencers moved twelve primaries in the pause before the load, to the nodes that ran fewest parts. Three of fra's then sat on full machines for 34 to 68 s, since a busy part never moved. 97% of the late answers came before that had ended.

## What we tried

| Rule | On 436 machines |
|---|---|
| [Any full primary yields to any node with room](the-peak-on-436-machines-room.patch), and is passed over for a while | About 5.5 million late. A flood fills whichever node leads, so the lead went round the team, and each heir was cold |
| The heir must also be a better machine, by a quarter | It collapsed at the step to the full rate, in a run whose nodes were still warming up. Heirs stood still for over 250 ms, were replaced as dead within half a second, and so were their successors |
| Better by 1.35, an heir is not replaced for silence for 2 s, and a starved node is left only in a pause | 522,287 late. The full primaries were relieved, and nothing went round |
| **The same, but a new heir gets only the 750 ms of a busy primary** | 77,265 late, with two other changes |

The 2 s were [a weaker failover](bug-a-cold-heir-was-taken-for-dead.md), which a second reader refused.

A host takes its time in long spells, and takes more once a machine is over three quarters busy. Idle time alone therefore overstated the room, which is why stolen time counts twice. Speed alone had been tried before, and failed: the machines differ by only half.

## What it costs, and what is left

- **A hand-over under load is still dear.** Three in run 5 made 7,000, 13,000 and 23,000 answers late. The heir has applied the log, but has not run a primary's code under load. We did not build a way to keep it warm.
- The aim was to replace a full primary in 2 s. The rule acts after one second of a figure that follows within another, but a primary that took over a busy part is left alone for 20 s, and one without a better teammate stays.
- The last run still had four moves in the pause before its load, against twelve.
- `CastingTest` has each rule.
