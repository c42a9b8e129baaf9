# Tests of open bugs accepted any failure

**Found by** a review of release 1.0's tests.

**How it showed.** Of 44 tests that were expected to fail, 43 accepted any `AssertionError`, and one any exception. A yes on an empty account would have passed for the late refusal that the test was about, and so would a failed set-up.

**Cause.** The symptom and every other mistake ended in the same type of error.

**Fix.** `KnownBug` is the only error that such a test accepts. Each test throws it for the one outcome that its bug gives, and asserts the right outcome otherwise. Those that count late answers have a bound. To learn the outcomes, every test was first run with `KnownBug` as its only excuse, and all failed.

**One test had never shown its bug.** `aRefundThatASiteAcknowledgedWhileCutOffFromAllOthersOutlivesIt` wanted 104 units and got 0, not the 100 of a lost refund. It read the books of a site that was not the steward, so no fix could have made it pass. It now reads the steward's, and gets 100.

**Four families of seeds** passed with any number of late answers. Now any failing seed fails the build, but for seven that are pinned with their counts: five of 30 with moves, and two of 100 with billing. These counts and the other bounds are what the code gave when they were set, and were not compared with release 1.0's.

**Cost.** A change of timing can carry a count past its bound, and must then be looked at.

**Tests.** `DocumentsTest.aTestOfAnOpenBugAcceptsOnlyThatBug` keeps other excuses out.
