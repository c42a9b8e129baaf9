# A revoked token still spent, when two were revoked at once

**How it showed.** An independent tester revoked four tokens with `xargs -P4`. Each command said "Revoked", and in five runs of five, one to three of the tokens still redeemed.

**The cause.** `token revoke`, `rotate`, `retire` and `init` each read a file and replaced it, with no lock. So the last writer won.

**The fix.** They hold a lock on the folder from before they read until they have written (`SecretFiles.whileLocked`). `EditsAtOnceIT` shows it.

**What it cost.** An empty file, `.escrow.lock`, stays in the folder.

**An independent attempt to break it** twice ran six revocations, a rotation and an `init` at once, as real processes. The file kept all twelve revocations and both new keys. By reading, the first `init --site` still writes `cluster.json` before it takes the lock.
