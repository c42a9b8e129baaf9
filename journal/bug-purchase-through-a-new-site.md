# A purchase that a new site had acknowledged was lost with its steward

**How it showed.** The random seeds found it (`./escrow simulate --seed 930005 --operations`). A site that had yet to join forwarded a purchase to a steward that was cut off from every member. The new site passed the yes on, the steward was destroyed, and the purchase was forgotten, although a survivor had acknowledged it.

**The cause.** A site that forwards a purchase is its witness, but one that is no member can be sent nothing in the log's lanes. The steward then took itself to be alone, and said yes with the only copy.

**The fix.** A yes that would rest on the only copy is not given through a site that has yet to join. Its caller is told `unavailable`, and a retry gets the yes once the seller reaches a member, or the new site has joined.

**The test** is `SurvivorsKnowledgeTest.aStewardThatIsAloneSaysNoYesThroughASiteThatHasYetToJoin`, which failed before. The seed now passes.

**The first fix was wrong.** It took any site that is no member for a new one, but a purchase that an heir's own caller makes names the fenced steward. A lone heir then credited such purchases and never said yes. `SimulationTest` showed that, and `.butALoneHeirStillSellsToItsOwnCallers` guards it. It also answered a waiting purchase with `unavailable` when its seller came to be alone, which the checkers took for one that was never credited. Such a purchase now waits on for a witness.

**The cost.** Those purchases are `unavailable` at a new site for as long as their seller reaches no member and has not taken it in.

**An independent attempt to break it** found nothing, in one run on real processes. Four callers bought through a new site from its start, while the steward reached no member. They were told `unavailable` at first, the steward was killed at the first yes, and all four purchases that had a yes outlived its fence.
By reading, a purchase that a new site has asked for while it waited goes on waiting for a witness even if its retry comes from the lone seller's own caller.
