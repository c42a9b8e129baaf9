# A burst through the TypeScript library failed at a healthy site

**Who found it.** A tester, on real processes.

**How it showed.** Of 1,000 redemptions at once with one follower dead, 91 were `unavailable` after 10 s, while the cores were idle. With no fault but cold TLS connections, 277 of 1,500 were. Python passed the first scene in 9.9 s.

**The causes.** The budget allowed 100 retries and then 10 a second, whether or not they succeeded. Java's gives a token back for a retry that is decided. And every TLS connection parsed the authorities afresh on the one event loop, which made handshakes time out and need those retries.

**The fix.** In Python and TypeScript too, each of a decided call's first two retries earns 1.25 back. A node's connections share one TLS context. Python already shared its own.

**The cost.** A site that is recovering gets its backlog faster. One that decides nothing gets no more retries than before.

**Tests.** "retries that are decided pay for more" in both libraries, each of which failed before. The shared context has no test of its own. The tester's two scripts were run again, and pass.
