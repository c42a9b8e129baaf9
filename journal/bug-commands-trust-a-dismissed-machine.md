# Most commands sent their token to a dismissed machine

**Who found it.** A tester, by reading.

**Cause.** The manual says that operators' commands trust only the keys in `nodes.pem`, but only those that speak HTTP checked it. `status`, `buy`, `archive` and the rest trusted all that the authority had signed.

**Fix.** `AuthoritiesFile` checks a node's key against the list beside `--ca` at each handshake, so a running archiver follows a new list too.

**Cost.** A stale `nodes.pem` beside `--ca` hides new nodes from those commands.

**Test.** `ReplacedAuthorityIT.noCommandSendsItsTokenToARevokedNode`.
