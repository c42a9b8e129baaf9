# Slips that gave a secret away, or kept a leaked one good

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a typo in `token-keys.json`, every tenant could read the signing key in an alarm | The alarm quoted the parser | The alarm says nothing of what the file holds, and the log no longer quotes the parser | `ExposedDoorsTest` |
| A key that was pasted as a member's name, or as a node's name or address, was quoted in the log | Complaints quote names and wrong values | Any name or value of 32 characters or more is withheld from them | `ClusterFileTest` |
| With `ca.pem` moved away, `init` overwrote `ca.key` | It took a missing certificate for a new cluster | It refuses, and does so too for tokens whose keys are missing | `InitKeepsKeysTest`, `SlipsTest` |
| Without `--ca`, commands sent the admin's token in clear text | They fell back to plain HTTP or gRPC | Beyond loopback they refuse, unless given `--insecure`, as a node does | `SlipsTest` |
| `token revoke` of a file's path said "Revoked." and revoked nothing | Any text without a dot passed for a `jti` | It takes a token that these keys have signed, or a `jti` of the form that it issues | `SlipsTest` |

**Cost.** Scripts for a cluster without TLS need `--insecure`, and revoking another issuer's token by its `jti` needs `--jti`. The tests run the commands as they were first seen to fail.
