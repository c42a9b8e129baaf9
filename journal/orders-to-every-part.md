# An order reaches every part or none

**The problem.** A fence, a move, a drain and a removal cannot be undone, and each part decides them in its own ledger. [One part's refusal left the others changed](bug-refused-orders-acted.md), and an order that met a dead team waited for an operator to repeat it.

**The design** has two halves, and neither adds to what is logged.

1. The node that takes the order asks every part what it would answer (`Ledger.rehearse`, which is the first half of the real decision). Any objection ends the matter.
2. Every two seconds the sequencer reads each part's `Standing`. A part that lacks another's order in two rounds running is given it (`Finisher`), and after five rounds an alarm quotes its objection.

An objection can still arise between the question and the order. The answer is then `unavailable`, never a refusal, and the second half finishes the order.

| Option | Verdict |
|---|---|
| Two-phase commit, with a prepared state in each ledger | A prepared part would have to hold off fences, or break its word. A coordinator's death needs a timeout. Not built |
| Log the order in the shared log | It needs a new item, a rule for when it ends, and does nothing for clusters that are half done already. Not built |
| Let part 0 decide, and force the others | A move must not pass a part's blocked IDs, so the others cannot be forced. Not built |
| Compare the parts' states | Chosen. A new sequencer needs no handover |

**Details that took thought.**

- Different stewards do not say which part is behind. The slot's version does, and the status lacks it, hence the new errand. Moves and drains are followed only while all parts have the same roster, since a fence changes stewards too.
- A fence does not wait for a part that is down, since it is for emergencies.
- If the fenced site returns before the last part has the fence, that part would refuse for ever. But the site's first part is told of its fence, [which silences the whole site](bug-stopped-site-serves-on.md), so it is soon cut off again.

**Limits.** The two errands exist from version 14. Before that, only the parts that the node runs are asked, which is all of them in a site of up to ten nodes.
If the last two sites are drained at the same moment, each can take the order in different parts, and the alarms stay until a site is added.

**Cost.** An order takes one more round trip within the site, and the sequencer sends one small message for each part every two seconds.
