# The rules for request IDs

**Partly superseded** by [generations](generations.md) and [the duplicate index](duplicate-index.md): own IDs are compared and expire differently.

**The problem.** A retry must count once, and a cut-off site must keep serving. Two sites that
cannot talk cannot both accept an ID and also agree that only one did. The contract therefore has two
forms of ID; this entry is about making each of them exact. The choices were argued and then held to
`LedgerTest`, `AnyOrderTest`, `testing/models/escrow.pml` and the simulator, not compared by benchmark.

**What is stored.** A 128-bit fingerprint of account, kind and ID. A site sees 3 billion IDs a day,
so 64 bits would collide every few days, and a collision is a free job. It is a SHA-256 keyed
with the cluster's secret, since a fast hash with a seed does not stop a caller from crafting a pair.
It is computed once, at the door; replicas never see the ID itself.

**A caller's own ID at two sites.** Both may say yes. Each tells the steward, where an ID costs the
larger of its recorded charge and its open grant, and every event books the change in that cost
(`Claims`). One formula covers duplicates, different amounts, and grants withdrawn across a cut. The
first sketch had a case for each, and got "granted 6 here, charged 5 there, then withdrawn" wrong.

**A retry while the first attempt is parked.** Letting it share the first attempt's verdict is wrong:
the refusal may have been decided before a top-up that the caller saw before retrying. Asking again
after the refusal is right but takes two rounds. So every attempt sends its own ask, and the steward
joins those with one ID.

**Forgetting.**

| Option | Why not |
|---|---|
| Drop by the wall clock | A clock that jumps a day forward drops every ID |
| Drop by elapsed time; expire minted IDs by the wall clock | A clock that jumps back lets a dropped ID be charged again |
| Expire all that is older than the wall time at which the dropped IDs came | One minute with the clock a year ahead expires every ID for a year |
| **Drop by elapsed time; also expire any ID no newer than the newest dropped** | Chosen |

Elapsed time is the sum of leaders' monotonic intervals, carried in the log, so it can only run slow.
An ID minted more than an eighth of the retention period ahead (but at least two hours) is invalid, or one caller's bad clock
could expire everyone's IDs. Sites keep IDs for that much longer than the steward matches them.

**A grant can outlive the records.** We had worked out what an open grant still costs from the ID's record. No simulated run lasts a day, and a review found that a cut
longer than the retention period then had one charge refunded twice: **an overspend**. The claim now keeps that figure itself. `AnyViewsTest` lets days pass, gives each site
its own idea of who is cut off, and holds every answer to an exact oracle. The review's version of it also found three wrong refusals, a lookup that was later belied,
and a checkpoint that could not be loaded, none of which the simulator's seeds had met. With those mended, 250,000 of its seeds pass.

**Deadlines.** A timeout does not survive a pause, since the call waits unseen in a socket, and a wall
clock deadline does not survive a wrong clock. Each hop states the deadline on the *receiver's*
monotonic clock, from the last reading that it sent. The reading is stale, so the deadline errs early.

**Limits.** Later entries amend this one: [an ID sent again for more units](bug-insufficient-for-a-reused-id.md), [late duplicates](bug-late-duplicates.md), and [IDs from the future](bug-ids-from-the-future.md), which replaces the choice in the table.
