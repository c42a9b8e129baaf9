# One caller's flood got the others' calls turned away

**Who found it.** A review of release 1.0, by reading.

**How it showed.** In a simulated site of three slow nodes, 50,000 writes a second over 300 accounts got another tenant's 100 a second answered `overloaded`. On a real listener, one connection had 17,101 forged tokens checked in four seconds, as fast as the test could send them.

**Cause.** Every queue on the way to the log was first come, first served, and shed by age. Nothing limited the requests of a connection that had no token.

**Fix.**
- The door knows how many calls each token has open, and marks those of a token that has few. The mark goes with a forwarded call from version 12. Marked calls have their own windows, and take turns with the others in the leader's queue.
- A door that is behind still lets each token have its 16 reserved places, while fewer than 256 tokens have calls open.
- Past 2,000 tokenless requests a second at a port, each such request pauses the reading of its connection, unless that has shown a good token.

**Wrong turns.** A line of their own inside one window was not enough: a shrinking window has no room for over 120 ms, and the marked calls were shed by age. Giving a flood the priority of overdue calls was dropped on paper, since the largest honest caller would lose the signal that steers its window. So was refusing an address after its forgeries, since a stranger behind a proxy could then shut out every new token.

**Cost.** In an overload a few calls can overtake earlier ones. Each sender has twice as many windows. In a flood by strangers, a health check on a kept connection can wait a second.

**Tests.** `FloodOfWritesTest` fails in two of its three cases without the mark. `GreedyCallersTest.aStrangersForgedTokensAreCheckedOnlySoFast` fails without the pause.

**A tester** ran 300,000 calls a second on real processes, and another token's 100 a second got only yeses, of which about 3% were late. The pause also delayed a caller by up to 3.2 s as it changed from a revoked token to a good one. A connection that has ever shown a good token is therefore no longer paused; it is closed within seconds if it shows no other.

**Timing.** Commit `5faf9e67` and release 1.0 ran `peak-on-sites` with TLS three times each. Release 1.0 had p50, p99 and p99.9 of 4.8/13.5/24.6, 5.1/17.5/46.0 and 4.6/11.2/17.6 ms, with 0, 2,078 and 197 late answers. The new build had 4.2/10.8/25.7 and 4.4/13.0/60.4 ms, with 123 and 0. Its third run collapsed, with 13.7 million late, and answered nothing 43 s after the load. That machine had waited five times as long for its host as in any other run, but a regression is not ruled out.

## New connections

Each handshake costs a door a signature, and nothing limited how many a stranger could begin. An address that has shown a port no token may now end 200 TLS connections a second there, after a burst of as many. Its further connections are closed as they are accepted.
`ExposedListenersTest.anAddressThatShowsNoTokenGetsOnlySoManyHandshakes` failed before. It counts handshakes; the gain for other callers was not measured.

Pausing every new connection in a flood was dropped on paper. Honest callers who timed out in that pause would count as the flood, and keep it going.

## What is left

Two large tenants still share their fate. The ledger's room for waiting calls is shared by account, not by token, so hundreds of empty accounts can fill a lane to a slow steward. A door cannot tell which calls will need the steward, so a cure must carry the door's mark into the log.
`FloodOfWritesTest.norAreThoseThatNeedTheStewardBehindAFloodOfEmptyAccounts` is expected to fail.

Handshakes are not limited at an address that has shown a token, such as a proxy's, nor over many addresses together. Neither are gRPC's health checks, a new connection's first read, or forgeries on a connection that has shown a good token.
