# A busy account got no refusal while sites fell silent in turn

The fix that is described here has since been replaced by [read barriers](read-barriers.md).

**How it showed.** Busy sites fall briefly silent, each before the last has been heard again. A request for more than an account had then stayed `unavailable` for as long as the account was being spent.
An independent attempt to break [the fix of a steward's collapse](bug-steward-collapse.md#an-independent-attempt-to-break-it) found it. Top-ups had the same effect.

**The cause.** The steward refused only by a book that had stood still until every site had been heard, and a busy account's book never does. It could not ignore the changes, since a fall of the ceiling may be the spending of a purchase that it has not heard of.

**The fix.** The steward keeps a `Snapshot` of the book until every site has been heard since, and then takes the next. It refuses by the snapshot's ceiling plus every rise since, which `Book` adds up.
Take the later of the snapshot and the request's arrival. Every purchase that had been acknowledged by then has since been booked, so it is in the snapshot or among the rises, and so is every grant that has been withdrawn.
Only spending from before the snapshot has been taken off. So the balance at that moment was no higher than this figure.

An own ID of more than one unit also needs proof that no site has charged it for less. A pool that holds the whole ceiling is no proof in a changing book, for the same reason.
So the steward then asks every site where the account's IDs end in its bulk lane, and waits until it has applied those (`Audits`).

**An attempt that failed.** We first did without the audit, and required that the pool had held everything at the snapshot and that the ceiling had not risen since. That was right, but an account that was being topped up never met it.

**Tests.** `SilencesInTurnTest.aRequestForAnAccountThatIsBeingSpentIsRefusedOnceEachSiteHasBeenHeard`, `andThoughItsIdIsTheCallersOwn` and `soIsOneForAnAccountThatIsBeingToppedUp` fail without the fix.
`SilencesInAnyOrderTest` looks for wrong refusals, and now also sends IDs again with other units. It was not run on real processes.

**What it cost.** A column of each book, two kinds of message, and a change of the ledger's rules and checkpoint. Such a refusal waits until every site has been heard up to twice, and once more for an audit.

**An independent attempt to break it** found nothing, by reading or in 8,000 calls on real processes, while sites were cut off in turn for 100 to 450 ms each.
The game's check is as strict as before while units do not vary. When they do, it counts an ID's largest amount from its first attempt at any amount, which is lax. It also passes if each amount counts only from its own first attempt.
