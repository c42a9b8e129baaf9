# The kernel resent attempts that a library had given up

**Found by** a tester, on real processes whose caller lost its packets for some seconds.

**How it showed.** Through Python and TypeScript, a job was charged 20 s after its lookup's 404. An unfreeze that had long returned also undid a later freeze.

**Cause.** Both libraries gave an attempt up with a plain close. The kernel then keeps sending what is unacknowledged, and a node dates a plain request from its arrival.

**Fix.** They reset the connection, which discards those bytes. Python sets `SO_LINGER` as it connects, so a process that dies resets too.
Node.js can reset only a TCP socket, and a TLS socket does not tell which one it uses, so the library's agent opens that socket itself.

**What is left.** A reset cannot call back bytes that have arrived. The guess that it would also discard what a paused node has not read yet was wrong: such a node still paid a refund whose retry had got a 404. Only a date on each call can cure that, or a request that a proxy holds.

**Cost.** Python's idle connections end with a reset too.

**Tests.** `test_connections.py` and `connections.test.ts` failed before. The testers' two cases now pass through all three libraries.
