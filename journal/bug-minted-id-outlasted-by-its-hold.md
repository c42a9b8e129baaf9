# A hold outlasted its minted ID's record, and a minted ID outlasted its hold's

**Who found it.** A tester, on real processes, with a retention period of a few seconds. One of the two cases also came up in that tester's random run.

**How it showed.** No fault was needed.

- An ID was held and also redeemed. Once the redemption had been forgotten, the hold's capture charged the ID a second time. A hold may last a week, and a record lasts 27 hours. A cancel was forgotten in the same way.
- A hold was released and forgotten, and its ID was then `expired`. After the retention period was raised, the same ID made a second hold. By reading, the tester expected the same of an ID that was minted ahead of time under a short period, and a test confirmed it.

**The cause.** Holds and redemptions lie in two stores, each of which forgot by its own age. `Holds.capture` took "expired" for "never charged". And only redemptions added their minted times to the spans that stay expired for ever.

## The fix

It is in version 12 (`HeldIds`, `IdUse`).

- A new hold looks up its ID's record, and carries what it finds in its timer. If there is no record, it stores a *marker* under the ID's key. A redemption or a cancel reads that key anyway, so it sees the marker and tells the hold.
- The marker is a record like any other, so its time joins the forgotten spans. No hold's record is forgotten before the minted IDs of its second.
- A hold from version 11 has no marker. While any such hold is open, its site forgets no minted ID, unless its disks run low. An extension gives the hold a marker, so this ends within a week. The times that such holds may have had stay expired once they have been.
- Version 11 may already have forgotten the charge of an open hold's ID. Nothing can tell then, so the capture is `expired` if any ID of that time has been forgotten. The hold can still be released.

| Option | Why it was not taken |
|---|---|
| Refuse every capture of an expired ID | A job of two days could not be billed |
| Keep all minted IDs for as long as any hold is open | One hold that is extended for ever would fill the disks |
| Have every redemption look for a hold | It doubles the lookups of the busiest path, for a case that is rare |
| Look the ID up when the hold's timer fires | That reads the disk on the node's thread, and without filters in a sliced site |
| Store the record again with each timer | A refund's total counts only if it is no older than its charge, so a refund could be paid twice |

**A trap on the way.** The keys that an entry looks up are part of the log's format, though no entry lists them. Each replica derives them, and takes any key that the findings omit for a new ID.
Had the hold's extra key simply been added, a follower of this release would have cached "never charged" from a leader of 1.0. So nodes always look the key up, but cache it only for an entry of version 12 (`EntryIds`, `IdPrefetch.of`). The leader caches from its own list, and needed the same rule.

**What it cost.** A minted hold takes one more lookup and one more record. A minted redemption takes one more look at a cached key, while its site has open holds. A redemption of a held ID reads the hold and its timer on the node's thread.
After an upgrade, a site keeps its minted IDs and closed holds until its last earlier hold has closed or been extended. None of this was measured.

**What was left alone.** An own ID is new once it is forgotten, so a capture that comes later than that is charged, as the contract says. A capture that adds no charge is a replay, and like any replay it does not renew the ID's record.

**Tests.** `HeldIdsTest` puts the upgrade before, between and after the two calls. Without the fix 23 of its 26 cases fail, and the other three show that a late capture of an unused ID is still charged.

**A tester measured what the upgrade costs.** At a site with other minted traffic, all of ten holds that were older than the retention period at the finalize got `expired` for their captures, though their IDs had never been used. Version 11 has forgotten what would tell them from charged ones, so the choice is between that refusal and a possible second charge. The refusal stays, since the caller sees it and can charge under a new ID. The changelog has the step that avoids it.
