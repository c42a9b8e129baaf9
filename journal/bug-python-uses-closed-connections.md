# After two quiet minutes, Python failed calls to a healthy site

**Found by** a tester, with a client that listed 20 nodes.

**How it showed.** The first call after a quiet spell was `unavailable` after 10 s.

**Cause.** Nodes close idle connections. The library used one without looking, blamed the node, and sent each retry to another node's dead connection after a doubled pause.

**Fix.** It reads from an idle connection without blocking before it uses one. A limit on a connection's age lost, since it would miss restarts and proxies with other limits. Node.js and gRPC already watch their idle connections.

**Cost.** Each call makes two more system calls.

**Test.** `test_a_connection_that_the_node_has_closed_costs_no_retry` failed before.
