# An incomplete balance understated the steward's own rights

Status: current.

**The symptom.** In one of 145,000 calls of a black-box run, a balance in a partition said that the steward held 297 units. Its local balance said 594 just before and just after, and nobody had redeemed anything. The read took 200 ms, and came a second after a purchase of 900.

**The cause.** A steward's site has rights in two places: the pool, and the holding that it has like any other site. The figure added the holding as of its poll, at the read's start, to the pool as of the read's end. A loan from the pool to that holding in between was in neither. The timing fits placement's second look at a purchase, which comes after one second, though the record does not show the loan itself.

The first guess was the change that makes a steward keep an absent site's share. That leaves more in the pool, but the sum of two moments is older than it.

**The cure.** The steward's own figure is now its local balance as it answers. Remembering the pool at the poll would do too, but would add a field to every open read. A complete balance was never affected, since it lists whatever no site had at its poll under the steward.

`ReadsTest` lends 300 of 1,000 units to the steward's own holding during a read. It said 800 before the cure. Our first try at that test waited for the second look, and passed on the old code, so it now causes the loan with a top-up.
