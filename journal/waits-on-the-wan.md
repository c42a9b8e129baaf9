# Which calls wait on the WAN

Status: current.

**Why it matters.** If 0.1% of the calls wait for another site, p99.9 is a wide-area trip, however fast the rest are. On `peak.json` about 0.095% do. **On `peak-10m.json` about 0.145% do, and no placement can bring that under 0.115%.**
The goal for redemptions was 0.06%, and they are still at 0.07%.

## Telling them apart

`bench` knew only the nodes' count of parked redemptions, which left out purchases and said nothing of single calls. Now the node that answers marks each call that was parked or forwarded, in the stream's `wan_tags`.
The report has both distributions, and each line of progress has that second's share and its slowest local wait.

A field in each reply would have changed the equality of every answer in the tests. Taking the slowest calls as the wide-area ones would have hidden exactly the local stalls that we look for.

## Who waits

These figures are calls in a million. They come from twelve real ledgers that exchange their messages at once, under the `small` and `low` groups alone. That takes 20 s a run, and agrees with the simulator on `peak.json` within 3%. The other groups add 13.

| | `peak.json` | `peak-10m.json` |
|---|--:|--:|
| Purchases, which need the steward and two witnesses | 250 | 250 |
| Refusals, which must hear every site | 298 | 897 |
| A `small` account's first redemption | 204 | 57 |
| Its later ones | 111 | 176 |
| Yeses of `low` accounts | 79 | 67 |

The `low` accounts ask for 6% more than they are topped up with. `peak.json` ends while they still live on their opening balances, and the longer run does not.

A first redemption waits when its account has under 100 units and was bought at another site. The best possible split of such a balance, computed from the workload's own distributions, still makes about 180 wait.

## What we tried for the yeses

| Change | Yeses that wait on `peak.json` | `churn`, % of yeses | Kept |
|---|--:|--:|---|
| None | 394 | 5.81 | |
| One request outweighs the buyer | 390 | | No |
| And the sites where the account has never been seen | 361 | 7.01 | No |
| And a first large request does not set the size of a lot | | 6.61 | No |
| Refill for a fifth of the present gain, alone | 358, for twice the transfers | | No |
| The first three, and refill for half of the gain | | 6.87 | No |
| Expect fewer large requests | 449 | | No |
| A smaller reserve in the pool | 404 | | No |
| Know which sites buy for others | 345 | | No |

`churn` ran once for each in the simulator, at scale 0.01. Its demand roams, so whatever trusts an account's first site helps `peak` by 8% and costs `churn` 14 to 21%.
The last row looked the best, until we saw that it cannot be learnt in time: every account is placed before the first redemption shows who spends.

**The lever that remains is the refusal.** On `peak-10m.json`, 68% of refusals are at a site that has refused the same account since its last purchase, for more units than it then had left.
Repeating those under a lease would bring the whole share to about 0.085%. Each purchase would first have to revoke the lease, and only minted IDs could use it. It needs a clock, so it belongs in [the model](ledger-model/Model.java) first. It is not built.

## The seconds in which over 1% waited

An earlier profile had three such seconds, of 107 to 147 ms, and guessed that a busy account had run out of local rights.

- **They did not recur.** In six runs of four sites on real processes, no second had over 0.08%. Local waits of up to 107 ms did occur. In the simulator, 500 s of the busy accounts had no wait at all.
- **One cause can be made to happen.** If a site was out of reach when a purchase settled, the others got its share. Until the review two minutes later it was lent only a few seconds of its pace, and a jump in demand emptied that.

Now the steward keeps the even share of a member that is out of reach and holds nothing, and lends it at the account's next use after the heal (`Shares`). That needs no new state, where a mark on the book would have needed a column and a recall from every site.

| Calls that wait, when sin misses the purchase and the account later jumps to its peak (simulator, one run each) | Before | After |
|---|--:|--:|
| Four sites, sin cut off for 5 s | 299 | 25 |
| Four sites, sin paused for 2.5 s | 263 | 25 |
| Twelve sites, sin cut off for 5 s | 25 | 25 |

The 25 are sin's first calls. The earlier seconds came minutes into their runs, after a review would have mended this, so they probably had another cause. The lines of progress will show whether the next one is local.
