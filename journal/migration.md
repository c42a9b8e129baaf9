# Converting the previous release's data

The rebuilt ledger shares no snapshot, entry or message with commit d183e898, and that release's data must open whole.
[The manual](../docs/migrating.md) has the steps. Statements here are argued from the code unless they are marked *measured*.

## Reading the old data

Only the old ledger can replay an old log, and its `core` alone has 20,600 lines. Keeping a copy would have doubled the ledger.
So the exporter is six source files that ship as resources. `OldInstall` compiles them against the old install's jars, in the old packages, and runs them in a JVM of their own.
They reach private fields by reflection, which is safe only because that release never changes. The cost is that Error Prone does not see them, and only `MigrationIT` compiles them.

The old store deletes its working files when it loads. So the exporter gets a folder of hard links, and the real folder stays as it was. The test compares every file after a refusal.

## One source for each site

Replicas stop at different entries, and none knows exactly what was committed. If each machine converted its own log, their digests would differ even after a clean stop.
Instead each site is converted from its most up-to-date log, uncommitted entries included, which is what an election could have chosen. The price is one copy of the source's IDs to each machine of its site.

The new checkpoint keeps that log's position, members and lineage. A log that started from nothing would be behind the marks in the machines' memory, and behind the positions that other sites vouch for.

## What "at rest" means

Idle sites still exchange clocks and receipts, so empty lanes cannot be demanded. The exporter lists 19 kinds of message that may be dropped, and every other kind must have reached its receiver's log.
A list of the kinds that matter would have been as short, but a kind forgotten there would lose rights, while one forgotten here only causes a refusal.
As a second check, each account's rights must equal its steward's ceiling, less the spending that holders have not reported.

Delivering the last messages offline was rejected, since it needs every site's store on one machine.

## Sealing

If a folder were switched as soon as it was converted, one site could serve under the new release while another was restarted under the old. That site's later conversion would then bring back rights that it had spent.
So the steps are a two-phase commit. `convert` checks that the log is byte for byte what was exported, and seals the label. `finish` needs an approval, which needs every machine's digest.
The seal is only another format in `owner.json`, which the old release already refuses.
At first each machine could cancel by itself unless it had a copy of the approval. An independent check cancelled one site after another had finished, which left no release that could run the whole cluster.
The abort is now the coordinator's decision too. Attempts are numbered, since the same exports give the same manifest, and an earlier cancellation must not fit it.

## Old IDs

The old release lists callers' own IDs without their accounts, and keeps only 96 bits of each key.

| Option | Outcome |
|---|---|
| Store every old ID at every site, and leave the index out | It is the simplest, but takes 12 copies for 3, and a site that joins later would charge retries again |
| List them in their payers' streams as generation 0 | Chosen. Each site also stores the IDs that it had before, and all sites store a fenced payer's |

That took four small changes to the ledger:

- Redemptions' fingerprints are cut to 96 bits, or the index would match no old ID. The store never told longer keys apart.
- Old charges have the kind `IMPORTED`, and are never voided. Two sites could share one grant, and other duplicates have been returned already.
- No total names an old charge's position. So an own ID is refused only once every watermark has reached generation 1.
- For the same reason, a balance takes an old charge to precede its poll. Otherwise it would count a retry whose void was on its way.

The stream and the list of purchases need an account only to choose a slot, so old IDs get a stand-in key of each slot that their steward may have had.
A fenced payer has no stream, so the steward lists its charges. Writing them straight into the index's files would have lost them with those disks.
One flaw remains: a site that joins later, and is told of such a charge by the index, names the steward as its payer.

The old store does not tell minted IDs from own IDs. So each own ID is also stored once among its payer's minted IDs, where nothing looks it up. That wastes about 12 bytes until it expires.

## Trial

*Measured,* on 4 cores of a busy machine: an old demo of three single nodes gave 268,306 yeses under overload, through a cut and a restart of its steward. Stopped a few seconds after its last read, it was at rest.
The migration was killed after 3, 6 and 9 s, each time before the exports had ended. The next run took 16 s. All 5,056 accounts then had the same totals, and the same rights at each site, as under the old release.
One site's IDs took 6 MB in the work folder.

Nothing has been measured at the size of a day's peak, where the exports and the stewards' first fetch would each handle billions of IDs.

Two guesses in the first test were wrong. A site of three does not restart while one node is sealed, since its roll call waits for that node. And only one of the demo's three sites is a steward, so fencing either other site suspended nothing.
