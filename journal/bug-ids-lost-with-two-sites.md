# Own IDs were lost with two sites

**Superseded** by [charge streams](carrying-charge-streams.md).

**How it showed.** Independent testers and a review found four ways in which a retry was charged again, or told `insufficient`, though its first charge was old and other sites had been in reach.
1. A holder was lost with its steward.
2. A steward was lost with its heir.
3. An heir that had charged an ID before it inherited was [lost long after its steward](bug-ids-untold-to-a-new-heir.md#ids-from-before-an-inheritance).
4. A steward was lost after its heir, and before it had told the new one of its earlier IDs.

**What the promises require.** An ID is paid for once, and its retry is never refused, for a retention period and after any fence. Only what [no survivor could have known](bug-what-only-a-lost-site-knew.md) is excused.
Two lost sites that were connected could have told a third, so each ID must be at three sites soon after its yes, and at three again after each loss.

**Cause.** An ID was at two sites, and only a steward's own IDs were ever copied again.

**Fix** (`Keepers`).
- The payer sends each own ID to one more site, a *keeper*, and to two while the steward is cut off. The ID picks it among the sites in reach, so the load is even and falls no harder on stewards than on the others.
- Copies leave in rounds, from a spool, and a round waits until the last has been confirmed. A keeper that is cut off meanwhile, or takes nothing for 15 s, is replaced. What had too few keepers is sent again when another site comes into reach or joins.
- Every site lists the own IDs that it knows, since the store cannot. After a fence it copies again its own, and those of lost payers. The receiver drops what it has, so repeated fences do not multiply them.
- A keeper answers an heir's inquiry, and a census's recount, for a payer that is lost. It answers an inquiry for one that is cut off too, since two sites that are lost together are fenced one after the other, but the heir [holds that reply until the fence](bug-duplicate-returned-twice.md).
- It does so only if the steward under which the ID was paid is lost. One that lives may yet get the payer's own report, and would return the duplicate twice.

This replaces the resending to a new heir, and the heir's separate record of its steward's IDs.

**Tests.** `SurvivorsKnowledgeTest.aHoldersIdOutlivesItAndItsSteward`, `aStewardsIdOutlivesItAndItsHeir` and `anIdThatAnHeirChargedBeforeItInheritedOutlivesIt` were expected to fail.
`KeepersTest` has the fourth case, keepers that fail, retries before and between the fences, and a game that loses five of six sites, one or two at a time.

**Cost.**
- Each own ID takes 18 more bytes on a link, and one more stored record with its filter. Each of its three sites lists it in about 17 bytes. So the cluster's disks need about 90 bytes for it, where they needed 25 to 42. That is by arithmetic, and was not measured at full scale.
- After a fence every site sends its live own IDs again, at up to 2,500 a second for each other site, and the receivers look each up. For a busy day that takes hours.
- `RecoveryTest`'s waits stay within their limits, but its simulated disks now hold 3.3 GB, so the simulator's tests may use 40% of the machine's memory instead of 25%.
- The formats of messages and checkpoints have changed.

**What failed.**
- An earlier attempt sent each ID to the heir at once, and kept one record for it. A holder's copy then hid the steward's own payment, so a duplicate stayed paid twice. There is now a record for each payer.
- A keeper's reply first gave no upper bound for its age, as a lost steward's had not. The heir then took an earlier use for the same payment, and missed a duplicate (`ReusedIdsInAnyOrderTest`, seed 31).
- The copies kept a link's window for IDs open, so a census flooded a link that had just become slow (`LostSiteTest`). That window now starts afresh when the roster changes.

## What remains

**Three sites that are lost together** take the IDs that only they had (`KeepersTest.anIdOutlivesThreeSitesThatAreLostTogether`, expected to fail). Only a copy at every site cures that.
We built it, and that test passed. But every node then stores the whole cluster's own IDs. For `peak`'s 228,000 a second, at an average of 120,000, `escrow size` asks for 24 GiB of memory and 460 GB of disk on each node of even the smallest site.
The customer's small nodes would fill, and turn callers away every day, so it was not kept. It also raised the wide-area traffic from 205 to 301 bytes a request. Fewer losses are enough while a copy is on its way, since a yes from local rights waits for no other site.
A site sends at most 10,000 new IDs a second for each other site, so a busier one falls behind.

## A steward that never got the report

A steward that lives asks no keeper. So an ID was new again if its payer was cut off from that steward until it was lost, though other sites had copies. That was found while writing the tests above.
After the fence the keepers now send a lost payer's IDs to their steward too, which replays them to any site that asks. `KeepersTest.anIdOutlivesAPayerThatWasCutOffFromItsStewardAlone` fails without that.
It costs the steward a lookup and a record for each such ID, and for a retention period a lookup for each ask. A retry that comes before the copy is still refused.
One that a site pays from its own rights is not returned, since the first charge never reached the books, and is in the write-off.

**An independent attempt to break it** on real processes found that a keeper's word could have [a duplicate returned twice](bug-duplicate-returned-twice.md), and that a survivor's void payment was forgotten.
While 1.3 million IDs were being copied again after a fence, no balance or refusal took over 320 ms. A site with no callers, no accounts and a disk of 76 MiB was filled to the second level by other sites' copies, and turned its own calls away until those expired. The others were unharmed.
The replay by a steward that never got the report was only read. So was the change to `LongBacklogTest`, which is as strict: its limits on open files and on the loop's work still count the new list's files.
