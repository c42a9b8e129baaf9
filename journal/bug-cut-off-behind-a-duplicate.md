# `cut_off` for units that a duplicate's return would cover

**How it showed.** An independent tester kept one site down on real processes, cut off another, had one job charged on both sides, and healed that cut.
For as long as the cut's backlog took to cross, a request that needed the duplicate's units was told `cut_off`, where the contract says `unavailable`. Its retries were then refused for up to a minute after the units were back. That breaks P23 and P26.

**The cause** had two parts.
- A holder's report of its spending overtakes the IDs. A partitioned steward refused by the reports alone, whereas a connected one goes by the ceiling, which falls only with the IDs.
- A kept refusal ended only with a top-up, a heal or enough local rights. Units that came back to the pool were announced to nobody.

**The fix.** A `Pong`, which a site sends whenever it has been out of reach, now says where its IDs end. Until the steward has read that far, it adds the spending whose IDs it lacks to what may be in reach, and a request within that sum waits.
And all units that come back to a pool, from a duplicate, a withdrawn grant or a census, are announced like a top-up.

**The tests** are `ReturnedUnitsTest.aRequestThatOnlyTheDuplicateCoversWaitsForTheBacklog` and `.noRefusalIsKeptOnceADuplicateHasComeBack`, which both failed before.

An independent tester then got `cut_off` for a duplicate that was charged just after the heal, and had queued behind the backlog. So a partitioned steward pings again for as long as the IDs trail the pong by over 500 ms (`.andForOneThatHasQueuedBehindTheBacklog`, which failed before).

The first tester also saw from the code that a partitioned steward refused without waiting for the purchases of a healed site, however long they took. It now waits while any site that is up owes it a pong for over a round trip and 150 ms (`.oneThatNeedsAPurchaseFromTheCutWaitsForThatToo`, which failed before).

**The cost.** Such a request is `unavailable` until the backlog has crossed, and for a round trip after any site in reach was silent. In a partition, each entry that returns units to an account sends a message to the other sites.

## What is left

A duplicate whose ID is on its way with no absence, which takes about 100 ms more than its report unless the steward is overloaded or its disks are full, still leads to one `cut_off` (`.aRequestWaitsForADuplicateThatNoCutHasHeldUp`). The retry is served.
The steward could ask every site in reach where the account's IDs end, as `Audits` does. But a site that is cut off has usually reported spending whose IDs have not come, so every refusal on a busy account would then wait for a round trip for the whole cut. We have not built that.

**An independent attempt to break it** reran the first case on real processes, where all 13 accounts of the live steward were served. It found the duplicate that queues behind the backlog, on 9 and 16 of 36 accounts, and on none without a backlog. Retries 8 s later were all served. With the repeated ping, all 36 were served at once, in one run.
