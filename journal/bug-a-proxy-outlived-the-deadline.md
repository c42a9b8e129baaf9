# Bug: behind a proxy, a given-up call acted long after its deadline

Status: fixed for a call that waits at a node.

**Found by** a tester, behind the shipped HAProxy file.

**How it showed.** A follower was paused, and a library gave up its calls after a second. The follower woke 10 s later and charged them. In the same way a given-up threshold undid a later one that another site had confirmed.

**Cause.** Only the process that had issued a stamp applied its `within`, and behind a proxy most stamps are another node's. The others began the call's time when they read it.

**Fix.** Any other node of the site counts `within` from the earliest that the call can have reached its machine, which `Arrivals` already knew.

**What is left.** A node cannot see how long the proxy itself held a call before it connected. The stamp's moment still keeps such a call from undoing a refusal.

**Cost.** A door that cannot empty its sockets for about half a second dates calls that early, and so tells such calls `unavailable`.

**Test.** `StampsTest.theTimeOfAnotherNodesStampRunsWhileThisOneIsPaused`.
