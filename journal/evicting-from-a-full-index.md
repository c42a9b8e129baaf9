# A full index reads on, and evicts what nothing can match

Status: current.

**The problem.** A steward may forget a record only when it has compared everything within 17 generations of it. With a backlog larger than its room it could compare no more, so it forgot nothing, and nor did any payer.
Eight tests were expected to fail for that and for two related stalls. All eight now pass unchanged. [The earlier entry](bug-full-index.md#how-a-full-steward-could-recover) weighs the options, and recommends the one that was built.

## The rule (`Overflow`)

1. While its storage is full, a steward's replica reads each stream on from its cursor. It looks every record up, reports the matches, and stores nothing. Its watermarks stay where they are.
2. Once it has read every member's stream past generation g + 17, and the log has every match of a record up to g, it evicts those records.
3. With room again it goes back to its stored cursors. A pass proves nothing about records that were stored after it began, so any storing, crash or new configuration ends it.

## What building it changed in the design

| The design said | What was built | Why |
|---|---|---|
| `Fetch` and the feeds need a second cursor | A replica reads or stores, never both, so it states one cursor. Going back is a new epoch, as after a lost batch | No message and no payer had to change |
| Evict once the matches' voids have closed | Evict once the matches are logged | An open void is in the ledger, which needs the index no more. The model agrees |
| A recount must fetch evicted records from other readers | The storage remembers the configuration of its eviction. Under any other it sets its cursors back to the start, and it evicts nothing until the recount is over | It reuses the path of a lost disk. Evicting before the recount gave write-offs that were too large and too small (`EVICT_BEFORE_RECOUNT`) |
| Nothing | A replica that has evicted states no cursors when it serves a recovery | Its asker would otherwise skip those records at the other sources (argued) |
| Nothing | After a pass, batches beyond the cursor are dropped, and not kept as a stand-in's are | Those that were on their way would take the room that had just been freed (argued) |

Waiting for a replica to be idle would starve under steady load. So a pass notes how many lookups it had begun when it got beyond a generation, and waits only for those.

## The model

The rule went into the executable model first, with room for one to six records in half of the games, and a pass in separate steps that crashes can interrupt. It passed 30,000 games, of which 5,562 had to recover without more room.
Without reading on, 148 of 2,000 games stalled. Each of seven other planted bugs was caught within 4,000 games.

**Wrong turns.** Three stalls in the first runs were the model's own. It ignored the matches of a report whose watermarks were out of date, kept only one range's last matches, and never compared a stand-in's record.
Mending the first of those made the model more like the code, and it then found [a wrong refusal that the code had too](twin-asks.md).

## Two related stalls

**Copies filled an idle site.** A second reader stored until one and a half margins were free, and its own callers are turned away at three. A mere copy now stops at three and a half.
The price is that such a site stops copying two margins sooner, which is about 0.5 GB. A steward's own index still goes on to one and a half, since callers at every site wait for it.

**A steward just below its reserve took no entries,** and so could forget nothing, though most of its disk was its index.

| Option | Verdict (argued) |
|---|---|
| Let entries use part of the reserve | It passes the test by moving the boundary. Slightly larger files stop the site as before |
| A ballast file that a node deletes in need | It works at any depth, but every node, demo and test would write and hold 64 MiB or more for nothing |
| Delete the whole index | It is the tested path of a lost disk, but a day's records would be fetched again because of a few megabytes |
| Evict the oldest generation | Only a pass can show that to be safe, and a pass needs a working log |
| **Shed the newest generation, and set the cursors back** | Chosen. The payers have those records, so nothing is forgotten, and it frees one generation every 10 s until the node has room |

The first node of each slot's ranking never sheds, so the site keeps a copy. No node sheds a generation that has a fenced payer's records.
The first version shed only while the site had no leader, and never ran: a site below its reserve keeps a leader that can commit nothing. Being short of disk is now the only condition.

## What remains

- **A fence while the steward is full still needs more space.** The recount reads all unsettled records at once. `FullDisksTest.aFullStewardRecoversWithoutAnOperatorThoughASiteIsFencedMeanwhile` is expected to fail.
- The first room comes when the oldest stored generation is 18 generations old, and each refill takes a pass over the backlog. Disks that are too small for the steady load never catch up.
- A site of one node does not shed, and the node that keeps its copy stays out of the log until it has room.
- If a payer and its second reader are both lost while the steward lacks unstored records of the last retention period, the write-off is too large by those charges. Older ones [stay spent](bug-old-spending-was-written-off.md).
- All of this ran in the simulator only.
