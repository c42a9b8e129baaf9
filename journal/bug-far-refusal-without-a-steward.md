# A far site's refusal can miss the first retry

**How it showed.** In a partition, an independent check on real processes saw the refusal of an ID that was minted for a far site take up to 3 s and five retries. No record of that run is left.

**What a search found.** In the simulator we cut off each of five sites in turn, and asked every other for an ID of every third. The first retry, 500 ms after the first answer, got its verdict unless the steward was the site that was cut off.
Then 3 pairs of 12 needed a second: gru and sin either way, and jnb asking for gru. A retry that was sent 780 ms after the first attempt always got it. We did not reproduce the 3 s.

**The likely cause** is travel. Without the steward, the deciding site must ask all the sites in reach before it may refuse. So the call crosses the world, the question and its replies do, and then the refusal does: four trips of about 170 ms between gru and sin.

**It is open,** and no fix has been tried. The forwarding site could offer its own rights with the call, which would save two of those trips when it is the farthest lender.
`WaitingInAPartitionTest.aFarSitesRefusalReachesTheFirstRetryThoughTheStewardIsCutOff` is expected to fail.
