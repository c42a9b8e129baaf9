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
| Real processes: four sites of 3 at their full rates, with TLS, three runs each in turn | 39.63, 39.58, 39.59 | 24.79, 24.81, 24.78 |

Those runs used `testing/tools/peak-on-sites --warmup 5 --peak 20`, on 16 cores of a quiet 32-core machine, and none gave a wrong answer. All twelve sites have not been measured on real processes. They have more heartbeats for each call, and fewer charges of the hot account in each stream.

**It costs CPU.** The same runs took 63.7, 63.9 and 63.3 s for each million calls before, and 66.7, 64.9 and 66.5 after. We had expected a gain from dropping a hash map for each batch.
A pointer misses the processor's caches at the sender and at six replicas, which explains about 1.5 of those 4%. The later runs also [opened their accounts sooner](opening-accounts.md), which may have left more work for the load.

## What the streams cost now

These are shares of the nodes' own code, without sockets or TLS, in the simulator: four sites of 3 at 0.4 of their rates, with a tenth of the `small` accounts, for 50 s. The opening and the audit are included.

| Part | CPU, % | Allocation, % |
|---|--:|--:|
| Appending to the stream | 0.6 | 0.6 |
| Reading it, for two readers and the site's own index | 1.8 | 4.2 |
| Packing, and unpacking on each replica | 2.9 | 3.6 |
| The index: comparing, half of it in filters | 6.8 | 2.0 |
| The index: its tables, runs and merges | 9.3 | 4.1 |
| The index: routing, polls and reports | 2.6 | 2.6 |
| Copies of sales, nearly all in the opening | 5.5 | 10.0 |
| Reports of totals | 2.1 | 2.1 |
| Placement | 4.7 | 3.3 |

## Not built: a second reader that stores batches unopened

The second reader only stores, so it could append each batch to a file. That would save about 45% of the unpacking, tables, runs and merges, which is 5% of the code above, and cut its 35 bytes a record, rewritten at each merge, to 17 written once.

The price comes at a fence. The second reader is the heir, and it can refuse no own ID until it has sorted all that it holds. At [the measured 1.1 million records a second](duplicate-index-files.md#measurements), the busiest slot's 9 billion take over two hours, against a scan of 150 s today.
A lasting stall ranks above speed, so we kept the index. Sorting a whole generation at once, when it ends, would keep the saving in merges and bound that wait at about 8 minutes. That is the next thing to try.
