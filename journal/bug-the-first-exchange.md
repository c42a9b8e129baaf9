# Three faults of the first exchange

**Who found them.** A review, by reading, before the exchange was in any release. Each was then shown in the simulator.

| How it showed | The cause | The fix |
|---|---|---|
| One frame of 8 MiB from another site, even a fenced one, halted the exchange's node | A crossing was also taken from a connection, at any length. Wrapped for its primary, it was over the limit of a message | Nothing longer than a datagram is taken from another site, and a part's queue is bounded for each site |
| After a hand-over, the exchange served the old and the new primary in turn for half a second, and dropped datagrams at each change | Nothing told the old one that it had stopped leading | Bundles carry their epoch, and the later one wins |
| On a path with a small MTU, sites kept falling silent | Bundling made long datagrams of short heartbeats | A primary whose link loses long datagrams writes straight |

The review also saw that the guard after a pause could end at once, and a second one that a bound shared by all sites would let one of them crowd out the others' heartbeats. We closed both without a test.

**What the fixes cost.** A bundle is a byte longer. One narrow path takes a primary off the exchange for all sites.

**The tests** are the last three of `ExchangesTest`, which all failed before.
