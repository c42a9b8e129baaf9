# A charged ID was told `insufficient`

The fix that is described here has since been replaced by [read barriers](read-barriers.md).

**How it showed.** An own ID was charged at one site, and at once sent to another for more units than the account had. The answer was `insufficient`, which says "not charged", where `id_reused` was owed. The checker had been taught to allow it.

**The cause.** The steward refused anything above its ceiling at once. An unreported charge keeps the ceiling high enough for a retry of as many units, but not for more.

**The fix** (`Steward.serve`). For an own ID of more than one unit, the steward recalls every right, and refuses only when the ceiling has come down to the pool. No site can then have an unreported charge.
Such a request now takes the path of one that is just under the ceiling. While the account is being topped up a `Drain` has its sellers send their units along. An empty account, a single unit and a minted ID are refused as quickly as before.

**Not chosen.** Polling the holders would leave their rights in place, but takes four hops, which for far sites is over 500 ms.

**Tests.** `LateDuplicatesTest.whileConnectedAChargedIdIsNotToldInsufficientForMoreUnits` failed before. `AnyViewsTest` and the checker's `WrongRefusal` no longer excuse it.
On real processes, `testing/blackbox/spot reused_id_at_another_site` now holds.

**What it cost.** Such a refusal takes three or four hops instead of two, and draws the account's rights to the steward, so its other calls wait on the WAN until they are lent again.
After a cut it waits for all of that account's IDs, and not only for those that could cover it. `./escrow simulate workloads/racers.json --nodes 3` went from a median of 160 ms to 163, and from 189 late answers to 193, all of racers caught by a cut.
Of seeds 1 to 120, 18 had a late answer, against 20 before.

**An independent attempt to break it** found a stall. Minted purchases that followed each other within a round trip always left some right outside the pool, so such a request was `unavailable` for as long as they went on.
In a simulation of twelve sites, five purchases a second at each of three were enough. `Drain` cures that, and every site then had its refusal within 360 ms (`LateDuplicatesTest.aNewIdIsToldInsufficient…`, which fails without it).
With 60,000 redemptions a second on one account, ten such requests a second made 71% of the others wait for the steward, and none late.
