# A revoked token still read from the archiver

**Who found it.** A tester, on real processes, in 4 of 5 tries.

**How it showed.** Six seconds after `escrow token revoke`, two to seven of eight simultaneous calls with that token got 200.

**Cause.** With `--token-keys` the keys are read when a request finds them over a second old. One thread read them, and the others went on with the old ones, which after a quiet spell could be of any age.

**Fix.** The others wait for that thread. A timer would have needed a thread and an owner to stop it.

**Cost.** A lock for each request, which is held for the reading of one small file once a second.

**Test.** `TokenCheckTest`.
