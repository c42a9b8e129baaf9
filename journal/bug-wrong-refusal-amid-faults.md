# A connected site said `cut_off` amid overlapping faults

**How it showed.** The random seeds found it, in one of 8,750 fresh scenarios: `./escrow simulate --seed 9104111`. Two calls were told `cut_off` 5.03 s into the run, when the checker counts their site as connected.
Cuts of two of its links were in force, a third cut had ended a second before, other links were degraded, and leaders at two sites had failed repeatedly.

**Cause.** syd had no majority from 2.84 s, and elected a leader at 4.006 s. iad's report that syd had been silent came by a detour with 425 ms added.
At 4.812 s the new leader took it as proof that its way out had been cut at about 3.7 s, which was during its own outage. `Lookout.wasCut` left out only the time before the *process* started, and this process had run all along, as a follower without a leader.
The false cut lifted at 5.044 s, 18 ms after the contract's allowance. Nothing was overspent, lost or charged twice.

**Fix.** A site without a leader sends nothing, so others' reports of that time say nothing about its links. A leader that takes over after an absence notes the moment, and only silence since then proves a way out cut.
The ways in are judged as before, since followers hear beacons without a leader.

**The test** is `LateSeedsTest.noRefusalIsWrongAmidOverlappingFaults`, which failed before. It rests on that one seed, so a change of timing can make it pass by chance.

Eleven more of those scenarios failed on late answers alone, and are not traced either. Their seeds are 9100122, 9101089, 9101226, 9101358, 9101440, 9101990, 9102076, 9102994, 9103229, 9103524 and 9103784.
