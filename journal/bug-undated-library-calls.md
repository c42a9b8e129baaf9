# The Python and TypeScript libraries did not date their calls

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A caller's packets were lost for some seconds. Its job was charged after a 404, and an old unfreeze undid a later freeze, when TCP sent the abandoned attempts again.

**Cause.** HTTP had no way to date a call, and [an undated attempt cannot be told from a retry](bug-charged-after-hanging-up.md#what-cannot-be-cured). Resetting the abandoned connection stopped the kernel's resends, but not a proxy's.

**Fix.** A node gives out stamps, and both libraries send one back with every write. A stamp has two dates. The issuer goes by its own clock's reading, which also gives the attempt a deadline.
Any other node of the site goes by the number of log entries, since a library may be given only a proxy's address. No clock of the caller's enters the date.

**What we rejected,** by argument. Refusing another node's stamp would stop every call behind a proxy that takes nodes in turn. A wall-clock date would make all calls stale when clocks differ.
A stamp that the caller ages by its own clock, as the Java library does, is up to 200 ms early, and an HTTP caller cannot be asked whether it still waits.

**What needed care.** TypeScript sets the header only once the request has its connection, since in a burst the wait for one outlasts a stamp. After a refusal a library drops its other nodes' stamps, or the next call would seem overtaken.

**Cost.** A write makes one more round trip if its node has not answered in the last 200 ms. Behind a proxy, another node than the issuer keeps refusals final but does not keep the deadline. Nodes of release 1.0 get undated calls.

**Test.** `StampsTest`, `StampedCallsTest`, and the test that a write carries a stamp in each library's tests of connections.
