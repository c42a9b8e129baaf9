# Many lookups after a fence stalled the duplicate index

**Who found it.** Seed 101 of [the mixed family](mixed-seeds.md), whose audit repeats 300 refunds at once.

**How it showed.** Those refunds were `unavailable` for as long as they were retried, 40 s in that run. The slot's watermarks and its settled generation stood still all the while, so no own ID could be refused there, and none could expire. No alarm was raised.

**The cause.** For a retention period after a fence, each lookup of an own ID opens an ask in the index, and so does a refund that must look for its charge. A report may advance the watermarks only if it holds the matches of all open asks, and it has room for 256. A claim's ask closes when its match is logged, but a lookup's stays open until the watermarks pass it. So with over 256 lookups of charged IDs open, each side waited for the other. The lookups gave up after a second, and their retries took their places.

**The fix.** From version 12, a steward has at most 128 lookups' asks open, and further lookups wait their turn (`Reads.MAX_ASKS`).

**What it costs.** After a fence a steward answers at most 128 such lookups for each report of its index. Nothing changes on a redemption's path.

**Test.** `ManyLookupsAfterAFenceTest`. Without the fix, a refusal behind 600 lookups takes 1,078 ms.

**Not tried.** The index could drop the ask matches that are logged, as it drops duplicates. But a match also says whether its ID is awaited, which can change, so that needs more thought than a limit does.

**A wrong guess.** The seed starts from a migration, and we first suspected its recovery of the lost site's IDs. That had finished.
