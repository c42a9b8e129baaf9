# After a move, lost books were taken for whole

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** fra moved its accounts to dub, which spent 90,000 units under minted IDs. Both were then lost. `fence` said `lost_books: []`, so `credit --all` paid the spent units back, and 180,000 were redeemed of 90,000 bought.

**Cause.** Only the heir hears of a steward's own spending at once. `Handover` counted the founding steward and heir, and any site that had ever been sent the books, as having them for good. A move puts the old heir third, where it gets only the slow sweep.

**Fix.** Under version 12, a site gives that claim up when a move leaves it neither steward nor heir. It gets it back with the copy that every new heir is sent. A claim that went stale under version 11 is dropped at the next change, so earlier moves are covered too.

Dropping the claim whenever the site is third in its present configuration would not have been enough, for three reasons.

- A site can hear of the move together with the fences, and so never see itself third. It therefore judges the new lists by the fences that it knew before.
- The end of a copy that was sent before the move can arrive after it. It is judged by its sender's fences.
- The old steward vouches for the books in the bulk lane, but restates its own spending in the urgent one. If it was lost with its heir between the two, the same overspending followed. A new steward now waits for both. This was found by reading, and shown in a ledger test.

**Cost.** If the old steward alone is lost between its move and its restatement, the books are now reported as lost, although its former heir has them. The operator then credits those accounts by name. Redemptions are not touched.
A site that had already inherited accounts on a stale claim under version 11 may still call their books whole.

**Tests.** In `ChangesInTurnTest`, `theFoundingHeirKnowsThatItLacksTheBooksAfterAMove` and the four tests after it fail without the fix. `booksOutliveOneLossAtATimeAfterAMove` guards against false alarms. The late copy has no test of its own.
