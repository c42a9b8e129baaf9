# An operator's credit did not outlive its steward

**Partly superseded** by [write-offs from totals](write-offs-from-totals.md): copies of sales carry the credited total.

**How it showed.** An independent tester found two faults on real processes, each after the loss of a holder and then of the steward.

- The heir listed `credited: 0`, and a repeat of `./escrow credit acme --up-to 500` gave 500 units more.
- A credit that was acknowledged while the heir was cut off vanished from `purchased`, though a third site had been in reach.

By reading, a credit's yes did not wait for leased refusals to be revoked either. A review then found that a credit could race with a purchase
past [the most that an account may buy](bug-most-units.md), that an heir denied a write-off that it had yet to count,
and that in a partition the yes could overtake the news which ends a far site's [kept refusal](bug-kept-refusal-after-a-top-up.md). Tests confirmed all four.

**The cause.** A credit had a short path of its own. It was acknowledged at once, and only the heir was told, later and as of a bare purchase. The credited total was kept at the steward alone.

**The fix.** A credit takes the path of a purchase (`Headroom`, `Purchases.giveBack`). Its yes waits for witnesses and for the end of the leases, in a partition also for its news to spread (`TopUpDelays`), and every site is sent a copy.
The copy states the total that has been credited, so it may come twice and by any route. Each site keeps the highest total (`Estates.credits`), and a census passes it on to new sites and new stewards.
The estate's sums leave credits out, so the two kinds of news need not arrive in any order. When an heir closes a book, it adds the total to `purchased`, to the write-off and to what has been credited (`Losses.inheritCredits`).
Until then it answers a credit with `unavailable`.

A repeat waits for a witness too, since the first yes may have come from a steward that was alone, or may not have come at all. For the same reason `./escrow credit` sends a credit again that is already listed.

**Tests.** All of `CreditsTest`, `LeasesTest.aCreditWaitsUntilTheLeaseIsGivenUp`, `WaitingInAPartitionTest.aKeptRefusalIsNotRepeatedRightAfterAnOperatorsCredit`,
`MostUnitsTest.aCreditThatRacesWithAPurchaseStaysWithinTheMost` and `CreditCommandTest.aCreditThatIsListedAlreadyIsStillConfirmed` fail without it.
The simulator's `RightsConserved` now counts a credit in the entry that brings it, as it does a purchase, since the yes comes later.

**What it cost.** A credit takes a round trip to the two nearest sites, and a message to every site, each of which keeps a row for the account. It is turned away while the steward's disks are full.
In a partition, an account that may be near the most units gets no credit, as it can buy nothing. A checkpoint has one more table, and a `Bequest` one more figure.

**What no design can cure.** A credit that a steward acknowledges while it is cut off from every other site is lost if that steward is destroyed before the heal, [like a purchase](bug-what-only-a-lost-site-knew.md).

**An independent attempt to break it** reran both of the first cases on real processes, and they hold. It also gave partial credits while the heir and another site were cut off, then lost the steward and later its heir, and repeated a credit after each fence.
Each counted once, and a full credit restored exactly what had been bought. The race for the most units and the leases were only read.

**An independent attempt to break it** found nothing on real processes. Six accounts had no credit, a part, two parts, all, all and then spent, or a credit given while two other sites were cut off and just before the steward died. Then the steward was fenced, a site joined, and two more sites were lost. `purchased` never moved, a repeat added nothing, and `credit --all` left each customer exactly whole.
