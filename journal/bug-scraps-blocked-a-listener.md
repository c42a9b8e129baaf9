# Bug: batches of `{}` kept a node's other callers waiting

Status: fixed.

**Found by** a tester.

**How it showed.** One token sent 100 batches of 10,000 `{}`, which is 4 MB. The node wrote 294 MB of advice, and another token's redemption waited 5 to 7 s.

**Cause.** Each entry of three bytes was owed a result of 294, which was formatted anew on the listener's thread. So a byte of scraps cost some twenty times as much as a byte of calls.

**Fix.** No call takes fewer than 24 bytes. A batch with over 100 entries more than its body could hold calls is refused whole, with 413. Whatever a batch holds, its cost is now within a small factor of that of as many bytes of valid calls. The advice is also put together without `String.format`.

**What lost.** Counting mistakes against the token's share was not built. The door sheds only after its laps have been long for 400 ms, and this attack is one lap. A shed mistake is also still parsed, and its `overloaded` is half as long as the advice. Keeping each problem's encoded bytes would help only until the scraps alternate.

**Cost.** Such a batch's few valid calls are refused with it. None of them has counted.

**Test.** `HttpBatchTest.aSmallBodyOfScrapsGetsASmallAnswer`.
