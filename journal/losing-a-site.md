# Losing a site, and adding one

A site that was gone for good left its rights stuck, stopped every `insufficient`, and made the others' outboxes grow for ever.
If it was a steward, its books went with it. The cure had to cost almost nothing until that day.

**The roster is a join of facts.** It is a count of sites and a set of fenced ones, and both only grow. Stewards follow from it
alone: the next one that is left. So there is no table of duties to agree on, and no election between sites. They can hear of
two fences in either order and end the same. A new site joins by speaking, and the log, not the cluster file, says who belongs.

**Taking the lost site's column off the ceiling is wrong,** which was our first plan. Its charges come off the ceiling at once and
off its column only when it reports, so those units would go twice, and the account be refused what it has. The true loss is the
ceiling less what the others hold, at a moment when nothing is in flight, and a busy account never has one. A census makes one: its
sites stop giving gifts and send each charge with its report, so new spending leaves that difference alone, and markers flush out the old.
A join runs the same census. It writes off nothing, which the tests check, and it saves a second protocol.

**What an heir is told.** These were argued, and only the last was built.

| Option | Why not |
|---|---|
| Every change to a book | About 20 bytes for each request in `churn`, whose limit is 40 |
| Each book now and then | The others go on spending for hours before a fence, and all of that would count as lost |
| Hold a purchase's yes until the heir has it | It would forget no purchase, but add a round trip to each, and stop sales while the heir is cut off |
| **The steward's own sales, spending and refunds** | Each holder keeps a tally of the rest in its row, and hands it in only at a census |

**A purchase could be spent twice.** Bequests are paced and loans are not, so a site could hold a purchase's rights while the heir had never heard of it.
After the fence a retry made them again: 125 units for 100 bought, in `FenceTest`. The last two of these were built.

| Option | Why not |
|---|---|
| Lend and grant nothing until the heir has confirmed | A fourth hop for whoever spends a purchase at once, and no rights at all while the heir is cut off |
| Tell every site of every sale | Eleven more messages for each, unpaced |
| Take the census's surplus out of the account's next purchase | Free until the day, but the next purchase may be a new one, and its yes a lie |
| Send the ID ahead of the rights, until the heir has confirmed it (the commit "core: a lost steward's sales travel ahead of their rights…") | The kindest, as a retry replays. But a loan after a burst of purchases grew from 19 bytes to 47, and a 50 kB/s link spread 13,507 of 20,000 accounts in 30 s. It took 170 lines, and failed when the heir was lost too |
| **Credit no unknown own ID where the census finds a surplus** | It costs nothing until the day, and then holds up those few accounts' own-ID purchases for a retention period |

That is enough. With no surplus, the survivors have had no more than the known purchases, so a forgotten one can safely be credited again, whoever's rights they were.
`RosterInAnyOrderTest` now checks their holdings and spending against each purchase ID counted once: without the rule seed 1,382 fails, and with it none of 8,000.

**Duplicates that the steward never heard of.** Each site reads back what the lost steward had not confirmed, and tells every member, since the other charge may have been
confirmed, and then only its own site's store knows of it. That is the backlog once more on each link. The duplicate is listed, and not put in the pool: a steward whose receipt
was lost may have returned it and spent it, and a fence must make no rights. Those that it did return were then listed twice, so a refund's bequest now names the ID and who paid.

**What failed.**
- A grant to two sites was added back to the estate at once, in case both put it in their tallies. An independent check found a write-off of twice
  an account's purchases, after one of them had withdrawn. It is now added back only when the second site confirms.
- Sent at once, 20,000 purchases' worth blocked a 50 kB/s link, and a waiting request was late (`BackgroundTrafficTest`). The bulk lane did
  the same, as its window starts at 1 MiB. They now wait on the shelf and are paced by `Congestion`. With a floor of 64 a lap, they kept
  the link looking queued, and loans reached only 17,199 of the accounts in 30 s. Backing off to 4 and creeping up, all have theirs in under 24 s.
- Tallies were handed in as soon as a census began. If it was for a join, or another loss, they could go to a steward that was dead but
  not yet fenced, and purchases were forgotten. `RosterInAnyOrderTest` found that twice. Now they wait until every member has spoken.
- A packet that left just after the fence told the fenced site that its outbox was confirmed. It concluded that it had gone back in time,
  and its alarm asked for its newest disks (6 of 100 seeds of `LostSiteTest`).
- An independent check lost a steward together with a site that had sold minted purchases, and those units vanished unlisted. The heir is now
  told their sum too, and uses whatever of it no surviving seller owns to. It also had the two sides of a cut fence each other, in silence.
  A fence now needs most of the sites, or the operator's word, and sites that have fenced each other raise an alarm.

**Costs,** in the simulator, before those three changes. It adds a byte to each message to an heir, and one message to each minted purchase.

| | Before | After |
|---|---|---|
| `churn` at scale 0.3 for 60 s, one node a site, no faults: bytes a request | 79.59 | 79.72 |
| The same: p99.9 | 340 ms | 340 ms |
| To the heir, for an account's first purchase under an own ID | | 41 bytes |
| The census after losing the only steward of a million accounts, with two sites left, 95 ms apart | | 106 s, 70 MB |

A holder's row has one more column, and an heir keeps a short row for each account. The census was not run with more accounts, or under a heavy load.

**Do the tests bite?** Five faults were planted by hand, and `RosterInAnyOrderTest` caught each within 400 seeds: gifts during a census, charges
sent apart from reports, markers that do not wait for the bulk lane, a lost site's grant returned to the pool, and pledges kept to a lost steward.

**The rules' version** is one byte at the head of each entry, checkpoint and packet. A digest of the ledger's decisions would catch a forgotten
bump, but would change with every tuning of placement, and no cluster has been deployed yet.
