# A charge that a site has replayed outlives its payer

Status: current.

**The problem.** A steward's index has its own site's charges at once, and the readers get them about 250 ms later. In that time the steward can answer another site's ask with `Replay`.
If it was then destroyed, a surviving site had said yes to the job, yet a retry at a third site was charged again or told `insufficient`. The survivor had a note of the charge, but only for its own callers.
The same holds for any payer that is lost together with its steward.

**The rule.** A site lists each charge that it replays, as the payer's own unchanged record (`ReplayedCharges`). When an index recovers a fenced site's records from a node, the node sends that list after its stored records.
So the record is treated exactly as a stand-in's copy is: it replays, it voids later duplicates, and it counts as spent in the write-off. No message is new.

| Option | Verdict (argued) |
|---|---|
| The steward replays a charge only once a second reader has it | It adds a round trip to a retry, and a full or slow reader would hold up replays |
| The site lists the replay in its own charge stream | It would get a new position and generation. That lengthens the ID's window, so a later use of the ID could be voided though nobody had paid for it |
| The site's index stores the record at once | The ledger cannot tell when an index has it durably, so it needs a list and a further cursor anyway. A full index would have to refuse it |
| Members send their notes to the heir's ledger as they restate | The notes lie in the ID files, which cannot be listed, and the heir's index would need a way in from the log |
| Keep only the last few seconds' replays, in memory | A reader can be hours behind |
| **A spool, which only a recovery reads** | Chosen. It is in the site's log, so it also outlives the loss of every index disk |

**Cost.** A replay through a steward takes about 50 more bytes of disk until its generation is forgotten. Local replays take none. Each generation's part of the list has its highest positions, so a recovery skips the parts that its cursors already cover.

**The model came first.** Its oracle now holds the members to every charge that one of them has replayed. Without the rule, 5 of 2,000 games ended in a wrong refusal (`REPLAYS_NOT_RECOVERED`).
With it, 2 of 20,000 games still failed, with a write-off that seemed too small. The trace showed a fault of the oracle: a fenced steward that ran on had sent a replay to a site which already knew the payer to be lost.
A recovery may or may not find such a record, and both outcomes are right. The exact oracle over real ledgers has the same new check.

**What remains.** A lookup's or an `id_reused` answer leaves no record at the site that passes it on. Those charges fall under [the fault model](../docs/guarantees.md#the-fault-model-for-whole-sites), as any other of a lost site's last second does.
