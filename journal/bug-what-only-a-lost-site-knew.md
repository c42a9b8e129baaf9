# What only a lost site knew

Status: current.

The survivors of a fence see the same history whatever a site did between being cut off from all of them and being destroyed. So they must answer alike in each case. `BeyondTheFaultModelTest` has the stories that remain, and each is expected to fail.

## Purchases and refunds

Release 1.0 forgot those that such a site had acknowledged, and this entry called that impossible to cure. An independent attempt could not refute the argument, but both had taken from our own contract that a cut-off site must sell.
The customer asks for no such thing, and [it is cured](bug-a-yes-without-witnesses.md). Before that, [waiting for the sites in reach](bug-purchases-of-a-lost-site.md) had narrowed it. The arguments below therefore rest on the customer's requirements alone.

## An own ID that only a lost site charged is new again

The customer requires two things here. A site serves from its own rights while it is cut off, and answers in 200 ms. A connected site gives a new request its verdict in 500 ms, and refuses it only for lack of units.

Take two histories. In the first a cut-off site charges the ID `a`, and in the second the ID `b`. It must say yes, and no packet leaves it. It is then destroyed and fenced, and a survivor is sent `a`.
In the second history that is a new request, which must be charged, or refused if the account is empty. The survivor's state and its call are the same in the first, so it does the same there, to a retry.

| A way out | What it would take |
|---|---|
| Copy the ID before the yes | No redemption of an own ID in a cut, which is what the service is for |
| Do so only while connected | A wide-area trip in each such redemption, where the customer asks that a site serve locally while its rights last. It would save the IDs of a connected site's last second, and none of a cut's |
| After a fence, answer `unavailable` to every unknown own ID | Nothing dates an own ID, so no new one could be served anywhere for a retention period. A lookup does answer so, since no job waits for it |
| Take the caller's word that a call is a retry | An attempt that never arrived is retried in the same words, and is owed its verdict. A caller that had the yes has no need to retry |
| Let the ID name its site | That is a minted ID, which is never charged twice |

The account need not pay twice in the end: the first charge is in the write-off, so a full credit makes it good.

[Telling the heir of the steward's IDs](bug-ids-after-a-stewards-fence.md) and [keeping each ID at three sites](bug-ids-lost-with-two-sites.md) have confined this to IDs that had not left their site.
An independent check also found a race that nobody won if the steward was then lost, which is [cured](racers.md#when-the-steward-is-lost).

## What that argument does not cover

These two are not impossible. The first is a cost, and the second is cured.

**A payer and both of its readers are lost together.** A copy at every site [was built, and dropped](bug-ids-lost-with-two-sites.md#what-remains) for its memory, disk and traffic. Three losses at once are beyond the fault model.

**A lookup called an ID charged on its payer's word alone.** If the payer is lost before its stream is copied, the ID is new again, although a survivor has said that it was charged. A lookup needs every site anyway, so it could wait for the copy. These cures were worked through.

| Cure | Verdict |
|---|---|
| The steward lists the charge among its `ReplayedCharges` | A poll's reply lacks the charge's position and tick. With a made-up tick, two indexes could order two duplicates differently, and void both |
| The payer sends the record from its stream | The ledger could then wait for the disk at any lookup |
| The lookup waits, as a balance does, until the index has passed the payer's polled position | A watermark covers records that are still only in memory, and says nothing of a steward's own charges |
| **The lookup takes the record from the index, and a second site's ledger lists it** | It is built. The record is the true one, no ledger waits for a disk, and recovery already reads those lists |

The steward skips that if its log says that its index has the stream on disk so far, or if another site has replied with as large a charge. Its own charges go to its heir (`Keep`), which lists only what its index has not stored.
An index repeats a match for as long as its ask is open, so the ask is closed at each match. If that was a smaller charge of the ID, the ask is opened again once the watermarks have passed the larger.

**A mistake in the first version.** It asked the index only after the poll, so a steward's own charge took one more round trip. In billing seed 11, with two far sites, every such lookup then outlasted its caller, and the account never settled.
The steward now asks as soon as it has its own reply.

**What it cost.** The lookup of a charge from the last two seconds waits for the index. That of a steward's own charge always does, and then for its heir. Behind a backlog, or while the index is down, those lookups are `unavailable`.
`ReadsTest` had demanded a yes for a charge in a backlog, which is this bug, and now demands that it follows the copy. Redemptions are not touched. It needs protocol version 12.
The ID outlives the loss of its payer at once, and the loss of a second site only when both readers have it.

**Tests.** Five cases of `ShownChargesTest` fail without the fix.

## A lost steward's accounts are suspended

A purchase that got no answer may have been credited and spent at the lost steward. The heir cannot tell a new ID from its retry. A yes may credit it twice, which overspends, and a refusal is wrong for a new ID. That leaves `unavailable`, until the operator brings the payment records.
Nor can the heir skip this for a steward that was connected until it died, since that looks the same as one that was cut off first.

This too is a choice. If a purchase's units could be spent only once its witnesses had replied, an unknown ID could safely be credited again. That needs rights that are booked but not yet spendable, which is not built.

**A second reader** did not refute the argument for own IDs. But the brief does not ask for those, and requiring minted IDs would end the second charge. So it is the price of accepting own IDs, which release 1.0 promised.

Game 371 of `CancelOracleTest` then called a write-off too large. Two lost sites had charged one ID, and the earlier charge had survived only as a lookup's copy, of which the oracle knew nothing. The ledger was right. The oracle now counts such a copy among those that the members must honour.
