# Telling a cut from a hiccup

**Decision.** A site is silent after 140 ms, and cut only on proof from beacons. That stands. Since [one datagram per link](one-datagram-per-link.md), beacons travel in the heartbeats,
and a brief cut is known by the datagrams that it lost. What this entry says of heartbeats over TCP and of `Hiccups` describes the earlier design.

**The problem.** A cut-off site must answer in 200 ms, but `cut_off` while connected is a wrong answer,
and an election, a pause or a lost packet is silent for longer than 200 ms. No one timeout does both. The thresholds
here are argued from the contract's limits; the simulator and `bench` check them.

**Two stages.** After 140 ms without a heartbeat a site is *silent*: callers who wait get `unavailable`, which claims nothing.
It is *cut* once [that is proven](../docs/guarantees.md#when-a-site-is-called-cut), 950 ms after it began if the news allows. A false alarm in the first stage costs a retry.

**Beacons decide the second stage** (`Lookout`). TCP turns a lost packet into a stall, and what then arrives is old. So leaders also send each other a
UDP datagram every 50 ms, and every other one by way of another node. A beacon reports which links to its sender are silent or slow, and passes on the reports of sites that the receiver misses.
It tells ages, so one makes up for all that were lost. Every node reads them, so a site between leaders reports too. Beacons never make a site up, and the latest news of a link stands.
They are [authenticated](security.md#datagrams), since a forged one could turn `cut_off` into `unavailable`. A connection that stays stalled for 10 s is a cut after all.

| Option | Random seeds with a wrong refusal | With a late answer |
|---|---|---|
| TCP only | 9 of 600 | 10% |
| TCP only, with 3 s of grace for a link that has stalled before | 1 of 800; later 2 of 3,000 | 14%; 16% |
| Beacons from leader to leader on direct links, which earn that grace | `cut_off` while connected: 1 of about 6,900, and 4 of 2,000 chosen for having delay or loss | 167 of seeds 1 to 1,000 |
| Beacons of yes or no on every route, which restart the heartbeats' clock, as do a heal, a detour and an election (`3270255`) | 0 of 10,000, and 0 of the same 2,000 | 184; later 165 |
| Beacons of ages, and one clock (`7c12bb5`) | Of seeds chosen for over 8% loss or 400 ms of delay: 2 of 889, and after their cures 0 of 1,303 | 75 of those 165 |
| The same with UDP blocked, and the 3 s of grace (`6836501`) | 3 of 800, and 1 of them when run again; 14 of 355 chosen for loss or delay | 15% of the 800 |
| **With UDP blocked, 10 s of grace and an alarm** | 0 of the 800; 0 of the 355 | 38% of the 800 |

The rows are from different commits, with other cures between them; the first two count every kind of wrong refusal.
[Late answers](late-answers.md) has what followed.

**From no news to a proof.** Until `ddb9c48` a site was cut when *good news* of it had been missing for long enough. That news crosses up to four links, and each may hold it up.
Every fresh batch of heavy seeds found a new way for two gaps to add up (five in 8,700), and each got a rule of its own. Now it takes *bad news*, from the end of each link, so one bound on one link is all that is assumed.
Most of those rules went, and 2,530 heavy seeds then had none. To see the difference we crowded a step in delay, cuts and a leader's death into one second (`CrowdedFaults`), which ordinary seeds do about once in thousands.

| Crowded scenarios | With `cut_off` while connected |
|---|---|
| No good news (`b4fdf4d`) | 14 of 16,000 |
| The proof, at first | 13 of 12,000 |
| Allowing for the beacons that go to a dead leader | 4 of 12,000 |
| The same, where no step begins within 50 ms after a heal | 0 of 16,000; later 2 of 12,000 |
| **With reports that lapse, and a new leader that looks afresh** (`86fbcbe`) | **0 of 12,000** |

- **The first proof was no better,** since its assumption was false in an election. Beacons "by way of another node" went to the leader in its turn, so five in a row could go to a dead one.
- **The last four are forced.** In each a step began within 7 ms of a heal, so no beacon crossed, and an unhealed cut looks the same. Seven of the old 14 had a step that soon after a heal. For a time the scenarios avoided the case, [but no longer](#when-a-heal-counts).
- **The later two were gaps in the argument,** not new sums. A proof outlived a heal that only a silent third site knew of, and one that only a dead leader knew of.
  So a report lapses, followers share the beacons of a site that is cut, and a new leader waits 700 ms before it repeats a cut. That costs late answers after an election in a partition.
  The report of a third site that was itself cut off one way does not lapse, since that would put off every verdict when such a cut closes. No scenario has met that gap.
- **A proof needs one clock.** A report may be 600 ms older than its route suggests, and then two breaks that never met seem to. Beacons carry their sender's clock, so a change in their trip is known.
  A round trip bounds the error. We first let one by a relay do so, which made a slow link seem quick.
- **It costs** five bytes a beacon, and a slow third site now puts off a verdict, since its link may be the one that still works.

**Without UDP there is no right answer in time.** A connection that loses one packet twice is silent for three round trips and more, with no warning, and that is all that a cut shows too.
Spreading beacons over several connections was worked out and not built: at 30% loss and the longest delay, each is stalled about two thirds of the time, so eight would all be in one second of thirty.
So we treat UDP as a requirement: **a site whose beacons have never passed does not call itself ready.** Going unready when they stop later would turn a firewall's mistake into an outage.
Such a site says `unavailable`, promptly, for a cut's first 10 s, and raises an alarm (`./escrow simulate --seeds 800 --block-udp`). The log keeps which sites' beacons get through,
since a node that starts during a cut could not tell. Few seeds have a cut of 10 s, so they say little of what follows one.

**What we got wrong.**
- We first gave every link without beacons 3 s. The simulator was content, and `testing/blackbox/run` had 1,846 late answers: the demo's proxy carried no UDP,
  so **no run on one machine had ever used a beacon**. The proxy now carries them.
- With the clock left to beacons alone, a node that had lost them for 700 ms was cut at its next hiccup. An overworked node does lose them.
  So each packet echoes the last one heard, and a proof must be of a moment since the last echo.
- Seed 134799 at `726ce43` failed through a flaw of the simulator: it let a resent packet bring rights 2.2 s into a total cut. Such a packet is now lost (`5a1393b`).
- Packets from before a cut or a pause turn up long after, and made a site up for a moment. Now only an echo of something sent since does.

**A stall is no reason to hurry.** While beacons get there and back the site is connected, so for the first 700 ms of a stall nobody is told to retry. By then [datagrams have gone round it](round-a-stall.md).

**Brief cuts** (`Hiccups`). A request that a brief cut holds up must still be answered in 500 ms, so it gets `unavailable` at 460. One that added delay
holds up has longer, and should wait. Both begin as a gap; after a step in delay the heartbeats stay behind by its length. A frame that was lost shows a cut too brief to leave a gap.
- The added delay is the most that beacons show on any link. It used to come from this site's own round trips, which missed other sites' links, and took packets held by a brief cut for delay.
- Waiting longer for a cut that is still going round its detour (970 ms, not 750) put one seed on time and made three later, since reports of it also come by the detour. We took it out.
- A busy leader leaves gaps too, and on real processes they were nine in ten of all late answers. So heartbeats say for how long their sender has run without a pause.
- The contract gives a healing link 500 ms, with nothing for forwarding. We allowed for it, and `testing/blackbox/run` found those calls late. Taking it away for all of the 750 ms after a break
  then made 820 calls late in `wipe`, so only those made within 400 ms lose it.

**Elections.** The design had several nodes of each site send heartbeats all the time. Here followers
speak only when their own leader has missed two beats, and only while a majority of them is there
([simulator.md](simulator.md)). That costs nothing while all is well, and [little when it is not](election-storm.md). A leader whose own loop has stalled discounts
that much silence.

**Patience.** A partitioned caller is told to retry after 150 ms. At 170, the pauses of a busy machine
took many answers past 200. Some still were, so a fetch in a known cut [gives up at 100](crowded-machine.md).

**Far answers during a cut.** While any site is cut off, all are partitioned and owe answers in 200 ms,
though a steward may be 275 ms away. The caller is told to retry, and the request stays parked. A yes
then replays. A refusal is not remembered, so each retry would time out in turn, for the whole cut. A
site therefore [keeps a late refusal](racers.md) for the retry. A late yes from another site is kept the same way.

**One link.** Its two ends cannot tell its failure from a one-way cut until news has been round the detour and back, which takes longer than the 200 ms that a cut would allow.
Until then their waiting callers are told to retry, including those who did not need that link. Asking a third site [gained little](lookalikes.md).

## When a heal counts

**Decision.** `cut_off` is not wrong until the longest round trip plus 200 ms after a heal, and delay that is added within 50 ms after the heal counts in that round trip.
The service is unchanged. The contract and the check changed, and the crowded scenarios no longer avoid the case.

At `30e40c5`, seed 7003178 healed a one-way cut and added 542 ms of delay 6 ms later. Beacons leave every 50 ms, so none crossed in between, and the site saw exactly what it would have seen
had the cut gone on. It said `cut_off`, as it must in a cut, and the check counted 14 wrong refusals. Moving the scenarios' steps away from heals had only hidden this from one test.

| Option | Result |
|---|---|
| Say `unavailable` in place of `cut_off` whenever a heal could be hidden (argued) | A heal could be hidden at any moment of any cut, so no site could ever say `cut_off` |
| Send beacons more often (argued) | The window gets shorter and never closes |
| Count any later delay in the round trip (argued) | It would excuse a site that had heard of the heal and ignored it |
| **Count delay that is added within one beacon interval** | Of crowded scenarios 1 to 30,000, 882 have a step within 60 ms after another fault ends. The old check failed 12 of them, and the new one none. Seed 7003178 passes |

The checks had one notion, that a site may feel cut off, for two purposes: to excuse `cut_off`, and to excuse `insufficient` when a purchase could not have been heard of.
Only the first may grow, so `cut_off` now has its own (`Past.maySayCutOff`). The seed is kept as a scripted scenario in `SimulationTest`, where the old check counts 7 wrong refusals.
