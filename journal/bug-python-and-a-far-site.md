# With TLS, Python got no answer to a write from a far site

**Who found it.** A tester, on real processes. Stamps had brought it in after release 1.0.

**How it showed.** Over a round trip of 338 ms, every write was `unavailable` after 10 s.

**Cause.** TCP, TLS, the request for a stamp and the call shared 1.5 s. A timeout closed the connection, so each retry began as cold.

**Fix.** Each step has that time to itself, within the call's own deadline. Keeping the connection for the next attempt would not do, since that goes to another node. The tester found Java and TypeScript sound.

**Cost.** A node that is slow at every step can hold an attempt for up to three times as long.

**Test.** `test_a_far_nodes_handshake_and_stamp_leave_a_write_its_time`. Against the library from before the fix it fails, since the write is left 894 ms of its 1,500. It delays only the stamp, over plain HTTP, so it does not cover a slow TLS handshake.
