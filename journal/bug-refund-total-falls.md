# As a cut began, a repeated refund had too low a total

Status: current.

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** After complete refunds of 4 and 6, a repeat of the 4 got `units: 4` and `replayed: false`. The called site was being cut off from the payer, and did not know that yet.

**The cause.** The called site spoke for an absent payer only if that payer was already cut off as the order was applied. If it stopped waiting later, nobody did.

**The fix.** A call keeps what its site had recorded as it began. When it is answered, that record speaks for each payer that has not replied (`RefundCall`).
Using the record for every payer would be simpler, but two equal calls at different sites could then both be called replays.
The tester's own scene is now `unavailable`, since [no site says yes for an absent payer](bug-refund-never-paid.md). The record still matters where the called site's duplicate has not been voided yet.

**What it cost.** An open call holds a few more bytes. It needs protocol version 12.

**The test** is `RefundsOfDuplicatesTest.aRepeatAsACutBeginsHasTheTotalThatItsSiteHadRecorded`, which fails under version 11.
