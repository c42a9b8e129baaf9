# Four ordinary faults that the HTTP libraries made worse

**Found by** a tester, on real processes. The first two were bred by the fixes that reset abandoned connections and renewed a forbidden token; release 1.0's library has neither.

| How it showed | Cause | Fix |
|---|---|---|
| A TypeScript caller died with SIGSEGV, if an `https` name's first address did not answer | TLS was laid over a socket that was still connecting, and Node.js replaces such a socket's handle to try the next address | TLS starts once the socket has connected |
| After one `forbidden` call, every TypeScript call threw or hung for as long as the token's source did | The token was dropped before its successor had come, and the wait had no deadline | The token and its fetch are kept apart. Only refused calls wait, and only until their deadline |
| With one node's clock six minutes fast, a third of Python's and TypeScript's calls ended as `unauthenticated` | One node's word on a token was final, though it rests on that node's clock and keys | That node is avoided, and a second is asked |
| In a cut, 473 of 500 local redemptions from TypeScript took over a second | Calls that waited for the far site held all 256 connections | Local calls and the others have a `Lane` of 256 each |

**What was rejected.** Turning `autoSelectFamily` off would end the crash too, but a name whose first address is `::1` would then never work. Asking every node about a token would cost a site of 60 nodes 60 attempts for each bad call.

**What failed.** An agent does not count a socket that is handed to it later, so the first fix needed a limit of our own. We first gave each lane an agent. A far call then fetched its stamp over one connection and opened another for itself, which an older test noticed. The lanes now share one agent.

**Cost.** A bad token takes two nodes' answers. A TypeScript client can have 512 connections to a node. Two fast clocks in one site can still refuse a call, each time that their 10 s of avoidance end.

**Tests.** In TypeScript, `connections.test.ts` has "TLS reaches a name whose first address does not answer" and "a local redemption does not queue behind calls that wait for another site". `retries.test.ts` has "a good token stays in use while its source fails", "a token's source that hangs holds no call past its time" and "one node that refuses a good token is avoided". Python's `test_retries.py` has the last too.
