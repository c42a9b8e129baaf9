# The HTTP libraries gave up attempts that were going well

**Found by** two testers, on real processes.

**How it showed.** TypeScript never read the feed of a site 236 ms away, and failed 7,130 of a burst of 8,445 calls while the site was idle. Python could not read the feed of a site without a majority, though `curl` could.

**Causes.** TypeScript gave a whole attempt 1.5 s, which included its wait for a connection, the handshakes and the download. Each retry began as cold as the last, and a burst used up the retries' budget.
Apart from that, a node without a leader waits 2 s before it answers a read from its own copy, and neither library waited so long.

**Fix.** TypeScript now times only a connection's silence, as Python did, and the call's deadline. Both allow a read of the feed or the accounts 2 s more.

**Cost.** Such a read leaves a silent node after 3.5 s, where it took 1.5.

**Tests.** `connections.test.ts` has the slow page and the burst, and `test_connections.py` the wait for a leader. All three failed before.
