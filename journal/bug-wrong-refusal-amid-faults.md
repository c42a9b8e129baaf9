# A connected site said `cut_off` amid overlapping faults

**How it showed.** The random seeds found it, in one of 8,750 fresh scenarios: `./escrow simulate --seed 9104111`. Two calls were told `cut_off` 5.03 s into the run, when the checker counts their site as connected.
Cuts of two of its links were in force, a third cut had ended a second before, other links were degraded, and leaders at two sites had failed repeatedly.

**It is open.** The cause is not traced, and no cure has been tried. Nothing was overspent, lost or charged twice.

**The test** is `LateSeedsTest.noRefusalIsWrongAmidOverlappingFaults`, which is expected to fail. It rests on that one seed, so a change of timing can make it pass by chance.

Eleven more of those scenarios failed on late answers alone, and are not traced either. Their seeds are 9100122, 9101089, 9101226, 9101358, 9101440, 9101990, 9102076, 9102994, 9103229, 9103524 and 9103784.
