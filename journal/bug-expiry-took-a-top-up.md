# An expiry took a later purchase's units

**Who found it.** A tester, on real processes, with no fault.

**How it showed.** Just after 100 units expired, an account spent 10 and bought 100. The expiry withdrew 100, for 3 or 4 of 80 accounts. Another account held all its expiring units and bought 100 more, and the expiry withdrew those.

**Cause.** The withdrawal was capped by what was available, in which a top-up hides both a debit that the archive lacks and a hold.

**The first fix.** The expirer read `purchased` before the archive catches up, and counted nothing that was bought since. It also took reserved units off the lot, as it does debits. Both err towards the customer.

**What that left.** The same run then failed for 1 of 80 accounts. A debit and then a top-up could still fall between the last balance and the withdrawal, which is one or two round trips. And held units that were released [never expired](bug-held-units-never-expired.md). No client can close the first:

| Idea | Why it fails |
|---|---|
| Freeze the account meanwhile | It refuses the customer's jobs, and could undo an operator's freeze |
| Hold the units, catch up, and capture what is due | A capture is a redemption, so it is billed |
| Give the excess back | A withdrawal has no refund, and a token that may purchase could make units |

**That fix bred a bug,** which a tester found by reading. All reserved units came off each lot, so one hold of 100 spared three lots of 100 that were due together.

**The cure.** A hold can now end in a withdrawal. The expirer holds what seems due, catches up with every site, replays the account, and withdraws that much of the hold (`Expiry`). Whatever happened before the hold is in the replay, and nothing after it can touch the held units.
The ledger gains no state: the hold has a withdrawal's key and ignores a freeze, and its close makes a withdrawal in place of a redemption. The race that the first fix narrowed is gone, and so is its arithmetic.

Our first plan was a withdrawal that the ledger refuses once the account has bought more. But a site spends its own rights without asking, and rights can reach it before the news of their sale. Only a poll of all sites knows `purchased`, and the rights must be set aside during that poll, which is a hold.

Two things followed from the design:

- An ID makes one hold at a site, so a second try needs another ID, and the ID no longer keeps two archivers apart. Each reads the balance after its own hold, so one of them sees the other's hold or withdrawal. A withdrawal that exceeds its lot comes off the other expired lots.
- A lot now ends by its withdrawal's event. If it were deleted at the yes, as before, that event would come off the next lot.

**Cost.** An expiry takes a hold besides its two balances and its withdrawal, and its account is replayed twice. In the race, the top-up's units are reserved by mistake for a second or two. The calls need protocol version 12, so a new archiver expires nothing until the upgrade is finalized. The racy path was not kept for that time.

**Test.** `ExpiryTest` puts a debit and a top-up, a hold, or a second archiver before each of the expirer's calls. `FreezesTest` has the ledger's side.
