# Bug: over TLS an early 401 or 413 was lost, and nginx dropped every node

Status: fixed.

**Found by** a tester, behind `deploy/nginx.conf`.

**How it showed.** A stranger's batches of 1 MiB made nginx answer 502 to four fifths of another customer's calls. With no proxy, a batch of 3 MB got a reset in place of its 413. nginx also refused legal batches of over 1 MiB, with a 413 that had no `code`, and that callers therefore repeat.

**Cause.** After an early refusal a node closes its sending side, and drops what arrives for 2 s. With TLS the bytes still went through the closed TLS handler, which reports the end of the input at the next record. The node then closed a socket with unread bytes, which resets it. nginx took that for a dead node, and passed the request on to the next.

**Fix.** A lingering connection drops its bytes ahead of TLS, and writes nothing more. The nginx file allows 2 MiB, gives a node's own answer to a larger body, and takes a node out only after three failures, so that no single request can.

**What lost.** `proxy_next_upstream_tries` was considered and left out. A large site may have many nodes down, and a request should get past them all.

**Cost.** Three requests instead of one meet a dead node in each 2 s.

**Tests.** `ExposedListenersTest.aCallerThatSendsAllOfItsBodyGetsAnEarlyRefusalOverTls` and `NginxIT.aBatchMayHaveTwoMebibytesAndALargerOneIsToldSo`.
