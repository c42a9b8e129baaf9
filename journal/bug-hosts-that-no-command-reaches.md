# `init` took host names that no command could reach

**Who found it.** A tester of release 1.0.

**How it showed.** `escrow init` accepted `escrow_iad_1`, and a name with a final dot. The nodes started, but every command failed to reach them.

**The cause.** `init` checked only a name's characters. Java's URLs have no host with an underscore, and TLS cannot ask for a name that ends with a dot.

**The fix.** `init` refuses a new host that a URL cannot hold, or that ends with a dot, before it writes anything. A cluster file that has such a name still opens, since its nodes and other callers may be working.

**What it costs.** Such a machine needs a second name, or its address.

**Test.** `InitDefaultsTest.aHostThatNoCommandCanReachIsRefused`, whose case of the underscore was seen to fail without the fix.
