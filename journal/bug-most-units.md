# Minted purchases passed the most that an account may buy

**How it showed.** An account may buy 2^53 - 1 units in all, so that JSON readers keep every figure exact. Minted purchases at two more sites took one to three times that, with no fault.

**The cause.** The site that a minted ID names checked only what it had sold itself.

**The fix** (`Headroom`). Each site may sell an account a sixtieth of the most, about 150 trillion units, unasked. A purchase beyond that waits until every site has answered its `Intent`, and so do all of that account's later ones.
The answers go by way of the steward, behind their senders' own sales, so they bring the whole total. Purchases that race, and would not all fit, are told `unavailable`.

**Tests.** `MostUnitsTest`, with random races. On real processes, `testing/blackbox/spot most_units` now holds.

**What it cost.** Three kinds of message, and three more hops for the purchases of such an account, which can make them late between far sites. Other accounts pay one look at a row.

**In a partition, no design can both keep the limit and decide every purchase.** A cut-off site sees the same whether or not a site across the cut has just sold the most, so a yes may pass the limit and a refusal may be wrong.
Ours first went by its own sales alone, and passed the limit. It now sells only its share, and answers `unavailable` beyond that, or for an account that is known to be large.
`MostUnitsTest.purchasesOnBothSidesOfACut…` fails without that, and `aHugePurchaseIsDecidedInACut` is expected to fail.

**An independent attempt to break it** found that a site which was added later sold its share to a full account, since nobody had told it that the account was large (`MostUnitsTest.aFullAccountBuysNothingMoreAtASiteThatWasAddedLater`).
So a member's first messages to a new site name every large account that it knows, a thousand to an entry (`Large`). That site holds each purchase until it has heard from the account's steward, and has had the last of its list.
`norDoesItAtASiteThatIsStillJoining`, `norWhileThatSiteIsStillBeingToldOfManyLargeAccounts` and the game `soDoThoseAmidCutsAndJoins` fail without that.
At first the purchases that had been held were then told `overloaded`, since the new site's lanes were still long (`./escrow simulate --operations --block-udp --seed 24`, and 100). They now wait for that too.

**A second independent attempt** could not refute the argument for an account that may be near the limit. But it found a stall that the argument does not cover.
A member then named only one large account, and left the rest to the census. Until that ended, the new site asked before every sale, so in a partition every account's minted purchases there were `unavailable`.
Naming them all at once cures that, and the census no longer has a part in it. `andInACutDuringTheJoinThoughAnotherAccountIsLarge` fails without it.
It cost one kind of message, and a table of the large accounts in place of a column of each holding.

**An independent attempt to break it** after that change found nothing, by reading or on real processes. A site joined a cluster with 1,300 nearly full accounts, was cut off during its census, and was restarted in the cut.
No purchase took an account over the limit, and a small account's 60 purchases in the cut all got a yes.

**Racers that all gave way.** An independent tester raced 7,000 purchases of the most, and got no yes in 10 s. Each saw that it would not fit beside the others, so all were told `unavailable`, and so were their retries.
Such a purchase now asks once more, and insists: its rivals at its own site and at later ones are told `unavailable` at once, and no longer count. Giving a purchase up is always safe, so the limit rests on the same argument as before.
`MostUnitsTest.ofRacersThatFitOnlyAloneOneWins` fails without that. It costs a flag in `Intent`, and three more hops in such a race.
We rejected letting the earlier site ignore its rivals while they allow for it: of three purchases, each can then know of only one other.

**An independent attempt to break it** after that found nothing. On real processes, twelve purchases raced at three sites in each of 25 rounds, with own and minted IDs, and with room for one, two or three. Exactly as many won as fitted, and with retries every round was decided within 2.2 s. No fault was injected.
