# Telling a cut from a hiccup

**The problem.** A cut-off site must answer in 200 ms, but `cut_off` while connected is a wrong answer,
and an election or a pause is silent for longer than 200 ms. No one timeout does both. The thresholds
here are argued from the contract's limits; the simulator and `bench` check them.

**Two stages.** After 140 ms without a heartbeat a site is *silent*: callers who wait get `unavailable`,
which claims nothing. After 550 to 750 ms more, the longer for nearer sites, and only if no third site still reaches it, it is *cut*, which
fits the contract's first second. A false alarm in the first stage costs a retry.

**Beacons.** TCP turns a lost packet into a stall, which can outlast the time to declare a cut. So leaders also send each other a
UDP datagram every 50 ms, and the rule is that **no site is cut while beacons get there and back**, directly or through a third (`Lookout`).
Every other one goes by way of another node, so a new leader gets them at once, and a site between leaders sends them too. Beacons never make a site
up, so a forged one can only turn `cut_off` into `unavailable`. A connection that stays stalled for 10 s is a cut after all.

| Option | Random seeds with a wrong refusal | Late |
|---|---|---|
| TCP only | 9 of 600 | 10% |
| TCP only, with 3 s of grace for a link that has stalled before (kept, for where UDP is blocked) | 1 of 800; later 2 of 3,000 | 14%; 16% |
| Beacons from leader to leader on direct links, which earn that grace | `cut_off` while connected: 1 of about 6,900, and 4 of 2,000 chosen for having delay or loss | 167 of seeds 1 to 1,000; 536 of the 2,000 |
| **Beacons on every route, which restart the clock** | `cut_off` while connected: 0 of 10,000, and 0 of the same 2,000 | 184; 536 |

The rows are from different commits, with other cures between them; the first two count every kind of wrong refusal. The last row costs 4 to 5% more
wide-area bytes than the one before in simulated `smoke`, `racers` and `faults`, scaled down so far that heartbeats are most of the traffic.
With later cures, 1 of seeds 1 to 10,000 fails and 1,778 are late: see [simulator.md](simulator.md).

**Elections.** The design had several nodes of each site send heartbeats all the time. Here followers
speak only when their own leader has missed two beats, and only while a majority of them is there
([simulator.md](simulator.md)). That costs nothing while all is well. A leader whose own loop has stalled discounts
that much silence.

**Patience.** A partitioned caller is told to retry after 150 ms. At 170, the pauses of a busy machine
took many answers past 200.

**Far answers during a cut.** While any site is cut off, all are partitioned and owe answers in 200 ms,
though a steward may be 275 ms away. The caller is told to retry, and the request stays parked. A yes
then replays. A refusal is not remembered, so each retry would time out in turn, for the whole cut. A
site therefore keeps a late refusal for 5 s, and gives the retry `cut_off`, which is true whatever was
bought since. A late yes from another site is kept the same way.

**What is left.** When one link fails, its two ends cannot tell that from isolation until a third
site's heartbeats show the way round. For up to a second their waiting callers are told to retry,
including those who did not need that link.
