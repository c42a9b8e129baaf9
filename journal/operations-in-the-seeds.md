# Fences, joins and changes of members in the random seeds

**Partly superseded** by [one procedure for fences and joins](reconfiguration.md) and [write-offs from totals](write-offs-from-totals.md): there is no census, and the checks allow less.

**Decision.** Each seed has a second scenario, in which a simulated operator follows `docs/operating.md` while the usual random load and faults go on.
It changes a site's members, adds a site, loses and fences a site, or does two or all three. `./escrow simulate --seeds N` runs both scenarios of each seed,
and `--operations` selects the second. A run with a fence is judged from the sites' own logs, against the limits that `docs/guarantees.md` lists.

**The problem.** The seeds never changed the cluster. `LostSiteTest` did, but with its own small load, which sent no ID twice, and with two kinds of fault.
So no random test met a purchase that is retried after a fence, and such a purchase was [credited twice](suspending-purchases.md).

| Option | Why not, or why |
|---|---|
| Draw operations in the existing scenarios | Every seed would take a new course, and those with a fence would lose the contract's checks and their count of late answers |
| Teach the workload's checker about fences | It sees only what callers saw, so it cannot know which answers of the lost site had reached another. It would have to excuse them all |
| Extend `LostSiteTest` | It would need a second copy of the load generator and the fault schedule |
| **A second scenario for each seed, on the same load generator and fault schedule** | The first scenario is unchanged. The price is the second run's CPU time |

## What a run does
- **Members.** One edit adds up to two nodes and retires up to three. Each node reads the file up to a second later than another.
- **A join.** Every site restarts its nodes one at a time with the new file, and then the new site starts. In runs with a fence it may start too early.
- **A loss.** The site loses power, or is cut off and goes on selling and spending. After the fence it is switched off, or its links heal and it must halt.
  Every own-ID purchase of the run is sent again at another site, before and after the operator blocks the unknown ones and reopens the accounts.

## What is checked
Without a fence, all of the contract's checks apply. The fault timeline takes a node that is not yet or no longer a member for a stopped one.
A site that has yet to join partitions nobody, and nor does a fenced one once every survivor has ended its census. Late answers are counted by cause, with or without a fence.

With a fence, the checks that read the logs go on: replicas agree, a majority has synced, no rights are made, and no `insufficient` is said while the surviving sites hold enough.
No purchase may be credited twice. `cut_off` needs a cut, among the survivors once the census has ended, and no charge may follow a refusal or a 404 that ruled it out (`RefusalsAroundFence`).
At the end, surviving sites must replay their yeses, and one site must redeem all that remains and the credit. `LossesBounded` holds each account to three bounds:

| Figure | At least | At most |
|---|---|---|
| `purchased` | The survivors' sales, and each sale of the lost site that was acknowledged in reach or whose record reached the steward or heir | All sales |
| Charged: `purchased` less what is held and written off | The cost of all IDs, less what the lost site paid and what a hidden duplicate could explain | That cost |
| Rights that are at no site | 0 | The transfers and grants whose records did not arrive, plus duplicates that the lost site was party to |

Three planted bugs show that the checks can fail: when they were written, `no-suspension` and `sale-untold` failed seed 1, and `duplicate-untold` seed 38.
A thousand of these scenarios take about 310 CPU seconds on a busy machine.

## What they found
**A steward that is lost in a join's census takes the other sites' sums with it.** In a census each holder hands its tally of sales and spending to the steward, and forgets it.
If the steward is lost before it has told its heir, that spending is written off as if it were unspent. 20 of the first 400 seeds showed it; in one, 3,908 units were written off where the lost site held 493.
Nothing is overspent unless the operator credits it. The guarantees had admitted this only after a second loss. They now state it for a join, and the check allows it only in runs where those records did not reach the heir.

It is not cured. A holder would have to keep each tally until the heir confirms it, and tallies would need numbers so that the heir counts none twice.
Having a join's census take no tallies is simpler, but fails when a join follows a fence or gives a lone site its first heir. Both were argued, and neither was built.

**A join made up a purchase** (1 of 1,500 seeds). A new site borrowed from a steward, which was lost before the heir had heard of that site. The heir's census wrote the new site's units off.
When the new site then reached the heir, a second census found them, and took them for a forgotten purchase: 63,587 units bought read as 66,511, and the write-off stayed too high.
Now a surplus first reverses a write-off that was made for the same fenced sites (`Losses`, and a scripted case in `FenceTest`). After a further fence it does not, since a forgotten purchase could then explain it.

**An ID was charged after a lookup's 404** (seed 2396, as first drawn). A new site was started during a cut, and a redemption there waited for the steward. The steward had not heard of that site,
so it polled only the others and said 404. After the heal it granted the request. Now a steward whose cluster file names a site that has not joined says `unavailable` instead (`Reads`, and a case in `FenceTest`).
Having the new site drop its waiting requests as it joins would have missed those that it had already charged.

**Four later faults** came from about 100,000 runs of these scenarios, on successive commits.
- Other sites ignored a retired node that had been elected, and said `cut_off` (12 of 8,000 seeds; see [security](security.md#retired-nodes)).
- An heir said `insufficient` for units that a new site had borrowed from the lost steward: before it had heard of that site (seed 30016153), and during that site's census (40015256). It now waits for both (`Site.mayMissANewSitesRights`).
- A new site acknowledged purchases that a steward with the old cluster file could never catch up with (40017412). It now withholds that answer until the steward has heard of it.
- A new site was started before the heir had the new cluster file, against the operating guide, and the steward was then lost (50013703). Nothing told the heir that the new site existed, so it said `insufficient`.
  Each site now announces how many sites its file names, and takes no frame from a newcomer until all members have announced it (`Listings`). Treating the newcomer as cut off meanwhile was argued away: its neighbours would say `cut_off`.
  The first version made two tests fail, and both were real. A newcomer that is kept waiting did not know that it was new, and acknowledged purchases; so the cluster file now says which sites are founders.
  (Having every site withhold purchases until it had heard from the steward needed no setting, but a review showed that it broke the contract for a founder that is cut off from the start.) And a newcomer that was lost before it had joined could not be fenced, which withheld `insufficient` for a day; it now can.
  A review found two gaps, each now a story in `FenceTest`. A lookup still went by the leader's file, so a later leader with the old file said 404 for a charge that the newcomer then made.
  And fencing the second of two newcomers made a member of the first, which the heir did not expect.

**Two more came from 12,000 seeds at `1e757f9`.**
- After a fence, a balance said that 230 units remained while the sites held 258 (81002328). The census had put a forgotten purchase down to hidden duplicates. `purchased` now never ends below what the sites hold.
- **Not cured: seed 81006426 fails.** A site of three retired a node, which was then switched off, and the other two lost power 63 ms later, with slow disks. They restarted with the old list of members, and waited for the retired node.
  No answer was wrong, and their status names that node. We have not checked whether `6394f50` does the same.

## Mistakes in the checks themselves
- An entry that refused a purchase, reopened its account and credited a copy was read as rights being made (seeds 40013497 and 40018526). A second reader found the correction as strict.
- The fault timeline counted a site's listed nodes, not its members, and so called a site connected that had no majority (40005032 and three more). A second reader agreed, but noted that the timeline now trusts the leader's list of members.
- An account can be listed twice among the losses, and a read of a balance can set rights moving. The audit now takes the first listing, and counts rights before it reads.
- A loan that has arrived is not yet safe: the holder may have pledged it back, in a record that is then lost.
- A lost steward may hold its own grant for a stale attempt, which is in neither its pool nor its holding (seed 31000519 at `61a77b61`: 12 units at no site, and 11 in flight).
  Prints showed that the twelfth had been held for 834 ms of the 1,000 allowed when the log of that site ended. `LossesBounded` now counts such grants as rights at the lost site. Adding them to the upper bound instead would have left slack.
- An entry commits on a majority of the leader's latest members, not of the committed ones. `SyncedByMajority` first used the wrong set.
- A caller that retries only at one node waits for ever once that node is retired. These callers now also try any node.

**Out of reach.** A run lasts under a minute, so it cannot show a fault that needs IDs to expire, such as the purchase that a join made up after a cut of a day. `core`'s random games cover those. No run loses two sites.
