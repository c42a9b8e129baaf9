# Every `bench --host` polled every starting node

**Who found it.** A tester who was tracing slow restarts on one-core machines.

**How it showed.** While a site of 48 started, one `bench --host` asked those nodes for `/readyz` 2,150 times a second, which took nearly half of its own node's core. A restart beside such a host took 40 s instead of 10.

**The cause.** Every machine plays the whole schedule, and `LocalFaults.restart` told the `Lookout` of every restart. But readiness only ends the checks' excuses, and a host checks nothing. `Launcher` also told a node on one core that it had two, which turned off what a node does to share a single core.

**The fix.** A host asks only its own nodes, so the timeline that it prints shows the others as ready at once. A node is never told of more cores than the machine has. In the tester's scene the host now asks 0 times a second, and its node is told of one core.

**What we did not do.** Load machines still ask every 20 ms. Asking once a second would excuse a ready node's late answers for up to a second more, which is a weaker check. By the tester's figures, being asked by 436 machines cost a starting node about 2 s, and a run has about eight load machines.
Every host also still reads a site's metrics three times before a fault strikes it, since all must pick the same nodes.

**The test** is `LocalFaultsTest`.
