# The console

Status: current.

**Problem.** Show the whole cluster from any node, most of all during a cut, at no cost to the calls.

**The browser asks every node.** The other way, argued and not built, was for the serving node to
gather the rest over its links. It would be blind to the far side of a cut, which is the thing to
show, would die with that node, and would add wide-area messages. The price is that the browser must
reach every node, and that nodes must allow cross-origin reads. A page asks at most 100 nodes a second.
A node that dies takes its last counts with it, so the dip in the chart is deeper than the real one.

**Hot accounts** are sampled more sparsely as a node gets busier, about 2,000 samples in 3 s, into 128
counters. A fixed rate of sampling would miss a person's few requests, or else take a lock thousands of times
a second (argued). A loop of 20 million calls over log-uniform accounts took 13 to 17 ns of CPU a call,
at both 33,000 and 400,000 calls a second of the sketch's clock, on one thread of a busy machine.

**Rights** come from each site's local view, since a global read crosses the wide area and may move what it
looks at. We first drew them as a stack. It showed 15,000 units where about 10,500 existed, because
a transfer fell between two sites' reads. That looked like the one thing that must never happen, so they are lines now.

**The demo's buttons** call its control port, whose number comes in the link's fragment with the token.
A node has no code to cut or kill anything.
Buying and redeeming go the same way, so nodes still refuse a page from another origin any write.

## What a trial in a browser found

The page failed two of six operators' jobs. Most of its faults had one cause: it drew "not known" as a value.

| Fault | Cause | Remedy |
|---|---|---|
| A silent site was plotted as holding 0, and an offline browser showed every node as down | No answer was drawn as zero, or as the node's fault | The line has a gap. If no node answers, none is blamed |
| A frozen leader inflated the rate | Its last rate stood for the 2.5 s until its poll timed out, while its callers were counted again elsewhere | The time by which a poll is overdue counts as idle. A shorter timeout would have called far nodes down (argued) |
| A cut link looked healthy | `reach` says `up` if a third site relays, which is right for the ledger | The leader also reports `relayed` |
| One cut-off site made all sites red | Each site listed its own cuts | A cut is the trouble of the side without a majority of the sites |
| "Every site is well" while every token was bad | It read five results of redemptions alone. Nodes did not count gRPC's refusals of tokens at all, since those come before a call is read | Nodes report every kind and result, with a kind `unread`. One failure for 20 successes is a site's trouble |
| A node that needed an operator was "catching up" | Readiness was a boolean, and each reader guessed the cause | `Readiness` names it once, for `/readyz`, the log and the page |
| Labels were 6 px high on a phone | Drawings were 600 units wide and scaled down | A unit is a pixel |

**An account's totals** need a global read, which the page had avoided. It now makes one every 2 s, but only for an account that a person has chosen, or in the demo.
Following the hottest account in that way would put such a read on the busiest account from every open tab.
"The books balance" mostly says that every site has replied and no IDs are unchecked: a node works out `redeemed` from the other figures, so the sum is no independent audit.

**Units sold and spent** are counted where replies leave a node, with one addition for each reply. Counting them in the ledger would also catch a yes that is lost on its way,
but only the leader could report them, so each election would lose or repeat some (argued). Neither is exact, and the documents say so.

**`promtool` objects to a name with `milliseconds`,** and the previous release documented one. Serving both names kept the objection, so `alerts.yml` now records the old name from the new.
