# Two refusals that rested on a grant which was then withdrawn

**How they showed.** An independent tester suspected both by reading, and a review showed each in a test of the ledger. Neither was seen on real processes.

**A later purchase.** A steward leaves a purchase out for a waiting request that the balance was already too small for ([racers.md](racers.md#a-request-that-chases-purchases)). It judged that by a ceiling which took unconfirmed grants for spent.
If such a grant was withdrawn and a third site then spent, 55 units were `insufficient` while the balance went from 60 to 80 to 70.
Now a purchase is left out only if the request could be refused at that moment (`Claims.isRuledOut`). The cost is that a request which awaits a winner's confirmation may also wait for a top-up that comes meanwhile.

**A second grant.** An errand asked the steward again although a retry of its ID had been charged in the meantime. A steward keeps no record of minted IDs, so it granted the units again.
The site withdrew that grant, but the steward had taken it for spent, and refused that site's next request. Such an attempt now replays the charge without asking, which costs nothing.

**The tests** are the two in `UndoneGrantsTest`, and both failed before.

**An independent attempt to break it** only read the change, and found nothing.
