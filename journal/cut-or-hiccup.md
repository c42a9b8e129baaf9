# Telling a cut from a hiccup

**The problem.** A cut-off site must answer in 200 ms, but `cut_off` while connected is a wrong answer,
and an election or a pause is silent for longer than 200 ms. No one timeout does both. The thresholds
here are argued from the contract's limits; the simulator and `bench` check them.

**Two stages.** After 140 ms without a heartbeat a site is *silent*: callers who wait get `unavailable`,
which claims nothing. After 550 to 750 ms more, the longer for nearer sites, and only if no third site still reaches it, it is *cut*, which
fits the contract's first second. A false alarm in the first stage costs a retry.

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
