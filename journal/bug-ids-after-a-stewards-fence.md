# After a steward's fence, a charged ID counted as new

**How it showed.** A surviving site had charged an own ID, and its steward was then fenced. A retry at another site was paid for again and not listed, or was told `insufficient` on an empty account. A lookup got 503.

**Cause.** The heir consulted only its own records. The lost steward's were gone, though each payer still had its own.

**Fix.** For a retention period the heir asks every member about each own ID that is new to it (`Inquiries`). A member that paid replies, and the heir replays that charge or returns the duplicate.
- A reply waits until its sender's earlier reports have arrived, and only the first for an ID counts. So nothing is returned twice, whatever the lost steward had returned.
- No claim is called `insufficient` until the inquiries before it have been answered, since until then the ceiling may be too low by a duplicate.
- A steward now tells its heir of the own IDs that it charges itself (`OwnPayments`), which no other site used to know.

The random games also showed that a site confirmed a grant which it did not take, if it still had a record of the ID that the steward had let lapse. It now withdraws that ask.

**Tests.** `SurvivorsKnowledgeTest` (the stories on IDs), `AdmittedLedgerLimitsTest`, and `BooksInAnyOrderTest`. That game, `LossesBounded` and `check/loss.py` no longer excuse a retry after the fence.

**Cost.**
- Always: 15 bytes to the heir, and a stored record there, for each own ID that a steward's own site charges.
- For a retention period after a steward's fence: 34 bytes to every member, and a lookup there, for each own ID on its accounts. That was not measured at full scale.
  An `insufficient` on those accounts waits for the heir's longest round trip, so between far sites it can take over 500 ms.
- The formats of messages and checkpoints have changed.

**What failed.** After a cut, the backlog of a steward's own IDs kept its heir's one core so busy that the median wait there rose from 17 ms to over 100 (`RecoveryTest`). Halving the message did not help, and pacing left the 99th percentile near 50 ms, where 43 are allowed.
So a large backlog now waits for the ten seconds in which the books settle, and is then paced. The heir still carries the steady load, which in that test is 50,000 IDs a second.

**Rerun.** On real processes, `check/spot retries_after_a_stewards_fence` holds.
