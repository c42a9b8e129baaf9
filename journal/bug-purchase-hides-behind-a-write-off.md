# A purchase from after a fence is taken to be written off (open)

**Who found it.** A tester, on real processes. Release 1.1.0's archiver does not have it.

**How it shows.** An account has 3,000 units that expire in a year, and a fence writes off 997. It then buys 300 that expire in seconds. The summary does not list them, and they can be spent until a credit or the yearly expiry.

**Cause.** `LotLosses.inLots` is one counter, and `takeOff` spends it on the lots that are soonest now, also those bought after the write-off.

**Why it is open.** No fix was tried. `takeOff` should skip lots that were bought after the last write-off. That time would have to be kept in `lot_losses` and in the checkpoints, and `LotReplay.expire` and the oracle would have to follow the same rule.

**Test.** `ExpiryTest.aPurchaseFromAfterAWriteOffExpiresWhole`, which is expected to fail.
