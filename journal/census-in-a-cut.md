# A census in a cut, and a join that invented a purchase

**Superseded** by [one procedure for fences and joins](reconfiguration.md).

**Decision.** A site is strict (it gives no gifts, and sends each charge with its report) only while every member is connected.
A site that sees a cut starts a new round of the census, which waits for the heal and then counts afresh (`Census`).
And a steward remembers which grants it forfeited, where it used to guess that from a census being under way (`Claims.onTaken`).

## The cut

A census cannot end while a member is cut off, and sites stayed strict until it ended. With the steward cut off, a million redemptions
put 20.3 MB of own IDs, or 3.0 MB of reports for minted ones, into the urgent lane, ahead of every right. A site with no rights was told `cut_off`
though its neighbour held millions. The same run now leaves 49 bytes there, against 42 with no census, and the neighbour lends.

| Option | Outcome |
|---|---|
| Become strict only once every member has spoken | Argued. It covers a cut that is there first, but not one that begins during the two minutes of a large census |
| Send each charge and its report in the bulk lane | Argued. A pledge relies on the report just ahead of it in the urgent lane, so this could make rights |
| A true snapshot, with no strict mode: mark the traffic that follows each row's count, and leave it out of the write-off | Argued. Cuts would not delay it. But reports, gifts and tallies would each need a mark, and both ends a table that is kept for each roster |
| **Leave the round at a cut, and count again after the heal** | Built. A change of the roster already restarted the census, so a round is one more number in the marker |

Leaving strict mode needed three precautions. `CensusTest` has a story for each, which fails without it.
- A charge in the bulk lane can overtake the marker that ends a round, and reach a steward that is closing its books: 10,101 purchased for 10,100.
  So that marker takes both lanes.
- It does so after a fence too, so that no charge reaches an heir which does not yet know that it is one.
- A site's reply to another's recount can overtake its own charge for the same ID, and the duplicate is then both returned and written off.
  So the recount has a stage of its own, and recounts from an earlier round get no reply.

**Costs.** There are seven markers where there were four, and two more wait for every member, at about a one-way trip each. A cut discards the progress of a census, [unless cuts keep doing so](bug-recurring-cuts.md).
Sites stay strict through a silence that is not yet a proven cut, since a lossy link would otherwise restart the census for ever.

## The join

Two sites can share one grant. The steward closes the claim at the first confirmation, and knew the second payment for a duplicate only by the ID's record.
If a cut held that payment up until the record had lapsed, and any census was under way, it took the payment for one from a grant that a fence had forfeited,
and lowered the ceiling again. Before the books were closed, the census explained the difference by a purchase (180 for 150). Afterwards, 120 units that existed were refused.
The steward now keeps the forfeited units by ID until the census ends, and tells its heir that any other such payment is void.

A throw-away random game with joins and long times had reported a wrong `purchased` in 95 of 3,406 games, and a wrong balance in one; with fences and huge amounts too, 11 of 3,884.
With this one change none of 8,700 games failed, and with all of these changes none of 57,000. The project's own games had no joins without a fence, and no times beyond the retention period.
`CensusInAnyOrderTest` has both, and failed at its third seed before the change.

## What more seeds found

- Seed 24,245 of `RosterInAnyOrderTest`, before and after these changes: two sites shared a grant of a steward that was then lost, and one of them was lost before its recount.
  The heir took the duplicate for a forgotten purchase. It now sets a surplus against the spending of sites lost during the census before it calls any of it a purchase.
- The first oracle of `CensusInAnyOrderTest` wanted an exact write-off whatever the times, and failed at seeds 5,754 and 26,571. In both, an ID was repeated across the end
  of the retention period and charged twice, as the contract allows, and the fence listed the second charge. We left that, since it errs in the customer's favour, and the oracle allows for it.
