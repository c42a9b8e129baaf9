# One site on real one-core machines

Status: current.

## The questions

The new ledger, [sliced IDs](sliced-ids.md), [roles by speed](roles-by-speed.md) and [paced clients](pacing-clients.md) have been measured only in the simulator, and with processes that shared one machine.
Such processes share a kernel, a disk and a clock speed, and 60 of them do not get a core each. So these questions need separate machines.

1. Does a site of 3, 20 or 60 one-core machines carry the busiest site's share of the peak, about 107,000 calls a second, with a p50 of 40 ms and a p99.9 of 150? How much more does it carry, with minted IDs and with the peak's mix?
2. How much of its core does each role use, and on what? What does a packet cost a front?
3. Is a machine's speed steady for minutes, and do the roles go to the machines that are really faster?
4. What does the leader pay to apply a call, against a follower?
5. How long are the real tails, with collections, cold code and checkpoints? How long does a start take?
6. Does a site of 20 give a wrong answer when slices' owners and the leader are killed, paused and deprived of power under load?
7. Does the busiest steward keep up when eleven other sites send it their IDs over real round trips?

The smallest cluster that answers them has 60 one-core machines, and a few larger ones for the load and the other sites.
