# A huge timeout made the library throw

**How it showed.** An independent tester passed `Duration.ofMillis(Long.MAX_VALUE)` to mean "for ever", and got an exception, where every outcome should be a `Reply`.

**Cause.** The timeout overflowed as it was turned into nanoseconds.

**Fix.** `EscrowClient` bounds every timeout between zero and a hundred years. That costs nothing.

**Test.** `EscrowClientTest.noTimeoutIsTooLongOrTooShort` failed before.

**An independent attempt to break it** gave the library the longest durations, zero and a negative one, on real processes. Each got a `Reply`.
