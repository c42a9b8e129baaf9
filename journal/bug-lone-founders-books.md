# A lone founder's lost books were reported as no loss

**Partly superseded** by [one procedure for fences and joins](reconfiguration.md): there is no census.

**How it showed.** An independent tester added a second site to a cluster of one, and destroyed the founder during the join's census.
`./escrow fence` printed that nothing was written off and that no books were lost, while the balance said that nothing had been purchased.

**The cause.** A site that has been a steward's heir from the start has all its estates without being told so. `Topology.foundedWithHeir` worked that heir out from all the present sites, so the added site passed for it.

**The fix.** It counts only the founders. A lone founder has no such heir, so its books count as lost until it has sent the added site `Restated`, at the end of the census. The commands then say that they are gone.

**Test.** `FenceTest.theBooksOfALoneFounderThatIsLostWhileASiteJoinsAreSaidToBeLost` fails without it. The fix cost nothing.

**An independent attempt to break it** reran the first case on real processes, where `./escrow fence` listed the founder's books as lost. Reading the change found nothing more.
