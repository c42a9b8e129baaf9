# What only a lost site knew

Three faults remain after a fence. Each has a test in `SurvivorsKnowledgeTest` that is expected to fail. All rest on one fact: the survivors see the same history
whatever a site does between being cut off from all of them and being destroyed, so they must answer alike in each case.

**A purchase that such a site acknowledged is forgotten.** The contract has the site that a minted ID names decide it "even when cut off", and allows `unavailable` only if the deciding site is out of the caller's reach.
So the site must say yes while no copy can leave it. Its units are then missing from `purchased` and from the write-off.

**An own ID that only such a site charged is new again.** The contract has it decide the ID from its own rights. To the survivors the retry is the same call as a first attempt under an unused ID,
which an empty account must refuse within 500 ms, and any other must charge. The first charge is in the write-off, so a full credit makes it good.

**A lost steward's accounts take no new own-ID purchase until an operator reopens them.** One site decides those purchases, and it must say yes while it is cut off. The heir then cannot tell a new ID
from the retry of one that was credited and spent. A yes may credit it twice, which overspends. A refusal is wrong for a new ID. That leaves `unavailable`, until the operator brings the payment records.

**What was tried against these arguments.**

| Idea | Outcome |
|---|---|
| Wait for a second site whenever one is in reach | [Built](bug-purchases-of-a-lost-site.md). It confines the first fault to a site that is alone |
| Tell the heir of the steward's own IDs, and ask the survivors for theirs | [Built](bug-ids-after-a-stewards-fence.md). It confines the second to IDs whose report had not left |
| Skip the suspension if the steward was connected until it died | The survivors cannot tell a site that died from one that was cut off and died later |
| Let a steward that is alone credit no own-ID purchase | It would end the third fault, and the first for own IDs. But the deciding site would then leave its own callers undecided in every cut, which the contract forbids, to guard against a loss that may never come |

**Two losses** could likewise take a holder's IDs with its steward, or a steward's IDs with its heir. That is [cured](bug-ids-lost-with-two-sites.md). A purchase [goes to every site](bug-purchases-of-a-lost-site.md#two-losses), so it is lost only with all that it has reached.
The first argument holds for any group of sites: one that is cut off from the rest must say yes, and can leave no copy outside.
`aPurchaseOutlivesItsSellerAndItsWitness` has two sites that are cut off from all others from before the purchase until their end, and is expected to fail.

**An independent attempt to break it** could not refute the three arguments. They did not cover the IDs that a steward charged
while only its heir was cut off, which [now have a witness](bug-ids-after-a-stewards-fence.md). The third rests on reading the contract's "one site per account" as a site that must decide in a cut.

It also found a fourth fault on real processes, twice in one run of `testing/blackbox/run --seed 84201 --duration 60 --lose steward --cut-first --cut-in-census`. A steward refused the loser of a race on the winner's promise not to withdraw.
If a cut caught the grant and the steward was then lost, nobody won, and the units were written off.
That is [cured](racers.md#when-the-steward-is-lost): the loser's site now carries a copy of the grant.

## What two losses take needlessly

**An independent attempt to break it** could not refute the argument for a group of sites that is cut off. But the argument does not cover sites that were connected, and it found three such cases. The two that concern redemptions' IDs are [fixed](bug-ids-lost-with-two-sites.md). The third has a test in `SurvivorsKnowledgeTest` that is expected to fail.

| Case | What would cure it, and has not been built |
|---|---|
| A seller and [both of its witnesses](bug-purchases-of-a-lost-site.md#a-second-witness) are destroyed after the yes, and before a copy has reached a fourth site. The copies take the bulk lane, so after a cut that can be minutes | The yes could wait for every site in reach. Each purchase would then take the longest round trip, and every change of leader anywhere would hold up all sales |
