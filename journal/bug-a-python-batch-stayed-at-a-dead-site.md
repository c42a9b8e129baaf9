# Bug: Python's `batch()` failed over only 128 calls

Status: fixed.

**Found by** a tester, on real nodes.

**How it showed.** With the home site dead and another listed, 872 calls of a batch of 1,000 were `unavailable` after 10 s. Java and TypeScript got every yes.

**Cause.** A batch made its first attempts together, and then gave each open call to one of 64 threads, where it began its own 4 s at the home site. So there were two paths, and the second was 64 calls wide.

**Fix.** There is one path now. `Site.call_all` tries a list of like calls in rounds, each of which is one request, and `Router` moves the undecided ones to the next site together. A single call is a list of one. The home site's turn counts from the start of the batch. All 1,000 had a yes at the other site after 4.1 s.

A round retries only what the retry budget pays for, so one whose verdicts have paid for more is followed by the next at once. That was not enough. A second tester's 4,000 purchases, whose steward was 90 ms away, met a dead follower, and 2,482 were still undecided after 10 s: the budget held at most 100, so each round trip carried 100. Verdicts may now fill it to 1,000, and each round is a quarter larger than the last. Even then 1,303 failed, for a reason that we had missed: a call tries the nodes in turn, so every third round took the whole budget to the dead one. A node is now counted as tried only if it has decided none of a round.

**What lost.** A thread for each open call is the smallest change, but a batch may have 100,000 calls. It was not built.

**Cost.** As in the other libraries, a batch so large that a healthy home site needs over 4 s for it moves its rest to the next site.

**Tests.** `test_merging.py`: `test_all_of_a_batch_fails_over_when_the_home_sites_turn_ends` and `test_undecided_calls_are_retried_in_batches_as_the_budget_allows`.
