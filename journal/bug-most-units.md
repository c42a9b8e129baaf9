# Minted purchases passed the most that an account may buy

**How it showed.** An account may buy 2^53 - 1 units in all, so that JSON readers keep every figure exact. Minted purchases at two more sites took one to three times that, with no fault.

**The cause.** The site that a minted ID names checked only what it had sold itself.

**The fix** (`Headroom`). Each site may sell an account a sixtieth of the most, about 150 trillion units, unasked. A purchase beyond that waits until every site has answered its `Intent`, and so do all of that account's later ones.
The answers go by way of the steward, behind their senders' own sales, so they bring the whole total. Purchases that race, and would not all fit, are told `unavailable`.

**Tests.** `MostUnitsTest`, with random races. On real processes, `check/spot most_units` now holds.

**What it cost.** Three kinds of message, and three more hops for the purchases of such an account, which can make them late between far sites. Other accounts pay one look at a row.

**What remains. No design can keep the limit in a partition.** A cut-off site must decide a purchase that names it, and it sees the same whether or not a site across the cut has just sold the most.
`MostUnitsTest.purchasesOnBothSidesOfACut…` is expected to fail. While any site is cut off, ours goes by its own sales alone. The ledger's sums still do not overflow.

**An independent attempt to break it** found that a site which was added later sold its share to a full account, since nobody had told it that the account was large. The census now does (`MostUnitsTest.norDoesItAtASiteThatWasAddedLater`).
Until the census has come to the account the new site still can, and `norDoesItAtASiteThatIsStillJoining` is expected to fail. A cure would have it ask before every sale until then.
