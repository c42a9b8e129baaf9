# A moment's overload of a steward stalled every site for good

**How it showed.** Twelve sites asked for an empty account 60,000 times a second, and its steward paused for 0.6 s. Verdicts fell from 600,000 in 10 s to about none,
and stayed there for as long as the load lasted. Other accounts of that steward stalled too, and after a flood an idle account could not be drained for 23 s.

**The cause.** Only counts limited the asks that a site had open, so eleven sites could queue half a million in their urgent lanes. That is many seconds of a small steward's work.
Every verdict then came after its caller had gone. Refusals are not remembered, so each retry joined the end of the same queue.

**The fix.** `Backpressure` counts the messages in each urgent lane that the receiver has yet to confirm. While none is older than 450 ms, a lane takes any burst, as before.
Once one is, the lane may hold only what its receiver confirmed in the last 450 ms, and at least 2,048 messages. A call that would add more is told `overloaded`, before anything is sent.
The limit ends 2 s after the last late message or turned-away call. Accounts with few calls waiting have room for 1,024 more.
The same rule covers borrowing in a partition, which writes to the lane of every site in reach.

**Options that lost.**
- *A limit that always applies* would turn away the first second of every legitimate burst.
- *Counting the asks that await a verdict* would count those that the steward has taken and holds for a backlog of IDs, so one stuck account would shut the others out.
- *Learning the route's delay from the lane* would take a standing queue for distance, and let it grow. The cluster file's round trip is used instead.

**Tests.** `StewardOverloadTest`, whose three stories fail without the fix, and `BackpressureTest`. `RefusalsTest.anEmptyAccountBehindABacklogIsNotNoticedByAnother` now delivers the steward's receipts too, as every real packet does.

**What it cost.** The ledger's rules and its checkpoint changed. If a link's delay stays far above the cluster file's, so that a round trip takes over 450 ms, a site can send that steward only about 2,000 messages for each round trip; the rest are told `overloaded`.
