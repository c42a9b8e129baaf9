# What came with time, or with an unusual name

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| All of `init`'s tokens expired on one day, with no warning | Nothing watched tokens, and `init` could not renew them | A node exports the soonest expiry in use and counts refusals of expired tokens. `EscrowTokenExpiring` comes 30 days ahead, and `init` renews a token that was deleted | `ExposedDoorsTest`, `SlipsTest` |
| A `cluster.json` that was unreadable once was never read again | Its time was noted even when reading failed | A file that cannot be used is tried every second | `ExposedDoorsTest` |
| An edit of `cluster.json` was never taken up if the file kept its time, as with some deployment tools | Only the time was compared | The content is read and compared every second | `ClusterFileTest` |
| By reading, a stream went deaf after 2^31 replies | The library asked for that many, once | It asks for another with each | `GrpcConnectorTest` |
| `--id @@x` was sent as `@x` | picocli took `@` to name a file of arguments | That is switched off | `SlipsTest` |
| With `_` in a host name, `build()` threw three times of four | gRPC objects only when it dials that node | The builder refuses such a name at once, and says why. Neither a URI nor TLS allows it | `GrpcConnectorTest` |

**Cost.** Arguments can no longer be read from a file with `@FILE`. No stream was run for 2^31 replies; the test counts what is asked for.
