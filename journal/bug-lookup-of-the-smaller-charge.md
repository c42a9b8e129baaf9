# In a cut, a lookup stated the smaller of an ID's two charges

**How it showed.** An independent tester cut off one site on real processes, and had one own ID told yes for 50 units there and for 3 elsewhere. A later lookup said 200 with 3 units. After the heal it said 50.

**Whether it is a bug.** It is. P51 says that a lookup gives "200 with what the ID was charged" and otherwise 503, and the contract says that such an ID costs the larger amount. Both yeses came before the lookup, so 3 was a true receipt but not what the ID was charged.
The check already counts the same answer as `lookup_too_low` when the sites are connected. It excuses it in a partition, which P51 does not, and no promise asks for a 200 there.

**The cause.** The steward replayed any charge that it knew, though its poll had missed a site, or IDs that were still in a backlog. A site without its steward replayed its own record.

**The fix.** The lookup of an own ID says 200 only once the steward has had every member's reply, and the IDs sent before it. Nothing less will do: whether or not a site out of reach has charged the ID more, the others see the same.
A minted ID has only one charge, so its lookup is as it was. A fenced site is no member, and what only it knew [is lost](bug-what-only-a-lost-site-knew.md).

**The tests.** `ReadsTest.aLookupInACutDoesNotStateTheSmallerOfTwoCharges` and `.norDoesOneWhileTheLargerIsInABacklog` both failed before.

**The cost.** While any site is out of reach, every lookup of an own ID is `unavailable`, where only those of IDs without a known charge were. So is one on an account whose IDs are held up by a backlog or by the steward's full disks.
A retry of the redemption at its site still replays the yes. The ledger's image has one more flag for each open read.
