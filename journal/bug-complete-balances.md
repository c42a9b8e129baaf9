# A complete balance said what was not so

**Partly superseded** by [balances amid voids](balances-amid-voids.md): a read now adds up totals.

**How it showed.** With no fault, a balance listed 250 units at a site that held 25, because a loan was on its way there. A grant that a cut then undid was read as redeemed. And a yes at a site that was joining was missing.

**The causes.** The balance was the steward's book, in which a loan is the holder's and a grant is spent from the moment that they leave. And it polled only the sites that the steward knew when the read began.

**The fix** (`Reads`).
- A holder's reply to the poll says what it holds. The balance lists that, with its later sales and less what it has since reported or returned. The rest is listed under the steward, which sent the loans and grants that are on their way.
- A site that joins during a read is polled too. Whoever gave it rights has told the steward of it before answering the poll.
  A new site no longer spends a purchase of its own before the steward has heard of it, and while a lost site may have given it rights, no balance is complete.

**An attempt that failed.** Calling every balance incomplete while a listed site has yet to speak is simpler, but would last for the whole of a rolling restart.

**Tests.** The first three of `CompleteBalanceTest` failed before. `ReadsTest.inAnyOrder` now also holds each balance to the calls that were charged in the end.
On real processes, `testing/blackbox/run --lab --seed 7305 --retention 60 --faults cuts,kill_leader,pause_leader,power_cut,short_cuts --duration 200 --rate 25` found no wrong answer in 76,170 calls.
Its cores were full, so about 1,150 answers were late.

**What it cost.** A few bytes in `Polled`.

**Gifts.** One that was still on its way between two holders just after a heal was listed under the steward, which had never had it. Each holder now sums what it has given each other site and had from it (`Gifts`), and its reply to a poll has those sums.
What a giver has counted and its receiver has not is listed under the giver. `CompleteBalanceTest.aGiftOnItsWay…` fails without that. It costs a row for each account that has had a gift at that site, and a few more bytes in `Polled`.
