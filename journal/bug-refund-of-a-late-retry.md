# A fresh yes could not be refunded

Status: current.

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** With no fault, an own ID was charged at one site, and retried at another late in its retention period. Soon after that yes its refund was `expired`, while its lookup still said 200.

**The cause.** The retry's charge is voided, so only the first payer can refund the ID. That payer forgot its charge a period after making it, although the ID lasts for a period from its latest charge.

**The fix.** When a duplicate is of a later generation than the charge that voids it, the steward sends every member `Prolong`. It travels ahead of the `Settled` by which they would forget.

- Each member notes both charges in its record of the ID's refunds. A run of such links is one *use*, and a refund applies to all of a use's charges (`RefundParts.reachBackFrom`).
- Each payer stores its charges and their notes again. The copies have keys of their own, since a third charge overwrites the ID's first record.
- A charge of a forgotten generation is refunded only if its note is still there, so nothing can come back twice.
- A retiring payer stays until the duplicate is forgotten.

**Options that lost** (argued).

| Option | Why |
|---|---|
| Let the duplicate's site pay once the first charge is forgotten | Sites forget at different moments, so two of them could pay for the same units |
| Keep every ID for two periods | It doubles the disks, and a third retry outlasts that too |
| Have a new charge keep the older records behind it | It adds a lookup to every redemption, which may read the disk for an attempt that has waited |

**A mistake in the first version.** The message only linked the charges. A fenced site's charge at the end of a long chain then looked like a second use, so its refund would have been written off as well as paid. For such a link the members now record the void too.

**What it cost.** A duplicate across generations costs a bulk message to each member, and one to four records at each. Other duplicates and redemptions cost nothing more. A retirement can take longer, by as long as its charges are retried elsewhere.
It needs protocol version 12, and duplicates that were found before that are not prolonged.

**Tests.** In `RefundsOfDuplicatesTest`, `aRetrysYesCanBeRefundedForAWholePeriod` and the stories with chains, fences and a retirement fail under version 11.
