# The library could not dial an IPv6 address

**How it showed.** An independent tester ran a site on `[::1]`. HTTP worked, but `EscrowClient.build()` threw, and so did `buy`, `redeem`, `balance`, `status` and `audit`.

**The cause.** The address became the path of a `dns:` URI, where brackets are not allowed.

**The fix** escapes them (`GrpcConnector`). It costs nothing.

**The test** is `GrpcConnectorTest.aClientIsBuiltForAnIpv6Address`, which failed before.

**An independent attempt to break it** found nothing. On real processes the five commands of the first case now work. So did `buy`, `redeem`, `confirm-nodes`, `fence` and `credit` with TLS, on two sites that had only IPv6 addresses. Addresses with a zone were not tried.
