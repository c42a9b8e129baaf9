# In a cut, a lookup states the smaller of an ID's two charges

**How it showed.** An independent tester cut off one site on real processes, and had one own ID told yes for 50 units there and for 3 elsewhere. A later lookup said 200 with 3 units. After the heal it said 50.

**Whether it is a bug.** It is. P51 says that a lookup gives "200 with what the ID was charged" and otherwise 503, and the contract says that such an ID costs the larger amount. Both yeses came before the lookup, so 3 was a true receipt but not what the ID was charged.
The check already counts the same answer as `lookup_too_low` when the sites are connected. It excuses it in a partition, which P51 does not, and no promise asks for a 200 there.

**The cause.** The steward replays any charge that it knows, though its poll has missed a site, or IDs that are still in a backlog. A site without its steward replays its own record.

**A fix that we undid.** We had the lookup of an own ID say 200 only once the steward had every member's reply, and the IDs sent before it (`b1865044`). Nothing less will do: whether or not a site out of reach has charged the ID more, the others see the same.
Both tests then passed. But every lookup of an own ID was `unavailable` for as long as any one site was down, or a steward's disks were full, which breaks P68.
That stall hits every caller, while the bug needs one who sends an ID with two amounts, and still gives it a true receipt. So **the bug is open**, and the books are exact after the heal either way.

**The tests** are `ReadsTest.aLookupInACutDoesNotStateTheSmallerOfTwoCharges` and `.norDoesOneWhileTheLargerIsInABacklog`. Both are expected to fail.
