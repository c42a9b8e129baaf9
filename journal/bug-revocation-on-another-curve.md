# A revocation had no effect among P-384 keys

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** Every node had a P-384 key. After `init --dismiss`, the dismissed node went on serving, and no other node could restart.

**Cause.** `init` always made P-256 keys. A node agrees on a secret with every listed key, and refused the whole list if one agreement failed. So it kept the list with the old key.

**Fix.** `init` makes keys on the curve that the nodes have, and refuses to list a mixture. A node takes a key on another curve for unlisted, and raises an alarm that names its owner. So a list that release 1.0 wrote now revokes what it was meant to.

**Cost.** `init` reads the certificates a few more times.

**Tests.** In `KeyFormsTest`, `aRevokedNodesNewKeyIsOnTheCurveOfTheOthers`, `initListsNoKeysOnDifferentCurves` and `aListedKeyOnAnotherCurveStillRevokesTheOldOne` failed before.
