# Moving a slot, and retiring a site

Status: current.

The only way to close a site was a fence, which wrote off 6.7 of 20 million units in one trial, and suspended a steward's purchases until an operator reopened them. The model already had moves. But it has no pools, pledges, aliases or credits, and the ledger assumed in a dozen places that a former steward is dead.
Unless a figure is given, the options below were argued and not built.

## What becomes of the old pool

| Option | Outcome |
|---|---|
| Send the books and pools to the new steward | It needs a new message, and a moment with no return in flight. That was the census |
| Drain the pools, and let a fence change the steward | Holders return rights to a steward until they hear of the fence, so those in flight are written off |
| **Grant each pool to the old steward's own holder** | The remainder is a sum of totals, so it does not care where rights are. The new steward recalls them as from any holder |

## Who may move a slot

The model gives all lists one version, and lets any site raise it. With several slots, two operators' moves would then undo each other. So each slot has its own version, which only its steward raises.
A slot can still come back to a site, by a second move or a fence. Forbidding that would not have covered the fence. So loans are counted for each pair of holder and pool, for ever, and a returning steward's book needs no reset.

## What becomes of a retiring site's IDs and holds

| Option | Outcome |
|---|---|
| Hand them to another site | Minted IDs, tombstones, refund totals, holds and timers would each need a transfer and a forwarding rule |
| Leave at once, as after a fence | Minted IDs stop replaying, refunds are written off, and no lookup can say 404 for a period. An operator can still choose this, with `fence` |
| **Stay a member until they have expired** | It needs no rule at all. The machines run for 30 more hours |

The last step is a fence that the site gives itself, so the model needed no change: it already has fenced sites that run on. Whatever a race could still send there is written off and not miscounted.
That step is the operator's and not automatic, because the ledger cannot know whether the feed has been copied.

Two sites can be told to retire at once, or the only other one can be lost. So when every member is retiring, none is.

## What reading and the tests found

- A node marked a caller's own-ID purchase as made at the *founding* steward. After a move the new steward would have taken that living site for the forwarder, and answered without a witness.
- Copies of an entry's sales skip their steward, and were sent at the entry's end. A move in the same entry would have kept an ID from the one site that needed it.
- The token alone is not enough after two moves, since the first steward's IDs take another lane than the second's token.
- A message that was passed on for a lost site was kept again by each receiver, so every reconfiguration multiplied the copies. Fences were too few to show it. With moves, the oracle ran out of memory.
- A fenced site's refunds are estimated from the members' records. For a retired site the estimate differed from its exact totals in 2 games of 2,000, and made write-offs of 1 and 2 units. Retired sites are now left out of it.
- Each steward notes which write-offs its own feed has listed, so a new one would have listed them all again. After a move it now takes them as listed.
- The archiver records a gap at every fence, which would have left that month's statements incomplete. A closed site now states its feed's last number, and an archive that has reached it records no gap.

## Adding a site without restarts

Only the table of links and the leader are sized by the number of sites. The table now grows, and keeps its proofs of cuts. Growing a leader would have touched its links, its inbox and its detector in mid-term. A planned hand-over already works between nodes with different files, so a leader hands over instead. A site of one node has no successor, and still needs a restart.

## What callers notice

150 seeds of `escrow simulate --moves`, with up to eight moves each amid random faults, gave no wrong answer. But 48 had late answers with no fault near. A move ends the open asks as `unavailable`, and the new steward refuses nothing until every member has restated.
At 2 million accounts a restatement takes 250 round trips or more, which was not measured. A barrier makes each member report the account that it names, so a steward could refuse without waiting for the other accounts if no site has been fenced. That would need its own proof in the model.
The larger cause [turned out to be the index](bug-a-move-fetched-ids-too-late.md).

Every fourth seed now has refunds and a fence, with moves among the survivors. 60 such seeds gave no wrong answer. Only the oracle loses a site that has given or got slots.
