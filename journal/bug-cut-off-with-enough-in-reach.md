# `cut_off` although the sites in reach held enough

**How it showed.** An independent tester cut off an account's steward on real processes, and left two sites that reached each other.

- Each held 299,997 units. One was asked for 374,996 while it also served a 1-unit redemption every 50 ms. It said `cut_off`, on 15 of 15 accounts.
- Each held 297, and each was asked for 445 at once. Both said `cut_off`, on 20 of 20 accounts. They had swapped 148 units.

That breaks P23 (`cut_off` means that the sites in reach cannot cover the request together) and P17 (one racer wins).

**The cause.** A borrower had one round, for exactly what it lacked, and refused whatever was uncovered after it. Local spending and other borrowers took the rights that it had counted on,
and a `Gift` did not say whether more could be had. There were two more ways to the same refusal: a gift on its way between two other sites was seen by nobody, and a neighbour that was only silent, as in an election, was not asked.

**The fix.** A refusal now needs a proof, and a request without one has a way to finish.

1. Each `Gift` carries the giver's `Stock`: what it has left, and its running sums of gifts to and from each site. A site's rights plus gifts given, less gifts received, do not change when rights move, and fall when they are spent.
   So the sum of that figure over the sites of a round bounds what they have together, gifts on their way included, although each replied at a different moment. Only a request for more is refused. A gift between two sites that are cut off from each other is left out, since it cannot arrive.
2. Any other request that is still uncovered is *short*, and its site *insists*. It asks each site for the whole request, and spends each gift before anything else can. So either one gift covers the request, or every site gives all that it can.
3. A site keeps what its short requests need from other borrowers, unless they insist too and come earlier in the roster. So of two racers, one gathers the units. A request that has not been shown to be coverable keeps nothing, or hopeless requests could starve other sites.
4. A round asks every site that is not cut off, and waits for a silent one.

Setting rights aside from later local requests was considered and dropped: every small request would wait for a far site behind a large one, which may well be hopeless.

**The tests.** `BorrowingTest.aLargeRequestIsServedThoughSmallOnesKeepSpending`, `.ofTwoRacersOneWins`, `.aNeighbourThatIsOnlySilentIsWaitedFor` and
`.inAnyOrderEachRequestGetsAVerdictAndOnlyOneForTooMuchIsRefused`, which plays 3,000 random orders, all failed before. `.aGiftThatACutHasCaughtDoesNotPutOffTheVerdict` guards the end of the rounds.

**The cost.** A request that used to be refused wrongly takes a second round trip, and the loser of a race takes a third, where it took one. Their callers are told `unavailable` meanwhile, unless they ask to wait.
While a neighbour is silent, a request that needs it is `unavailable` until it answers or is proven cut. An insistent round can move more rights than are needed. `Borrow`, `Gift` and the ledger's image have changed, and a `Gift` is up to 17 bytes longer for each site that its sender has exchanged rights with.

**A forwarded top-up could not be spent at once.** Another independent tester found that, with the steward cut off, a third site was told `cut_off` right after such a top-up's yes, in 6 tries of 24.
The forwarder gives the yes before the seller hears of the witnesses, and until then the seller withheld the units from borrowers. It now lends them as soon as the forwarder has its answer.
`WaitingInAPartitionTest.aForwardedTopUpCanBeSpentAtAThirdSiteRightAfterItsYes` failed before. It costs nothing that we know of.

**An independent attempt to break it** found no wrong refusal on real processes: of two or three racers, one won in 12 of 12 races, and a hopeless rival starved nobody. A neighbour without a majority, or one that waited to be vouched for, did not put off the verdict. One whose disks hung did, for all 8 s that were watched, since it counts as up.
But the loser's extra rounds break P34: in all 12 races its retry after 500 ms was still `unavailable`, and only the next had the verdict.

## What is left

That lateness is open (`TimeBoundsTest.theLoserOfARaceWithoutTheStewardGetsItsVerdictOnItsFirstRetry`). A site could keep its rights from later sites in the first round too, which would save the loser one round trip.
We did not build that, since a stream of hopeless requests at one site would then make every borrower at the later ones wait for two.
