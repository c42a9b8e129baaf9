# Refusing the loser of a race

**The problem.** The steward grants the last units to one racer and refuses the other. If a cut then stops the grant, the winner withdraws,
and the loser was told `insufficient` with the balance untouched. [The independent check](independent-check.md) saw such a race that nobody won.

**No design has it all.** On `wan-12.json` the winner's rights reach it up to 381 ms after it asked, and word of that needs up to 169 ms more to
reach the loser. So the loser must be answered before it can know whether the winner got them. If a cut falls just then, either the loser's
answer is wrong, or the winner must be charged anyway, which it cannot be told until the heal. We choose the second: it costs time, and no answer.

No route is short enough. Even if every holder sent its units straight to the winner, and the winner told the loser itself, racers at gru and sin
would need 338 + 169 ms of travel. **The contract names two physical limits, and this is a third.** The checks count these attempts as `late`, with the cause `race_cut_short`.

| Option | Wrong | Late | Undecided through a cut |
|---|---|---|---|
| Refuse at once (the design's) | Any race, as a cut begins | No | None |
| Wait for the winner's confirmation if there is time (`3270255`) | Far racers, as a cut begins | No | None |
| Always wait for it (argued) | No | Far racers, with no fault: up to 656 ms of travel | None |
| Never withdraw an ask (argued) | No | No | Every ask in flight |
| The winner vouches straight to the loser (argued) | No | No | Fewest, but 22 more messages for each loser on a hot account |
| **A site binds its asks when it hears of a race** | No | No | The racers': 135 attempts in `racers`, of 216,000 requests |

**How it works** (`Asks`, `LooseGrants`). Whatever gathers rights for one site also tells the others of the race: a call for help does for far
sites, and the steward's `Race` for the rest. Each replies that its asks on that account are *bound*, and will not be given up unpaid. That word travels
with the rights, so it costs no hop. The steward refuses nobody on the strength of a grant that is neither bound nor confirmed.
A site cannot tell whether the balance is nearly gone, so any two sites that wait on one account at once count as racers, except in a partition, where nobody is told `insufficient`.
Spin finds the wrong refusal without the rule (`-DNO_BINDING`), and so does the simulator (`hasty-loser`), whose check no longer excuses it.

**An empty account** hammered from many sites would have thousands of asks bound at every cut. So we tried not to bind the hopeless ones.
But a small top-up then makes winners of them, and a far loser waits for a far winner's confirmation. These are seeds 1 to 1,000 with their faults taken out:

| A call for help binds | Seeds with a late answer |
|---|---|
| No ask for as much as was last refused | 3 of 13 tried |
| The same, but only after a second of nothing but refusals | 24, by up to 106 ms |
| **Those too, where the two round trips to the steward add up to over 410 ms** | 2 of those 24 |

What was left came of one ID being sent to two sites at once, where each attempt inherited the other's wait. The steward now refuses each attempt
as soon as it is sure to lose, and gathers for one with other units while it waits its turn.

Binding only the pairs whose confirmation could be late would spare a quarter to a third of them on `wan-12.json` (computed, not built).

**What we got wrong.** For a time our check excused these attempts, and reported 27,842 of them in `faults`. A trace at a hundredth of that scale showed that none of its 667
was a racer: they were calls to sites without a majority, which the new excuse had claimed first. The excuse is gone.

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
