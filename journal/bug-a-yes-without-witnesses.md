# An acknowledged purchase or refund was lost with its site

Status: current.

**Who found it.** A review. Release 1.0 admitted it, with [an argument that no design could avoid it](bug-what-only-a-lost-site-knew.md).

**How it showed.** A site said yes to a purchase or a refund while it was cut off, and was then lost. The survivors' books lacked those units. With one witness, the same took two lost sites.

**The cause.** The argument assumed that a cut-off site must sell. Only our own contract said so, and the customer asks only that it redeems.
So the yes waited for just the witnesses that were at hand: none if the site was alone, and one if the second was slow or far. A minted ID's refund waited for at most the steward.

**The fix.** From protocol version 12, a yes needs two other members, or one in a cluster of two or three (`Roster.witnessesNeeded`). A site that has proven too many others cut off records nothing, and answers `unavailable` at once.
A call that a cut catches on its way stays recorded without an answer, and may be spent. So the suspension and `escrow reopen` remain.

Raising the count was not enough. A search for other ways to a yes found five.

| The yes | What it needs now |
|---|---|
| A minted ID's refund | Its site sends its sum of such refunds to every site in reach. After its fence they restate that sum, and the steward adds what the lost site's last totals lack (`RefundedInAll`) |
| A new steward's replay or lookup of a former one's purchase, of which it may have the only copy | It finds witnesses of its own, once. So does a site with a sole copy from version 11 |
| Two sites forward one purchase, and the seller releases both on one's reply | Each is released only on another site's reply |
| A witness replies, and is fenced before the yes | Only members count |
| A refund of 4 is answered with the total 8 of another call, whose order has not left its site | The call orders the higher total itself, and waits for those replies. The oracle found this, in 8 of its first 500 games |

**Options that lost.**

| Option | Why |
|---|---|
| Let a cluster of three always say yes on one witness | It was built first, and made such a cluster less safe than under version 11. It still waits for both while both are prompt |
| Send the payer's whole totals to the witnesses (argued) | A witness that has just become the steward must ignore a member's totals that come outside a report, and would yet have replied |
| Wait for every site in reach (argued) | Each purchase would take the longest round trip, and any site's election or full disk would stop all sales. So a seller and both witnesses can still be lost together, which is beyond the fault model |

**What it cost.** These figures are computed. No redemption does more work.

- A lone site neither sells nor refunds, and nor does a side of two in a cluster of four or more. In a cluster of two, any cut or outage stops both.
- A purchase waits for its second-nearest site in reach. In a partition, one that takes over 150 ms is `unavailable` at first, and its retry gets the yes.
- A minted ID's refund takes that round trip too, and two small messages for each site in reach. Each site keeps two small rows for an account that has had one.
- A repeat of a refund needs witnesses again, and one with a lower total takes a second round.

**Tests.** `EnoughWitnessesTest` has the stories. The oracle looks into the other ledgers at every yes (`TrueCopies`), and `one-witness-is-enough` is planted for it. At first it also failed the replay of an old yes after its witness had gone and a site had joined, which breaks no rule. It now leaves those out.
The model has the rule too. It passed 6,000 games, and caught a witness too few in game 0 and a fenced witness in game 1526.

**The checks** allow one more `unavailable`: in time, for a purchase that has had no yes, whose deciding site reaches too few others. They already allowed it for any refund in a cut.
Stories that sold at a lone site now have witnesses on its side, or let the cut catch the purchase. Those that are about a yes with too few witnesses run under version 11.
