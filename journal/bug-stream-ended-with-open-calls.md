# A stream's last word said "not charged" of calls that might be

**How it showed.** An independent tester read it in the code, and a test confirmed it. A node ends an `Exchange` stream as `unauthenticated` when its token lapses, and as `too_large` for an oversized batch.
Both codes mean "not charged". But the calls that were already open got no reply, and could be charged. The Java library was not misled, since it takes any end of a stream as undecided.

**The fix** (`Exchange.end`). The node first answers each open call `unavailable`, and stops retrying for that caller. So each call that it took gets one reply, and the stream's code is true of all the others.
A message of over 1 MiB ends the stream inside gRPC, with no `escrow-code`, which already means `unavailable`.

**Tests.** `GrpcDoorTest.butTheCallsThatAreOpenAreFirstToldThatTheyMayCount` and `.soAreThoseOfAStreamWhoseTokenIsRevoked` fail without it. It cost nothing.

**The option that lost** was to wait for the verdicts. That would keep a revoked token's stream open for up to a minute.

**An independent attempt to break it** was only by reading the change, and found nothing.
