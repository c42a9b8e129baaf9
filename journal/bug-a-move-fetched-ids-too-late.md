# Bug: a new steward fetched its request IDs only after the move

Status: the main cause is fixed. Calls that a move overtakes can still be late.

**Who found it.** The seeds with moves. Seed 26 has one move and no fault near it, and had 793 late answers.

**How it showed.** For 1.2 s after the move, no request under an own ID was refused. Those that were waiting as it began were told `unavailable`.

**Causes.**

1. A steward refuses an own ID only once its index has every member's stream. Only the first sites on a slot's list read those streams, so any other site began to fetch them when it was the steward already. In the seed that was 700 IDs from each site. For a real customer it is a whole retention period.
2. A site ends the attempts whose accounts have a new steward, and their callers had to retry.

**Fix.** The old steward's leader keeps an order to move out of its log until the other site's index has caught up (`NextSteward`). At each poll it sends that site's replicas `FetchAll`. They fetch every stream, and answer with their cursors. A payer serves any member for as long as it fetches.
The ledger has no new rule, and no answer rests on the wait, since the new steward still refuses only what its own watermarks allow. A move to the heir, or of a slot with few IDs, does not wait.

A redemption that the move has ended enters the log again and asks the new steward, as one does when a cut is declared (`PendingReplies`).

| Build | Late answers in seed 26 |
|---|--:|
| Before | 793 |
| Asking again, and fetching as soon as the move is known, not at the next poll (that part is not kept) | 551 |
| And waiting 20 ms for the other replicas' fetches, so that the stream crosses once (not kept) | 565 |
| **Asking again, and fetching before the move** | 175 |

**Wrong guesses.** We first blamed the restatement, as the test's annotation did. But the books were complete after 280 ms. We then blamed a second copy of the stream, which did cross. The real limit was the link's first window of 8 KB.

**An attempt that looked perfect.** The first build of the fix left the seed with no late answer at all, because the move never happened. The next steward did not index its own stream, so it never caught up, and the simulator's operator gives up when the load ends. `MovesUnderLoadTest` therefore checks who the steward is.

**Cost.** `escrow move` takes as long as the fetch, and must be repeated if that is more than a few seconds. The fetch stops a minute after the last order, and keeps what it has. A site that is never made the steward keeps those IDs until they expire.

**Tests.** The three tests of `MovesUnderLoadTest` failed without the fix.

## What remains

`MoveSeedsTest.aMoveMakesNoAnswerLate` is still expected to fail.

- A request that asks twice, or that waits for the farthest member's restatement, takes up to about 850 ms on the longest routes. With millions of accounts, refusals wait for the whole restatement.
- A refund that the old steward was looking up is `unavailable` once. So is an own-ID purchase that reaches the new steward before its token.
- The new steward still scans its stored IDs for duplicates before its first refusal. We did not measure that with a full index.
