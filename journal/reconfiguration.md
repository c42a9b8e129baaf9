# One procedure for fences and joins

[The census](losing-a-site.md) made a moment with nothing in flight, so that a book's ceiling less the members' rights was the loss. That took seven stages of markers
from every site to every other, a strict mode in which each charge went with its report, rounds that [restarted at every cut](census-in-a-cut.md), and a recount of IDs out of the lost steward's outbox.
With its inquiries and keepers it was 1,428 lines.

Books are now sums of each site's cumulative totals, so rights in flight between members cancel out. A fence changes only one figure: what each member has had from the fenced sites,
less what it has sent them. That figure is final as soon as the member stops reading those sites. So each member restates it once, and says `Restated`. There are two kinds of message, and no round, stage or timer.
Unless a figure is given, the options below were argued and not built.

## Where the header goes

Every message must be read under at least its sender's configuration, generation and tick.

| Option | Outcome |
|---|---|
| A message in the lane at each change | The tick changes with every entry, so it would be a message in every record |
| A prefix on each record, as a difference from the last | It takes about two bytes, but needs state at both ends of each lane. A new site could not see a later header without reading past messages that it may not take yet |
| **The sender's present state, on each frame** | It has no state, and takes 3 to 14 bytes a frame. A resent frame carries the newest header |

A header may thus be newer than the records behind it. That is harmless, since a third site could have brought the same news first. Two facts do depend on a place in the lane,
and so they are messages: `Restated` names its configuration, and `Adopted` shows that every copy of a fenced steward's grant has been passed on.

Five slots' preference lists take 34 bytes. The header leaves the configuration out once the receiver's `Adopted` has shown the same one.
It always carries the number of founders, so a new site whose file wrongly calls it a founder finds out before it reads any message.

## Pacing

A site restates 8,000 rows of a slot in each lap of its links, and 500 if the last lap found a queue. These are the census's figures, and were not measured again.
The first draft had one pass for all slots, which started again when a steward was cut off. Cuts that recur would have kept it from ending, [as they once did the census](bug-recurring-cuts.md).
Each slot now has its own position, and a cut only pauses it.

## A new site that cannot take messages yet

A new site takes only headers until every member has sent one. If a member is out of reach, that can last for hours, while the new site's links look healthy. Rights that were lent to it would lie in an outbox, and recalls would get no reply.
The members can tell without a new message, because the site has confirmed none of their records.

| How the members see it | Outcome |
|---|---|
| As up | Callers would wait for it throughout a cut |
| As cut off | Built first, on the guess that a join is too short to matter. It gave `cut_off` while all sites were connected: 442 times in seed 3 of `simulate --operations`, and 53 times in seed 5 |
| **As silent, and as cut off only while another member is** | Both seeds pass |

That hid a stall. Suppose that the oldest of three founders dies just as a fourth site starts. The fourth waits for it, and the other two need the fourth for a majority to fence it.
The fence's rule was meant to count links, but leaders logged the view after this adjustment, so both founders refused the order. The tests of the ledger alone passed, because they log views as they are.
Entries now carry the links' own view (`SlipsInAddingASiteTest.aFounderThatIsLostBeforeItHearsOfTheFourthCanBeFencedAtAnySite`).

The rule has a price: a new site used to serve at once, and now answers `unavailable` until every member has heard of it.

## A fence after a failover

A new leader takes an old cut for silence at first. A fence of a silent site was called invalid, like that of a site that is up, so a runbook would not repeat it.
It is now `unavailable`, which `escrow fence` retries (`FenceAfterFailoverTest`).

## What the old exact test found

`ReconfigurationInAnyOrderTest` loses a site only when it has reported everything, and demanded that the write-off equal what the site held. It failed in three ways.

1. **A steward was lost soon after another site.** It alone knew what that site had spent, until its next sweep. Seed 121 wrote off 285 units where the lost sites held 258. A steward now copies its books to its heir after every fence.
2. **A steward's spending in a cut did not reach its heir with its next sale.** The copy was sent only if the report raised a total, and the sale had raised it already. That is fixed.
3. **A new steward writes off a duplicate that the lost site had taken back.** It compares all unsettled generations again, and the lost site's `returned` does not say which charges it covers.
   Seed 6 wrote off 126 units for 110. [A recount](recounting-a-lost-site.md) has since made the figure exact.

`escrow fence` also relied on the census ending everywhere at once. It now waits for each steward, since each recovers its own index.
