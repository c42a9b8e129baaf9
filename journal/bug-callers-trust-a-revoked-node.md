# Callers trust a revoked node

**Who found it.** A review of release 1.0, by reading.

**Cause.** Callers check a node against `ca.pem`, and a revocation changes only `nodes.pem`. The manual had no step that made them refuse the old certificate.

**Status.** It is open. The manual now has [steps that replace the authority](../docs/security.md#replacing-the-authority) with no restart of a node, but a revocation does not take them by itself.

**What was considered.** A stock TLS client refuses a certificate only once its own files change, or the certificate ends. Having callers trust `nodes.pem` would break them at each renewal. Having `init --revoke` make a new authority would break the documented revocation, since the old one may not sign another. Certificates that last hours need an authority that runs all the time, in every cut-off site.

**Tests.** `ReplacedAuthorityIT` takes the steps on a real node. Its case for a revocation alone is expected to fail.

## What a tester found in those steps

On real processes, a fenced site that came back after the authority had been replaced was not told of its fence, since the handshake failed first. It still said yes 25 s after the heal. That is [fixed](bug-fence-unheard-after-a-new-authority.md). An archiver also kept an open connection to a revoked node, which the manual's steps now allow for.
