# Refusing the loser of a race

**Partly superseded** by [cumulative totals](cumulative-totals.md) and [the read barrier](read-barriers.md): a grant is a plain transfer, and every refusal hears from all sites.

**The problem.** The steward grants the last units to one racer and refuses the other. If a cut then stops the grant, the winner withdraws,
and the loser was told `insufficient` with the balance untouched. [The independent check](independent-check.md) saw such a race that nobody won.

**The rule.** The loser is refused only once the winner has confirmed its grant. Where that would make the loser late, the winner promises beforehand not to withdraw.
Its ask is then *bound* (`Asks`, `LooseGrants`). A cut can leave a bound ask undecided, so as few as possible are bound:

- **A call for help binds** if the two sites' round trips to the steward add up to over 410 ms. Then not even the steward's own word could be answered in time.
- **The steward binds** (`Race`) if it must gather for a request, and that travel and the winner's round trip add up to over 380 ms. It knows where the rights are, so it counts only the sites that may hold some.
- **Nobody else is bound,** nor anybody in a partition, where no request is told `insufficient`. An asker sends its own rights with its ask, unless a recall would leave time for any winner's confirmation.

Spin finds the wrong refusal if the steward waits for neither (`-DNO_BINDING`), and so does the simulator (`hasty-loser`).

| Option | Wrong | Late with no fault | Undecided through a cut |
|---|---|---|---|
| Refuse at once (the design's) | Any race, as a cut begins | No | None |
| Wait for the winner's confirmation only if there is time (`3270255`) | Far racers, as a cut begins | No | None |
| Always wait for it (argued) | No | Far racers: up to 656 ms of travel | None |
| Bind whenever two sites wait on one account (`9478c5a`) | If the steward is lost | No | 1,373 attempts, in 14 of seeds 1 to 150 |
| The winner confirms straight to the loser (argued) | No | No | Fewest, but 22 more messages for each loser on a hot account |
| **Bind only where the confirmation would be late, and copy the grant** | No | No | 667 attempts, in 6 of those seeds |

## When the steward is lost
A promise is of no use if the grant never arrives. An independent check [saw that](bug-what-only-a-lost-site-knew.md): a cut caught the grant, the steward was fenced, and nobody won.
No heir can honour the promise, since for all that it knows the steward spent those units itself.

So a refusal that rests on bound grants follows a copy of each (`GrantCopy`), which the loser's site passes on. The winner takes the copy if its steward is cut off or fenced.
After a fence a bound ask waits for every member's marker of the census, behind which no copy can come. The heir books such a charge as plain spending, so it can make no rights.

A loser at the steward's own site has nobody to carry a copy, so it always waits for the confirmation. To keep that rare, the steward serves its own site first once all that remains is in the pool.

**Tests.** `RacesTest` has the copy before and after the news of the fence, and a game that loses the steward at any step. `SurvivorsKnowledgeTest.oneOfTwoRacersWinsThoughTheirStewardIsLostWithItsGrantOnTheWay`,
`TimeBoundsTest.aRequestThatBeatNobodyGetsAVerdictDuringACut` and `.aRacerForTheLastUnitsGetsAVerdictDuringACut` failed before.
On real processes, `testing/blackbox/spot racers_caught_by_a_cut` held three times of three.

**Cost.** Losers who used to rely on a promise wait a round trip longer, within their 500 ms. Callers at the steward win ties. More sites send an offer with each ask, so an oversized request in a cut's first moment strands their rights too.
Of seeds 1 to 700 with their faults taken out, the same two have late answers as before. The rules' version is raised.

**A bug that the games then found.** An ask that had waited for a whole retention period at its steward's own site could be told yes, as a replay, for more units than its ID had been charged. It is now told `id_reused` (`AnyViewsTest`, seed 7904).

**An independent attempt to break it** found no way for a copy to make rights. It added a game to `RacesTest` in which sites share own IDs, see a cut at different times, and end with a heal, one fence or two (6,000 seeds).
It refuted our argument that the farthest pairs are beyond cure: its 338 + 169 ms fetched the units from the loser's own site. With binding optional, Spin's longest search has 16.8 million states instead of 12.7.

## What is left
**A bound ask that a cut catches stays undecided.** Its loser may have been refused before it could know that the winner was paid. A winner that is cut off just then cannot say yes, for want of rights, nor no, which could make that refusal wrong.
It cannot tell whether it has beaten anybody either, since the rest of the balance may have been spent elsewhere. The contract names this limit, and the checks count these attempts as `late`, with the cause `race_cut_short`.

**It is not shown that every design must bind.** At the least, the loser's request must reach a holder that has just sent its units to the winner, those must arrive, and the winner's word must reach the loser.
So no design can do without a promise where the way round three sites takes over 500 ms. On `wan-12.json` the longest, round gru, jnb and syd, takes 446 ms. That would leave 54 ms for commits and packets, where we allow over 90.
A design that granted and confirmed directly might thus spare every pair, and could spare most. Ours goes by way of the steward, so that racers cannot each hold half, and we have not built the other.
`TimeBoundsTest.aRequestThatIsTooFarFromItsRivalGetsAVerdictDuringACut` shows such a pair, and is expected to fail.

If the *winner's* site is lost with a grant on its way, its request counts as charged there, and the units are written off. The survivors cannot tell it from [one that was](bug-what-only-a-lost-site-knew.md).

## Losers who were late
One ID that was sent to two sites at once made each attempt inherit the other's wait. The steward now refuses each attempt
as soon as it is sure to lose, and gathers for one with other units while it waits its turn.

**Which sites are stewards.** Any that could gather a balance in 400 ms used to qualify, and in a small cluster that let in sites such as gru. A loser far from such a steward, waiting for a
winner's word, was up to 65 ms late with no fault at all. Now no steward is over a quarter remoter than the best. Of seeds 1,001 to 5,000 without their faults, four were late in that way before and one is now, by 15 ms.
The stewards of `wan-12.json` are the same.

## A request that chases purchases
Of seeds 1 to 520, 13 had late answers with no fault at all. In the traces, a request waited for a recall of a minted purchase, lost those units to an
earlier request, and then waited for the next purchase, and so on.

| Option | Of those 13 seeds, late |
|---|---|
| The steward discounts late purchases, as far as their buyers are known to have kept them (`3270255`) | 13; 9 once asks were bound |
| **A site that knows of a race sends what it sells straight to the pool** | 3; none with the rules above |

One part of the first stayed: a minted request never waited for a later purchase. That could refuse 100 units while the balance went from 100 to 110 to 105, which `wrong_refusal` allows
and promise 4 does not. Now a purchase is discounted only for a request that the balance was already too small for. Seeds 1 to 600 without their faults still have no late answer.

The second also removed the steward's most delicate code. Sending *every* minted purchase to the pool would be simpler still, but one made just before a
cut is noticed could then not be spent where it was bought.

## Saying no within 200 ms
A refusal that comes after its caller was told to retry is kept for the retry (`LateRefusals`). The independent check found that a kept `cut_off`
outlived a top-up, with enough rights in the steward's pool. It is now given only while local rights are too few, and a minted ID's is kept only if it
took over 50 ms or was forwarded. A top-up at another site [now ends it too](bug-kept-refusal-after-a-top-up.md). `racers` had 11 late answers: 2 from a request that
waited for two rounds of borrowing, which now overlap, and 9 from an `id_reused` that was not kept, and so came too late for every retry.

## An ID sent again for more units
If the first charge has yet to reach the steward, and the balance *with that charge left out* is too small for the new amount, the answer is `insufficient`
and not `id_reused`. It is true, and `wrong_refusal` does not count it: we read a retry as the same ID for no more units. To rule it out, the steward would
have to hear from every site before each refusal, by way of the call for help so as to be in time. We put that at 2 to 3 bytes a request in `churn`, and did not build it.
It has since been [cured in another way](bug-insufficient-for-a-reused-id.md).
