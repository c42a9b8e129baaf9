# Losing a site, and adding one

**Partly superseded** by [one procedure for fences and joins](reconfiguration.md): there is no census.

A site that was gone for good left its rights stuck, stopped every `insufficient`, and made the others' outboxes grow for ever.
If it was a steward, its books went with it. The cure had to cost almost nothing until that day.

Later fixes changed three of the choices below: [a yes waits for a witness](bug-purchases-of-a-lost-site.md), [tallies are totals](bug-write-off-of-spent-units.md), and [the heir asks about unknown IDs](bug-ids-after-a-stewards-fence.md).

**The roster is a join of facts.** It is a count of sites and a set of fenced ones, and both only grow. Stewards follow from it
alone: the next one that is left. So there is no table of duties to agree on, and no election between sites. They can hear of
two fences in either order and end the same. A new site joins by speaking, and the log, not the cluster file, says who belongs.

**Taking the lost site's column off the ceiling is wrong,** which was our first plan. Its charges come off the ceiling at once and
off its column only when it reports, so those units would go twice, and the account be refused what it has. The true loss is the
ceiling less what the others hold, at a moment when nothing is in flight, and a busy account never has one. A census makes one: its
sites stop giving gifts and send each charge with its report, so new spending leaves that difference alone, and markers flush out the old.
[It waits while a site is cut off](census-in-a-cut.md). A join runs the same census. It writes off nothing, which the tests check, and it saves a second protocol.

**What an heir is told.** These were argued, and only the last was built.

| Option | Why not |
|---|---|
| Every change to a book | About 20 bytes for each request in `churn`, whose limit is 40 |
| Each book now and then | The others go on spending for hours before a fence, and all of that would count as lost |
| Hold a purchase's yes until the heir has it | It would forget no purchase, but add a round trip to each, and stop sales while the heir is cut off |
| **The steward's own sales and spending, and each duplicate** | Each holder keeps a tally of the rest in its row, and hands it in only at a census |

**A purchase could be spent twice.** Bequests are paced and loans are not, so a site could hold a purchase's rights while the heir had never heard of it.
After the fence a retry made them again: 125 units for 100 bought, in `FenceTest`. The last two of these were built, and [suspending the accounts](suspending-purchases.md) has since replaced both.

| Option | Why not |
|---|---|
| Lend and grant nothing until the heir has confirmed | A fourth hop for whoever spends a purchase at once, and no rights at all while the heir is cut off |
| Tell every site of every sale | Eleven more messages for each, unpaced |
| Take the census's surplus out of the account's next purchase | Free until the day, but the next purchase may be a new one, and its yes a lie |
| Send the ID ahead of the rights, until the heir has confirmed it (the commit "core: a lost steward's sales travel ahead of their rights…") | The kindest, as a retry replays. But a loan after a burst of purchases grew from 19 bytes to 47, and a 50 kB/s link spread 13,507 of 20,000 accounts in 30 s. It took 170 lines, and failed when the heir was lost too |
| Credit no unknown own ID where the census finds a surplus | It costs nothing until the day, and then holds up those few accounts' own-ID purchases for a retention period |

We reasoned that with no surplus a forgotten purchase could safely be credited again, since the survivors had had none of it. That overlooked what the lost site itself had spent.

**Duplicates took four tries.** A tally holds what its site paid, so the heir must know where tallies overlap. It was first told of the steward's *refunds*,
but a refund is about rights: an open grant earns one, and may never reach a tally. Each patch moved the error (the last was `5682082`), and no random test had an exact answer.
`BooksInAnyOrderTest` has one, and that design failed 62 of its first 3,000 games.

Now only a *payment* counts: a yes that is in a tally, from rights or from a grant. Of two for one ID the smaller is void, and the heir is told which (`Payments`).
A holder keeps its payments until the heir has heard what came of them, and in a census reads the rest back to every member, since the other payer may have been settled.
The steward and the census use one rule, and none of 270,000 games fails. A duplicate found then is listed, not put in the pool: the lost steward may have returned it and spent it.

| Also argued | Why not |
|---|---|
| Tell the payer, not the heir, that its payment is void | A census must then allow for such news in flight, and unequal amounts need ranges |
| Name the steward's own payments to its heir | It would find the last hidden kind, at 20 bytes and an ID's storage for each. Instead, a surplus that they could explain is not called a purchase |
| After a fence, ask every site about each own ID | It would end `insufficient` for a charged ID, at 22 messages for each refusal, for a day |

It costs about 21 bytes for each grant to an own ID, and two small messages for each holder that has paid in the last 5 s: `smoke` went from 243 bytes a request to 249.
While an heir is cut off, its steward's holders keep their payments on disk.

The read-back first took the urgent lane. With 60,000 IDs on a 100 kB/s link, 124 of 144 callers who needed it were told `unavailable`, and in the bulk lane none of 135, though
they waited 121 ms, not 25. At 1 MB/s it was 4 of 19, and is 1 of 15. The census took no longer.

**What failed.**
- Sent at once, 20,000 purchases' bequests blocked a 50 kB/s link, in either lane (`BackgroundTrafficTest`). They are now paced by `Congestion`.
  With a floor of 64 a lap, loans reached only 17,199 of the accounts in 30 s; with 4, all in under 24 s.
- Tallies were handed in as soon as a census began. If it was for a join, or another loss, they could go to a steward that was dead but
  not yet fenced, and purchases were forgotten. `RosterInAnyOrderTest` found that twice. Now they wait until every member has spoken.
- A packet that left just after the fence confirmed the fenced site's outbox, so it thought that it had gone back in time (6 of 100 seeds of `LostSiteTest`).
- A steward was lost with a site that had sold minted purchases, and those vanished unlisted. The heir is now told their sum too.
- The two sides of a cut fenced each other, in silence. A fence now needs most of the sites, or the operator's word.

**Costs,** as first built: 41 bytes to the heir for an account's first purchase, and 79.72 bytes a request in `churn` for 79.59. With a million accounts
and two sites left, 95 ms apart, the census took 106 s and 70 MB. It was not run with more.

**The rules' version** is one byte at the head of each entry, checkpoint and packet. A digest of the ledger's decisions would catch a forgotten
bump, but would change with every tuning of placement, and no cluster has been deployed yet.
