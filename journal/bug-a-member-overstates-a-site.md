# A member can hold another site back by overstating its size (open)

**Who found it.** A review of [whom the service trusts](edges-of-the-promises.md#whom-the-service-trusts).

**How it shows.** A node believes any member's report of its site's size, and is suspended if the report names nodes that it has not heard of. Until it is dismissed, a retired or fenced machine is likewise heard by a node that is catching up.

**Why it is still open.** We weighed three cures, and built none.

| Cure | Why not |
|---|---|
| Believe a site's size only from that site | Nodes that were restored from old images may know no address of their own site that is still in use. Another site's report is then what keeps them from spending again |
| Require two far nodes to agree | It loses that guard when one far node is in reach. The liar could still send rights or news of a fence in its site's name, which is worse than a suspension |
| Dismiss machines within `retire` and `fence` | Those commands have neither the authority's key nor a way to hand files out. They print the step |

**Test.** `PeerNetworkTest.oneFarNodeCannotOverstateASite` is expected to fail.
