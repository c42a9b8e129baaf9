# Packing charge streams

Status: current.

**Decision.** A record between sites has 12 bytes of ID and one byte of flags. It names its account by pointing back at an earlier record of the same stream, within the last 65,536 (`BatchCodec`, `AccountWindow`).

## The problem

The rebuilt ledger sent 42.5 bytes between sites for each call of `peak`, against the release's 25. Own IDs are 57% of the calls, and each goes to two readers.
A record took 37 bytes, or 21 for the hot account. That makes 37.4 bytes a call, so everything else together was about 5, and a record had to fall to 17.5.

Sixteen of its bytes were the ID, which [has only 96 bits](../service/node/src/main/java/dev/escrow/node/request/Fingerprints.java). Sixteen more were the account, since a batch of 128 records seldom names one twice.

## Options for the account

| Option | Bytes a record | Verdict |
|---|--:|---|
| Spell it out, once in each batch | 12 | What we had. With short IDs and flags it gives 33 bytes a call (computed) |
| Leave it out, and ask the payer after a match | 0 | No. The steward must count a duplicate as due to its account in the entry that moves the watermarks |
| The steward's three-byte aliases | 3 | No. The second reader does not know them, and needs the accounts exactly when the steward is lost |
| Five bytes of the key, looked up in the reader's books | 4 | No. A reader may not have heard of a new account, so it needs a checksum and a second round trip, which a refusal would wait for |
| A table of names that both ends update, as in HPACK | 3 | No. Three replicas with different cursors share each batch, and a table that is out of step gives a wrong account |
| **A pointer to an earlier position, as in LZ77** | 3.3 (computed) | Chosen. A position's account never changes, so a window that is out of step gives no account, and never a wrong one |

The sender points only at records that it has sent through every feed that takes the batch. A replica that still meets a pointer it cannot follow begins a new epoch, as after any loss.
The window was sized by computation: with 65,536 positions about 7% of the `medium` group's charges miss it, and with half as many 17% do. The `small` group nearly always misses.
It costs a replica 1 MiB for each stream that it reads, and a leader 1.5 MiB for each that it sends.

## What it gained

| Bytes between sites for each call | Before | After |
|---|--:|--:|
| The simulator, `peak.json --nodes 1 --scale 0.05`, where heartbeats are about 45 of them | 85.0 | 65.6 |
