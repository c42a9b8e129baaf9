# A verdict for the retry

**Decision.** A site that sees a slow attempt retried asks every member, with each retry, whether the account has changed. A later retry is then refused in one round trip, where a fresh refusal takes three hops (`Rechecks`).

## The problem
A refusal goes from the asker to every member, on to the steward, and back. On the 12 sites' network the travel alone takes over 340 ms for 23 of the 60 pairs of a site and one of the five central stewards, and up to 385 ms.
Each retry began that anew, so a caller who waited for 350 ms never learned `insufficient`.

## What a repeated refusal needs
Between the first refusal and the retry, any member may acknowledge a top-up, a refund or a returned duplicate, close a hold, or charge the same own ID for fewer units. So the asker needs each member's word from *after the retry was sent*.

Without an assumption about time, only a message that the retry has caused can show that. It takes a round trip and three commits, and `gru` and `sin` are 338 ms apart. **So no design without such an assumption meets 350 ms there,** unless top-ups wait for the asker.

## Options
`testing/models/recheck.pml` has the first five, and Spin finds a wrong refusal in each.

| Option | Verdict |
|---|---|
| Keep the refusal for a while (`BY_TIME`) | Wrong after any top-up |
| Ask only the steward again, since sellers wait for it (`STEWARD_ONLY`) | A seller that has given its steward up does not wait, and no charge does |
| Compare only the members' totals (`NO_CEILING`) | Misses a released hold |
| Take the first marks only from the members (`NO_FIRST_FROM_STEWARD`) | The steward's own barrier can reach a member before the asker's question. A charge in between is in the first mark, but was never compared. **This was our first design** |
| Take them only from the steward's books (`NO_FIRST_FROM_HOLDER`) | The mirror image: a report can reach the steward before the question |
| Have members push notices, as in [a partition](bug-kept-refusal-after-a-top-up.md) (argued) | Needs state at every member, and a hook in each path that frees units or charges an ID, the plain lane included. A path that is forgotten gives a wrong answer |
| Hold back top-ups under a lease (argued) | Needs only clocks' rates, but slows the top-ups of just those accounts that are empty |
| **Poll totals that only grow, from the members and from the steward's books** | Members keep nothing, and the steward's rules are unchanged. The model holds |

## The assumption that we took out
The first version met 350 ms at all 12 sites. It sent a recheck every 20 ms, and for a member over 280 ms away it also counted one that had left up to a quarter of `rtt_ms` before the retry.
That rested on a packet's least delay. A route with most of its delay on the way back, or a stopped clock that a delay hides, could then have refused a caller just after a top-up (`EARLY_COUNTS` in the model). No fault may excuse a wrong answer, so only a retry's own recheck counts now.
That also removed 50 messages a second to each member. [The patch](a-verdict-for-the-retry.patch) brings the assumption back.

## Watching only where distance is the cause
At first any slow attempt's retry began a watch. Over a slow and lossy link the watches' messages then held up the verdicts themselves: 89 of the 400 `LOSSY_STEPS` seeds had an unexplained late answer, against 61 without watches.
Now a site watches only if the cluster file's round trips make three hops take 300 ms, and longer than one round trip. That sample is back at 61, and the oracle's games still repeat 244 refusals.

## Results
In the simulator, with all 12 sites, three nodes each and four different stewards, 40 of 48 callers learn `insufficient` within three attempts (`ImpatientCallersTest`). **The eight at `gru` and `sin` never do, which is a miss.** `jnb`, whose farthest site is 322 ms away, is just in time.
With the assumption all 48 learned it. On real processes that version refused 80 of 80 callers within 1,288 ms, against 2 of 40 after 10 s before it (one run each). The present one has not been run there.

The oracle already judged each refusal as of its own attempt's sending, so it only had to learn to count the repeated ones. Its games gained callers who retry amid top-ups, refunds, releases, cuts, moves and reloads. In 400 games it judged 796 repeated refusals, 177 of them amid holds, and none was wrong.
Those counts are the first version's, whose assumption the games did not reach. With the ceiling, the ticket or the own IDs' position left out of the rule, the games found a wrong refusal at seeds 62, 3 and 0.

## Cost and limits
Each entry with a watched retry sends one message to every member, and gets one back.

- A site watches 24 requests at most, so a flood of retries adds no more than that. The others are served as before.
- Any credit to the account ends a watch, however small. For an own ID, so does any own-ID charge. So an oversized request on a busy account still needs 500 ms, or a minted ID.
- A pause of over 4 s between attempts starts the count again.
