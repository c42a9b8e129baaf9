# A moment's overload of a steward stalled every site for good

**How it showed.** Twelve sites asked for an empty account 60,000 times a second, and its steward paused for 0.6 s. Verdicts fell from 600,000 in 10 s to about none,
and stayed there for as long as the load lasted. Other accounts of that steward stalled too, and after a flood an idle account could not be drained for 23 s.

**The cause.** Only counts limited the asks that a site had open, so eleven sites could queue half a million in their urgent lanes. That is many seconds of a small steward's work.
Every verdict then came after its caller had gone. Refusals are not remembered, so each retry joined the end of the same queue.

**The fix.** `Backpressure` counts the messages in each urgent lane that the receiver has yet to confirm. A receipt says how many records have arrived as well as how many are applied, which tells a queue from distance.
A message is allowed 450 ms, or its travel plus 150 ms if that is more. A lane takes any burst, as before, until one has overstayed that in the receiver's queue, or 20,000 have gathered behind one that is unconfirmed for 2 s.
From then on the lane may hold only what its receiver confirmed in the time allowed, and at least 2,048 messages. A call that would add more is told `overloaded`, before anything is sent.
The limit ends 2 s after the last late message or turned-away call. Accounts with few calls waiting have room for 1,024 more.
The same rule covers borrowing in a partition, which writes to the lane of every site in reach.

**Options that lost.**
- *A limit that always applies* would turn away the first second of every legitimate burst.
- *Counting the asks that await a verdict* would count those that the steward has taken and holds for a backlog of IDs, so one stuck account would shut the others out.
- *Judging by the cluster file's round trip* was the first attempt. It took added delay for a queue, and seeds 85, 102, 115 and 131 had hundreds of needless `overloaded` answers.
- *Learning the route's delay from confirmations alone* would take a standing queue for distance, and let it grow.

**Tests.** `StewardOverloadTest`, whose three stories fail without the fix, and `BackpressureTest`. `RefusalsTest.anEmptyAccountBehindABacklogIsNotNoticedByAnother` now delivers the steward's receipts too, as every real packet does.

**What it cost.** The ledger's rules, its entries and its checkpoint changed. Calls that used to wait in vain are now told `overloaded`.

**An independent attempt to break it** flooded the steward with 220,000 minted purchases a second, which the limit did not cover. From the third second on none was answered within its 2 s, and redemptions that needed the steward were turned away until 6 s after the flood.
New purchases now keep to the same limit (`BackpressureTest.soAreMintedPurchases…`). Over half were then answered throughout, and all was well a second after the flood.
A flood of 44,000 balance reads a second also crowds out those redemptions, but only until 2 s after its end.

**Rerun.** [An independent check](../check/RESULTS.md#overload) repeated the first case on real processes at `ac4fefd`, and **it still fails.** Twelve one-node sites ran on six cores that were idle as it began,
beside one process that made the calls through the library, with its default retries, and also played the wide-area network. Before the pause there were 601,021 verdicts in 10 s.
After it no call was told `insufficient` for 37 s, until 8 s after the load had stopped. Calls ended as `overloaded` or `unavailable`, and other accounts fell from 120 yeses a second to about 30.
From 20 to 30 s after the pause, 490,780 calls got 167 verdicts. All were `cut_off`, though no cut was ordered; a stall of the process that played the network would explain that. No node died, and another account's books were exact 11.4 s after the load stopped.

A second run is void as a test, because other work took about two of the cores, and it collapsed before the pause. While it was stalled and had the cores to itself, the steward used under a quarter of a core, and the calling process 3.5 to 4.9.
So the stall may now be kept up by the library's retries, which starve the played network, and not by the steward's queue. That has not been traced. It takes callers and a network on cores of their own to tell.
