# An authority ran out unwatched, and `init` overwrote keys

**Who found it.** A tester of release 1.0, on real processes. Either bug made every node fail its callers at once.

| How it showed | Cause | Fix |
|---|---|---|
| Thirty seconds before an operator's own authority ran out, the metric behind `EscrowCertificateExpiring` gave 730 days | It read only the node's own certificate | It takes the earliest end on the way to the authority, intermediates included. Once that has passed, the node raises an alarm |
| An operator deleted the `.pem` files to renew them, `nodes.pem` among them. A plain `init` then replaced every private key | `init` knew a public key only from `nodes.pem`, and made a new pair if it found none | It works the public key out from `NAME.key` (`PublicHalf`), and so makes a key only if that file is missing |

The earliest end in all of `ca.pem` would have been simpler. But that file holds two authorities during a change, and the old one would then keep the alert firing.

**Cost.** None.

**Tests.** `KeyFormsTest.aCertificateLastsNoLongerThanItsAuthority`, `.aCertificateLastsNoLongerThanAnIntermediate` and `.initCertifiesTheKeysThatItFindsThoughNoListNamesThem`.
