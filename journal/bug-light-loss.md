# Light packet loss kept far calls undecided

**How it showed.** With 3% of the datagrams lost, 30 of 30 retries of a forwarded call were told `unavailable` at 460 ms. One datagram that was lost between two other sites did the same to a single call.

**Cause.** The contract gives a call on a healing link 500 ms, with nothing for forwarding. A lost packet looks like a brief cut, and the leader applied that limit after a break on any link, however often breaks came (`Leader.isHeldUp`).

**Fix.** The limit now applies only after a break on a link to the caller's site, the deciding site or the steward. It does not apply once breaks have gone on for 3 s without a calm second (`LastingLoss`), since the contract sets no time under packet loss.

**Tests.** `TimeBoundsTest.aDatagramThatIsLostOnAnotherLinkDoesNotCostAFarCallItsVerdict` and `AdmittedLinkLimitsTest.aFarCallIsDecidedAlthoughSomeDatagramsAreAlwaysLost` failed before. The second now asks for a verdict on most retries, and not on just one.

**Cost.** While a link flaps more often than once a second, a forwarded call may take its forwarding time on top of the 500 ms. A rare loss on a call's own way still costs it one retry.

**An independent attempt to break it** only read the fix and its tests, and found nothing.
