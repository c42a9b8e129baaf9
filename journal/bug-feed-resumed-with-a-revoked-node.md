# Java's feed readers trusted a revoked node on a new connection

**Who found it.** A tester of the fix that made the libraries pin `nodes.pem`, on real processes.

**How it showed.** A node was revoked and the caller's list replaced. After a reset, the next read of events connected to that node again, and sent it the token.

**Cause.** `FeedCalls` kept its gRPC channel, which reconnects by itself and resumes its TLS session. A resumed session is never shown to the trust manager. The test of the fix made a new client for each call.

**Fix.** The channel is shut down when its connection ends, and the next read makes a new one. Turning resumption off would have needed the shaded Netty's own classes.

**Cost.** A full handshake for each reconnection.

**Test.** `ReplacedAuthorityIT.aFeedReaderChecksTheNodeAgainOnItsNextConnection`.
