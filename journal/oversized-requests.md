# A request for too much leaves the rights where they are

**The problem.** To refuse an own ID, a steward first recalled every right, in case some site had charged that ID for fewer units. One job that asked for too much, five times a second,
left a site that was then cut off with none of 50 million units.

The [read barrier](read-barriers.md) and the duplicate index answer that question, so nothing is recalled for a claim that all of the account's rights could not pay.
But a far asker also sends `Help` before anyone knows that the request is too large, and each holder then offers all that it has. `UnneededOffers` lends those units straight back.
Placement alone would return only what each site is about to spend.

That leaves a gap of one round trip for each request, so askers must also learn not to call for help. These figures are from the simulator, with 12 sites, 20,000 small requests a second on one account,
and two oversized requests a second from random sites:

| Version | Calls that wait on the WAN | p99 | Transfers per 1,000 calls |
|---|--:|--:|--:|
| Before | 33% | 245 ms | 365 |
| Offers go back, and a refusal tells its asker the remainder | 2.9% | 226 ms | 45 |
| Offers go back, and the steward tells every site the remainder (shipped) | 0.6% | 6.5 ms | 10 |

The second version was the plan. It failed because each site had to learn for itself, by moving the rights once. It also stopped calls for help on empty accounts, and those make far sites bind their asks.
So the hint became a message of its own, `Remainder`. It is sent only once rights have been moved in vain, is corrected when the remainder rises, and lapses ten seconds after the last refusal.

**What remains (argued).**
- A first oversized request, or one after a quiet ten seconds, still empties far holders for a round trip. A cut that begins just then strands their rights at the steward.
- While an account's requests are being refused, its fresh purchases go to the steward with their news, and placement lends them out again.
- A request that a top-up has only just made possible may be sent before the correction arrives. It then takes four hops instead of three.
