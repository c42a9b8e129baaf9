# A fresh stamp seems stale at another node

**Who found it.** A tester of the stamps, on real processes.

**How it shows.** After a lookup's 404, a caller fetched a new stamp and redeemed at another node. About 18 calls of 30 were `unavailable`, with no fault. The libraries' retries hide it.

**The cause** had two parts. Another node dated the call by the stamp's last entry, which on a quiet site is the 404's own.
And a call was also taken to be as old as its date. That is a lower bound, which loses up to 20 ms at the port, and more as a follower moves it to its leader's clock. The dates of fresh calls were 44 to 60 ms old.

**The fix.** The stamp [goes to the leader as it is](bug-returned-node-misdates-a-stamp.md), and alone places the call. It proves that the call was made after its moment, so no margin adds any safety. Such a call is dated as it reaches the leader.

**A wrong guess.** We took the first part for the whole cause. The simulator agreed, since its calls arrived with exact dates, but on real processes 17 of 30 still failed. A print of each call's age at the leader showed the second part. The story's stamped calls now arrive as uncertainly as real ones.

**What is left.** By reading, a busy leader keeps the times of its entries only to within 10 ms. So a stamp that was given within 10 ms of a refusal can still be stale, at any node. The retry is served.

**Test.** `StampedCallsTest.aStampFromJustAfterA404IsFreshAtEveryNode`, whose far cases failed before. The tester's scene now has 30 yeses of 30. The fix costs nothing.
