# `cut_off` while a fence settles, though all members are connected

**Who found it.** The black-box check of release 1.0, in [run 523](results-of-release-1.md). Its fence took over 30 s on starved cores, and seven `cut_off` answers from that time were judged wrong. A repeat on more cores passed, and an audit of the tests objected to that as evidence.

**How it showed.** A ledger test holds back one member's restatement. It showed more than the run had. With three sites connected and 3,000 units left, the heir refused a request for those 3,000.
`FenceTest.noBalanceIsCalledInsufficientUntilEveryHolderIsCounted` had even required a `cut_off` for 50 units, and then checked that 50 were left.

**The causes.**
- A fenced site counts as cut off until the books are counted, and any cut allowed a `cut_off`. But that site's rights are written off, so no heal will bring more units.
- A `cut_off` went by the steward's books. An heir's show none of a member's rights until that member has restated them.

**The fix,** from version 12. A `cut_off` needs a *member* that is cut off (`LedgerContext.maySayCutOff`). That goes for refusals that were kept or leased before the fence too.
And a steward that has taken accounts over, by a fence or a move, gives none until every member in reach has restated them (`Refusals.uncounted`). That part matters when a second site is cut off during the count.

**What we rejected,** by argument. The fenced site could stop counting as cut off at once. But barriers, purchases, reads and the index also go by that, and all would have needed new proofs.

**Cost.** Until the count ends, a request that the members cannot cover is `unavailable`, as it already was during a move or a join. It then gets `insufficient`. The black-box check still wants a verdict in that time, so it will count those answers as late.

**Tests.** `RefusalsWhileAFenceSettlesTest`. Two older tests had required the wrong answer. That of `FenceTest` now requires the yes, and `SurvivorsKnowledgeTest.aLostSitesGrantIsWrittenOffAndPaysForNoOtherSitesAttempt` requires `insufficient` for its retry. Run 523 was not repeated, since its slowness came from other work on the machine.
