# The Java library wastes its first attempt at a far site

**Who found it.** A tester, on real processes, with no fault.

**How it shows.** From gru to sin, a round trip of 338 ms, the median redemption took 700 ms. At 168 ms it took 174. At 6,000 calls a second the slowest took 8 s, and in one run at 10,000 half of the calls failed. It matters after a failover, and for calls that go straight to a listed far site.

**The cause,** by reading. A first write has 250 ms to enter the log, whatever the distance (`Retrier.FIRST_WRITE_NANOS`). Its date is a round trip old when it arrives, so the node drops it.

**Status.** It is open, and no fix was tried. The library would have to measure its round trip. A stream's opening overstates that on a cold JVM, which would delay every failover within the home site. A probe understates it whenever another reply is on its way.

**The test** is `FarCallerTest.aRedemptionTakesOneRoundTripOf338Millis`, which is expected to fail.
