# In a cut, a lookup stated the smaller of an ID's two charges

**How it showed.** An independent tester cut off one site on real processes, and had one own ID told yes for 50 units there and for 3 elsewhere. A later lookup said 200 with 3 units. After the heal it said 50.

**Whether it is a bug.** It is. P51 says that a lookup gives "200 with what the ID was charged" and otherwise 503, and the contract says that such an ID costs the larger amount. Both yeses came before the lookup, so 3 was a true receipt but not what the ID was charged.
The check already counts the same answer as `lookup_too_low` when the sites are connected. It excuses it in a partition, which P51 does not, and no promise asks for a 200 there.

**The cause.** The steward replayed any charge that it knew, though its poll had missed a site, or IDs that were still in a backlog. A site without its steward replayed its own record.

**A first fix that we undid.** The lookup of an own ID said 200 only once the steward had every member's reply, and all the account's IDs that were sent before it (`b1865044`).
A steward whose disks are full takes in no IDs, so it then answered no lookup of such an account, which breaks P68.

**The fix.** Each reply to the poll now says what that site has charged the ID. The steward states its own record if every member has replied, and no site whose IDs it has done without has a larger charge.
So a backlog or full disks hold up only the lookup of an ID whose cost they hide. A site without its steward says `unavailable`.

**The tests** are `ReadsTest.aLookupInACutDoesNotStateTheSmallerOfTwoCharges` and `.norDoesOneWhileTheLargerIsInABacklog`, which both failed before, and `.aBacklogDoesNotHoldUpTheLookupOfAnIdThatItDoesNotChange`, which guards P68.

**At an heir,** an independent tester still got the smaller charge, with every member connected. An heir is never sent the payments that its lost steward had settled, so its own record may be the smaller.
It now states the largest charge that any reply names, and a keeper's reply names those of lost payers (`.norDoesOneAtAnHeirThatHadChargedTheSmallerItself`, which failed before for a payer that survives).
A larger charge that only a lost site knew of is in the write-off, and no longer part of what the ID costs.

**The cost is in availability.** While any site is out of reach, until the heal or its fence, every lookup of an own ID gets 503. Before, that was so only for the IDs that the sites in reach had not charged.
For an ID that the missing site may not know, no design can do better without a wrong answer: the sites in reach see the same whether or not it has charged the ID more, and it may have, since it must serve from its own rights. An ID that it is known to have on record could be stated, and is not. The contract gives 503 "if that cannot be known now".
A caller can still retry the redemption at the site that charged it, which replays its yes, and the lookup of a minted ID needs only the site that it names. Each lookup also costs every site one read of its IDs.

**An independent reading** could not refute the argument for an ID that the missing site may not know. Even a site that held no rights can have sold some under a minted ID in the cut, and charged the ID from those.

**An independent attempt to break it** found the heir's smaller charge that is described above, on real processes: 11 of 20 lookups behind a healed cut's backlog, twice, and none without a fence. With its fix all 20 were right. All 12 pairs of four sites stated the larger charge before and after a connected steward's fence. After the fence of a site that had charged the larger amount in a cut, the lookup states the smaller for good. The attempt also narrowed the argument above: a cut-off site that had charged an ID refused a larger amount as `id_reused`, so 200 would have been right where every site said 503. By reading, no command, spot or library code relies on a 200 in a cut, and a run of the check with cuts found no wrong answer.
