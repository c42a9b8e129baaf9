# The ledger's rarer paths, rule by rule

Status: current.

[The protocol](../docs/protocol.md) gives each path's idea in a paragraph. This entry has the rules that it leaves out, and names the entry that argues each.

## A gathered redemption

- **A grant is a plain transfer.** If its attempt has ended meanwhile, the asker keeps the rights.
- **A retry.** The index also compares the own IDs of open asks. If another site has charged the ID, the steward sends `Replay` to every site that is asking for it.
- **Twins.** If two sites ask for one ID at once, only one is granted the units. The steward asks that site to send its charge straight to the other, which replays it and withdraws its ask ([the journal](twin-asks.md)).
- **Far holders.** The diagram has four hops, which for far sites take more than the promised 500 ms. So the asker also sends those sites `Help` directly,
  and they send the steward an `Offer` without waiting for a recall. That makes three hops ([the journal](gathering-rights.md)).
- **An oversized request** must not pull an account's rights to one place. The steward recalls nothing for it, lends back what `Help` has brought, and sends the asker the `Remainder`, above which that site calls for no help for ten seconds.
- **Races.** All gathering ends in one pool, so two requests for the last units can never hold half each. The pool pays the earliest deadline first.
  The loser is refused only when the winner has sent `Confirm`, since until then a cut could make the winner withdraw. Where that would make the loser late, the winner sends `Bound` beforehand,
  and the refusal takes a `GrantCopy` along, which the loser's site passes on. So the winner is paid even if the steward is lost ([the journal](racers.md)).

Code: `Asks`, `Claims`, `Gathering`, `Verdicts`, `RemainderHints`, `UnneededOffers`.

## A refusal

The steward works with two figures.

- The **remainder** is what the members hold between them: the sum of what they have sold, refunded and taken back, less what they have spent, plus their net transfers from fenced sites. Any site can redeem it, even with every index stopped.
- The **ceiling** is the most that the balance can turn out to be. It is the remainder, plus what is due or [promised](#refunds), plus the spending that is **unchecked** because the watermarks have not passed it, less the declared holds and the grants that are sure to be spent.

It says `insufficient` when every member has passed the barrier, the request exceeds the ceiling, and the index has compared the request's ID with every charge from before the barrier.
A request between the remainder and the ceiling waits for the index. Behind a long backlog it is told `unavailable`.

**A refusal is final for the attempts that their callers had given up.** Such an attempt can reach the log after the refusal, or after a lookup's 404. The ledger calls any attempt that may have been overtaken so *stale*, and replays or refuses it but does not charge it. Refunds, purchases, changes to holds, thresholds and freezes are judged in the same way.
The leader asks the caller, on its stream, whether it still waits, and a yes renews the attempt. A plain HTTP or unary caller cannot be asked, so it is told `unavailable`, and its retry is served ([the journal](only-the-caller-revives.md)).

Code: `Barriers`, `Book`, `InsufficiencyProof`, `Refusals`, `Staleness`.

### A refusal for an impatient caller

A far site's refusal can take 450 ms, so a caller who waits for less would never see one. When an attempt of 300 ms or more is retried, and distance alone explains that, its site *watches* the request, from version 13.
It sends every member a `Recheck` just ahead of that retry's barrier, and again with each later retry. Each answers through its log with its *mark*, which rises with any credit to the account and, for an own ID, with any own-ID charge. The steward adds its ceiling, and a digest of the marks in its books.

Once the steward has refused that retry, a later one is refused in one round trip. That needs every member's answer to the later retry's own `Recheck`, no change in any mark, and a ceiling that is still too small.
So a caller must allow for a round trip to the farthest site, and three commits.
Any silence, new leader or fence ends all watches, and each ends 4 s after its last retry ([the journal](a-verdict-for-the-retry.md)).
A site watches at most 24 requests. A caller beyond that, or on an account whose marks keep changing, needs the whole 500 ms.

Code: `Rechecks`, `WatchedRefusal`, `RecheckReplies`.

## A borrowed redemption

Each `Gift` tells what its sender has left, and its sums of gifts. From those the asker bounds what the sites in reach have together, gifts on their way included.
If that is too little, the answer is `cut_off`. It is never `insufficient`, since the missing sites may hold the rest.
A steward in reach first waits for any duplicate or restatement that could cover the request. A fenced site holds nothing, so it is no reason for a `cut_off`.

**If there is enough, but other requests have taken what came,** the asker *insists*: it asks each site for the whole request, and keeps what it has from other borrowers.
Of two sites that insist, the one that is earlier in the roster gets the rights.

**If the steward is in reach but misses sites that the asker reaches,** its `cut_off` names them. The asker borrows what was lacking from those, and asks the steward again.
In the same round it asks every other site for its figures, and it passes the refusal on only if the units that the steward cannot have counted are fewer than were lacking.

**When the cut begins,** a site withdraws the asks that it had sent to that steward, and their callers are told to retry. If a grant arrives after the heal, the site keeps its rights.
An ask that is `Bound` is not withdrawn, and stays undecided until the heal unless a copy of its grant comes.

Code: `Borrower`, `Borrowing`, `Holdings.onBorrow`, `Stock`, `Errand`.

## A cancel

A cancel stores a **tombstone**, which is a charge of no units, under the ID's key. Redemptions look that key up anyway, so they pay nothing for the feature. While an attempt under the ID is parked, the cancel is undecided.
A tombstone is in no stream, and no other site hears of it ([the journal](cancel.md)).

Code: `Redemptions.cancel`, `RequestIds`.

## A far site's refusal

In a partition a caller is told to retry after 150 ms, which can be too soon for the site that a minted ID names. So that site *leases* its `cut_off` to the forwarding site, which gives it to the retry.
Before the deciding site charges the ID, or acknowledges a purchase that would cover it, it revokes the lease and waits for the confirmation, or for about a second at most ([the journal](far-refusals.md)).

A top-up at a third site ends any repeated refusal, so a partitioned site *subscribes* to the top-ups of every site in reach. Each of those gives *notice*, in its packets, of the moment up to which it has told of all that it acknowledges.
A refusal is repeated only once all notices cover the moment of the retry ([the journal](bug-kept-refusal-after-a-top-up.md)).

Code: `HeldLeases`, `GivenLeases`, `Subscriptions`, `Notices`.

## Purchases

A purchase that was credited twice could be spent twice, so each purchase has one deciding site. **The steward decides an own ID,** and adds the units to its pool. It may do so only while it holds the slot's `Token`.
**The named site decides a minted ID,** and keeps the rights. It sends `Bought`, and answers the caller when `Heard` comes back. If the steward is cut off it does not wait, because no barrier can pass it until the heal.

**A yes also waits until two other sites have the purchase,** so that it outlives the site that gave it. The steward may be one of them.
So the seller sends `Attest` to one or two *witnesses*: the nearest sites that are up, and the next nearest if one falls silent or the caller retries.
In a cluster of two or three sites, one copy is enough if no other site is up, if the other has left an `Attest` unanswered for a round trip and 200 ms, if 128 purchases are already waiting, or if a partition leaves no two sites within 75 ms.
The witness replies `Heard`, and passes the `Sale` on to the steward and its heir. A site that has proven too many others cut off records no purchase.
A new steward does not know whether a former one's purchase has had its witnesses, so it finds its own before it first replays or shows that purchase.
A site that forwards a purchase is itself a witness, and the other witness sends its `Heard` there too. It passes the yes on to its caller once its own log has both that and the `Attest`, so there is no second round trip.
An operator's credit is decided by the steward, and waits in the same way. Its `Sale` states the total that has been credited, of which every site keeps the highest.

Code: `Purchases`, `Witnesses`, `SaleCopies`, `Suspensions`.

## Holds

A hold is a request for rights like a redemption, and takes the same paths. Its site then moves the rights from *free* to *reserved*, instead of spending them. Only free rights are recalled or given away.
The capture, the release and the timeout are entries in that site's log, so exactly one of them closes the hold. A capture is an ordinary charge, so a duplicate is voided as usual.

When a site asks, passes a barrier or cannot meet a recall, its `Report` *declares* its reserved rights, and the ceiling leaves those out.
If the asks are then paid, and more is available than is declared, the steward stops counting them and sends `HoldsUncounted`.
A close that would leave less reserved than was declared is **announced** before any caller sees it. The site reports the lower figure, and sends the freed rights after it in an `Offer`.
Once `Heard` comes back, or the steward is cut off, the site adds the close's event to its feed and gives the answers that have waited. Until then it hides the capture's charge, and a local balance shows the hold as open.
A steward in turn counts no holds at a site that is silent or catching up, since that site may have stopped waiting. Nor does it while a charge that it has replayed is missing from that site's totals. Any other close is answered in its own entry ([the journal](announcing-freed-units.md)).

Code: `Holds`, `Announcements`, `UnheardCloses`, `HoldStore`, `TimerQueue`, `Holdings.closeHold`.

## Refunds

A refund begins with a charge that covers it. If the called site knows of none for an own ID, it forwards the call to the steward, which looks the ID up.
That charge may be a duplicate, or have one. So the site sends every member `RefundCharge`, in the bulk lane, and each raises the refunded total of its own charges of the ID, never above their units. A minted ID has only one payer, which instead sends every site in reach its sum of such refunds (`RefundedInAll`).

A void and a refund each cover a charge from its first unit up, and the payer takes back the larger of the two. So they can come in any order, and an ID costs its largest charge less its largest refund.
The payer announces the freed rights as it does for a hold, and replies once the steward has heard. The caller is answered when every site in reach has replied, or after a second if no payer in reach is missing ([the journal](refunds.md)). Any yes needs the replies of as many witnesses as a purchase, and a minted ID's waits for no more.

**No site says yes for a known payer that has not replied,** since that payer may have no room, or may forget its charge first. If such a payer is cut off as the call begins, nothing is sent.

**A charge stays refundable for as long as any duplicate of it.** When the duplicate is of a later generation, the steward sends every member `Prolong`. Each links the two charges in its record of the ID, and stores its own charges of the ID again ([the journal](bug-refund-of-a-late-retry.md)).

**Linked charges are one use of their ID, which costs the largest of them.** An index pairs only charges that are at most 17 generations apart. So a link to a smaller duplicate records the earlier charge's units,
and from that record the steward voids a later and larger charge that the index cannot pair with it (`Chains`).

**An unknown payer beyond a cut must not turn a refund down.** So room is set aside for each site's first 5 trillion units of an account's refunds, which it orders by `BindingRefund`.

**A site that gives an incomplete yes reports the units as *promised*.** They count towards the ceiling, and no balance is complete, until a `RefundMarker` shows that every member has applied the order.

**Every member records who owes each unit.** The order names the payers that its sender knows of, and a payer that owes other units says so in `RefundOwed`. After a fence, the units that only fenced sites owe go into the write-off, in place of the refunds that their totals show ([the journal](refunds-after-a-fence.md)).
Each also lists those records, so that a steward can send them to a site that joins (`RefundList`).

Code: `Refunds`, `RefundCall`, `RefundPayer`, `RefundDebts`, `RefundPromises`, `ChargeNote`, `MintedRefunds`.

## Withdrawals and freezes

A withdrawal is a redemption whose ID has another key. Its payer notes that beside the charge, so that a void can lower what it has withdrawn.

A freeze is a flag at each site, with a version. A call reads the versions from every site in reach, which also ends any opposite call that is open there. It then sets the flag wherever the version is unchanged ([the journal](withdrawals-and-freezes.md)).

Each member names its frozen accounts to a site that joins, which charges nothing before it has one member's whole list. A call that the new site has applied itself outranks the lists.

Code: `Freezes`, `StandingFreezes`, `RequestRouter`.

## Reads

The steward answers a balance, or the lookup of an own ID. It first sends every site a `Poll`, so its answer includes each yes that was given before the read began. A lookup states the largest charge that any site reports.

**A lookup shows a charge only once it would outlive its payer.** That holds if the steward's index has it on disk, or if a second site reports it. Otherwise the steward waits up to a second for the index to find the record,
and keeps it in its own ledger. The record of a steward's own charge goes to its heir.

A balance is complete once the index has passed every site's polled position, and the duplicates among those charges have been taken back. If that takes over a second, or nearly all of its attempt's time, the balance has its totals, `complete: false`, and the `unchecked` units.
It lists each holder's rights as of its poll. A loan or a grant that is on its way is listed under the steward, and a gift under its giver.

Code: `Reads`, `Read`, `RecentVoids`.

## How IDs expire

A minted ID carries its own time, and expires by that. Own IDs expire by **generations**, which all members advance together.

1. A site that has spent a 16th of the retention period in a generation sends `Ready`. With every member's `Ready` it enters the next one. So members differ by at most one generation, and a cut or an outage can only make a generation longer.
2. Two charges of an ID are duplicates if they are at most 17 generations apart, and an ID replays for as long. Duplicates are ordered by generation, then by **tick**, which is a Lamport clock, and then by site.
3. A generation is **settled** when the watermarks have passed it and none of its voids is open. The steward then sends `Settled`, behind a copy of its books. Records go 17 generations later.

**A steward whose index is full** can settle nothing, so it makes room in another way. It reads the streams on without storing them, and compares them with what it has.
Once it has read 17 generations beyond a stored one, and the log has the matches, it *evicts* that generation and stores the next part of its backlog. Payers and second readers keep their copies until the generation is forgotten as usual.

Code: `Generations`, `Settlement`, `TotalsSweep`, `TimedIds`, `dedup.Overflow`.

## Fences and joins

One procedure follows every change of the configuration.

1. A site adopts the new configuration from an operator's order or from a lane's header. From that entry on it takes nothing from a fenced site, so its net transfers from that site are final.
2. It reports every account whose steward or fenced sites have changed, in paced batches, and then sends `Restated`. A steward says no `insufficient` until every member has restated.
3. The indexes fetch the fenced sites' charges from every member that has stored or replayed them. Each member's log says how far its index had stored each stream, and the fetch is not finished with less. Own IDs are refused again once those have been compared.
4. The steward **recounts** the fenced sites' spending under own IDs, since their totals and their streams end at different moments. It takes the unsettled generations out of their totals, and its index adds back each surviving charge, less what an earlier charge of that ID has paid.
5. The steward **writes off** what the fenced sites had sold, less their known spending and what the members have had from them. Only an operator's credit brings that back.

A fenced steward's token is lost with it, since it may have credited purchases that nobody else knows of. `escrow reopen` makes a new one.
A new site takes only headers until every member has sent it one, so that no member advances a generation or refuses a request without it.

Code: `Configuration`, `Reconfiguration`, `Restating`, `Quorum`, `Handover`, `dedup.Recovery`, `Recount`, `Losses`.

## Moves and retirements

A **move** is the same procedure, with an old steward that stays a member. Only a slot's steward moves it, by giving its preference list a new version. It needs no message of its own.
The steward's leader logs the order only once the other site's index has fetched the slot's streams (`NextSteward`).

- **The old pool** goes to that site's own holder, from which the new steward recalls it. So does whatever is returned or offered to that pool later.
- **Messages that the move has overtaken** still count. A holder keeps its loans and pledges apart for each pool, and reports a late loan to the new steward. It answers a late recall with no rights.
- **The books** count as whole only at the steward and the heir, so a site that the move puts third must be sent them again. A new steward that lacked them has them once the old one has vouched for them and restated.
- **The token** follows the old steward's purchases in the bulk lane. The new steward uses it once every member's bulk lane has shown the move, since an earlier steward's purchases may be slower.

A **retiring** site is marked in the configuration, and is lent nothing. It takes no new work, moves its slots, and offers the stewards all rights that it has or gains. It stays a member until its holds have closed and its last charge is forgotten, so it applies its own voids and refunds.
If every member is retiring, the orders are called off. The configuration counts these *reprieves*, and a merge keeps only the orders since the latest.
Otherwise the site leaves by sending a header in which it is fenced and *retired*. The members restate as after any fence. But they do not count it as cut off, and their lookups can say 404 at once ([the journal](moving-and-retiring.md)).

Code: `Moves`, `Retirement`, `Holdings.takeFormerPool`, `StewardTransfers`, `Suspensions`.

## Outside the lanes

The sites' logs exchange one question and its answer (`Vouching`). The question carries a position at which the sender's log holds its latest list of nodes, or none.
The receiver logs it, and answers with the furthest that it knows. A site uses this to announce a change of its nodes, and [to learn after a loss of power that it has missed none](bug-old-images-overspend.md).
The answer vouches only if the receiver has lately reached a majority of the sites, and so [cannot have been fenced](bug-old-images-overspend.md#fenced-sites). Its leader must also have reached the asking site in the last hour, [in case a minority has fenced it](bug-fenced-majority-vouches.md).
A question that stays unanswered also takes random routes, by TCP and UDP, through the site's other nodes and through a third site (`Detours`).
