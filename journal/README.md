# The journal

Each entry records one decision or one bug: the problem, the options with their numbers, what was chosen, and what failed. An entry describes the code of its time, so its class names and paths may be old.
[The architecture](../ARCHITECTURE.md) and [the protocol](../docs/protocol.md) describe the code as it is.

## Ten entries to read first

1. [Rebuilding the ledger](rebuilding-the-ledger.md): why no rule of the ledger reads a clock, and which entry has each rule.
2. [Cumulative totals](cumulative-totals.md): how a steward's books survive repeated news, and the loss of the steward.
3. [Read barriers](read-barriers.md): what it takes to prove a balance too small.
4. [The duplicate index](duplicate-index.md): how one ID that two sites charged is found outside their logs.
5. [Gathering rights](gathering-rights.md): how a request collects a whole balance in three hops.
6. [Where rights wait](placement.md): the policy that keeps nearly every redemption local.
7. [Telling a cut from a hiccup](cut-or-hiccup.md): when a site may say that it is partitioned.
8. [Voting after a restart](voting-after-restart.md): Raft on disks that may come back old or empty.
9. [A day of request IDs](a-day-of-ids.md): ten billion IDs on one node.
10. [What reviews found](what-reviews-found.md): the bugs that 10,000 random seeds had missed, and why.

## The index

*Stands* means that the code still follows the decision. A *record* reports measurements or a review, and decides nothing. A bug is *fixed in part* while [the known issues](../docs/known-issues.md) list what is left of it.
Give each new entry a row here, and change the row of any entry that it supersedes. A test fails if an entry has none.

### The ledger: books, rights and refusals

| Entry | Status |
|---|---|
| [Rebuilding the ledger](rebuilding-the-ledger.md) | Stands |
| [The ledger's rarer paths, rule by rule](the-rarer-paths.md) | Stands |
| [The edges of the promises, and the tests that guard each](edges-of-the-promises.md) | Stands |
| [Keeping books from cumulative totals](cumulative-totals.md) | Stands |
| [`insufficient` waits for a read barrier](read-barriers.md) | Stands |
| [Holds need no message of their own](holds.md) | Stands |
| Bug: [A hold outlasted its minted ID's record](bug-minted-id-outlasted-by-its-hold.md) | Fixed |
| [The feed is one more spool](feed.md) | Stands |
| [The archive is one SQLite file](archive.md) | Replaced |
| [The archive keeps its events in Parquet files](archive-in-parquet.md) | Stands |
| [The archiver's rate, and what it keeps in memory](archive-rate.md) | Stands |
| [Expiry errs towards the customer](expiry-and-alerts.md) | Stands |
| [Freed units are announced before anything shows them](announcing-freed-units.md) | Stands |
| [A refund is applied by every payer, and merges with voids by maximum](refunds.md) | Stands |
| [Every member records who owes each refund](refunds-after-a-fence.md) | Stands |
| [A second reading of the fixes](second-reading-of-the-fixes.md) | Credits are right after a migration and ahead of a write-off's event, and eased checks are tightened |
| [Crediting by the archive](crediting-by-the-archive.md) | A credit leaves out what only the archive knows to be spent, and its units go back to their lots |
| Bug: [A replica that restarted during a refund's search sent another order than its site](bug-checkpoint-in-a-refunds-search.md) | Fixed |
| Bug: [An acknowledged refund could not be repeated after its payer was lost](bug-refund-outlives-its-charge.md) | Fixed |
| Bug: [A refund that was acknowledged in a cut was never paid](bug-refund-never-paid.md) | Fixed in part |
| Bug: [A fresh yes could not be refunded](bug-refund-of-a-late-retry.md) | Fixed |
| Bug: [As a cut began, a repeated refund had too low a total](bug-refund-total-falls.md) | Fixed |
| Bug: [Refunds and purchases together passed the most that an account may buy](bug-refunds-pass-the-most-units.md) | Fixed |
| Bug: [A refund that only a lost site knew of counts as a sale](bug-lost-refund-counts-as-a-sale.md) | Fixed |
| [A cancel is a tombstone under the ID, and waits for parked attempts](cancel.md) | Stands |
| [A withdrawal is a redemption, and a freeze takes two rounds](withdrawals-and-freezes.md) | Stands |
| Bug: [A frozen account spent at a new site](bug-frozen-at-a-new-site.md) | Fixed |
| [Gathering rights within 500 ms](gathering-rights.md) | Stands |
| [Refusing the loser of a race](racers.md) | Partly superseded by [cumulative-totals](cumulative-totals.md) and [read-barriers](read-barriers.md) |
| [A grant is a plain transfer, but an ID should rarely get two](duplicate-grants.md) | Stands |
| [A request for too much leaves the rights where they are](oversized-requests.md) | Stands |
| [Where rights wait](placement.md) | Partly superseded by [spreading-purchases](spreading-purchases.md) |
| [When a purchase is spread](spreading-purchases.md) | Stands |
| [Which calls wait on the WAN](waits-on-the-wan.md) | Stands |
| [Where the opening's time goes](opening-accounts.md) | Stands |
| [An exact balance while duplicates come and go](balances-amid-voids.md) | Stands |
| [Copying sales and books](copying-sales-and-books.md) | Stands |
| [How an account's numbers are kept](account-rows.md) | Stands |
| [Bounding what one account can cost the others](hostile-tenants.md) | Stands |
| [Reviews of waiting lines](reviews-of-waiting-lines.md) | Stands |
| [A far site's refusal during a partition](far-refusals.md) | Stands |
| [What the first full test run found in the new ledger](regressions-of-the-new-ledger.md) | A record |
| Bug: [A complete balance said what was not so](bug-complete-balances.md) | Partly superseded by [balances-amid-voids](balances-amid-voids.md) |
| Bug: [A balance was incomplete although every site was in reach](bug-incomplete-while-connected.md) | Superseded by [balances-amid-voids](balances-amid-voids.md) |
| Bug: [`cut_off` although the sites in reach held enough](bug-cut-off-with-enough-in-reach.md) | Fixed in part |
| Bug: [A far site's refusal can miss the first retry](bug-far-refusal-without-a-steward.md) | Open |
| Bug: [A held grant was taken for the replay of a smaller charge](bug-held-grant-replayed.md) | Partly superseded by [cumulative-totals](cumulative-totals.md) |
| Bug: [A kept `cut_off` was repeated after a top-up](bug-kept-refusal-after-a-top-up.md) | Fixed |
| Bug: [A lagging witness makes purchases late](bug-lagging-witness.md) | Fixed |
| Bug: [An idle site swept up to ten minutes late](bug-late-sweep.md) | Fixed |
| Bug: [Minted purchases passed the most that an account may buy](bug-most-units.md) | Fixed |
| Bug: [A connected site had no verdict while its steward was partitioned](bug-partitioned-steward.md) | Fixed in part |
| Bug: [A busy account got no refusal while sites fell silent in turn](bug-refusal-amid-silences.md) | Superseded by [read-barriers](read-barriers.md) |
| Bug: [Two refusals that rested on a grant which was then withdrawn](bug-refusals-on-undone-grants.md) | Fixed |
| Bug: [An ID that was resubmitted with other units was told `cut_off` with enough in reach](bug-resubmitted-behind-a-hidden-grant.md) | Partly superseded by [cumulative-totals](cumulative-totals.md) |
| Bug: [A steward that woke from a suspension said `insufficient`](bug-suspended-steward.md) | Superseded by [read-barriers](read-barriers.md) |
| Bug: [A steward said `insufficient` before it had noticed a cut](bug-unaware-steward.md) | Superseded by [read-barriers](read-barriers.md) |

### Request IDs and duplicates

| Entry | Status |
|---|---|
| [The rules for request IDs](request-ids.md) | Partly superseded by [generations](generations.md) and [duplicate-index](duplicate-index.md) |
| [Own IDs expire by generations](generations.md) | Stands |
| [A payer's records and streams](charge-streams.md) | Stands |
| [Carrying charge streams outside the log](carrying-charge-streams.md) | Stands |
| [Packing charge streams](packing-charge-streams.md) | Stands |
| [A stream's position says which history it belongs to](stream-checksums.md) | Stands |
| [A charge that a site has replayed outlives its payer](replayed-charges.md) | Stands |
| [One own ID is asked for at two sites](twin-asks.md) | Stands |
| [Late answers of the rebuilt ledger, by cause](lateness-by-cause.md) | Stands |
| [Comparing IDs outside the log](duplicate-index.md) | Stands |
| [Which nodes hold the duplicate index](choosing-index-replicas.md) | Stands for each slice; [sliced-index](sliced-index.md) extends it |
| [A refusal waits for the IDs of a cut](backlog-after-a-cut.md) | Partly superseded by [carrying-charge-streams](carrying-charge-streams.md) |
| Bug: [`cut_off` for units that a duplicate's return would cover](bug-cut-off-behind-a-duplicate.md) | Partly superseded by [duplicate-index](duplicate-index.md) |
| Bug: [Wrong clocks made fresh IDs `expired`](bug-ids-from-the-future.md) | Fixed as far as is possible |
| Bug: [A charged ID was told `insufficient`](bug-insufficient-for-a-reused-id.md) | Superseded by [read-barriers](read-barriers.md) |
| Bug: [A retry whose report came late was paid for twice](bug-late-duplicates.md) | Superseded by [generations](generations.md) |
| Bug: [In a cut, a lookup stated the smaller of an ID's two charges](bug-lookup-of-the-smaller-charge.md) | Fixed |
| Bug: [An incomplete balance understated the steward's own rights](bug-stewards-own-figure.md) | Fixed |
| Bug: [An own ID outlived its period](bug-own-ids-outlived-their-period.md) | Superseded by [generations](generations.md) |
| Bug: [Shortening the retention period in a cut made fresh IDs look old](bug-period-shortened-in-a-cut.md) | Superseded by [generations](generations.md) |
| Bug: [After a busy cut, an account takes over 10 s to settle](bug-settling-after-a-cut.md) | Partly superseded by [carrying-charge-streams](carrying-charge-streams.md) |

### Retries and final refusals

| Entry | Status |
|---|---|
| [Only the caller itself revives an overtaken attempt](only-the-caller-revives.md) | Stands |
| [Making a refusal final](final-refusals.md) | Partly superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| [Sending an attempt twice](sending-twice.md) | Stands |
| [How long a call waits during a partition](waiting-for-a-decision.md) | Stands |
| [When may the client library retry?](client-deadlines.md) | Stands |
| Bug: [Calls that a proxy held, and a 404 that promised too much](bug-calls-held-by-a-proxy.md) | Fixed |
| Bug: [A call that was lost inside a site was never sent again](bug-calls-lost-in-a-site.md) | Fixed |
| Bug: [An ID was charged after its caller had hung up and been refused](bug-charged-after-hanging-up.md) | Partly superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| [The libraries kept a forbidden token, and took an empty one](bug-tokens-not-renewed.md) | Fixed in part |
| [The HTTP libraries steered calls to the one silent node](bug-calls-steered-to-a-silent-node.md) | Fixed |
| [The HTTP libraries gave up attempts that were going well](bug-attempts-timed-too-tightly.md) | Fixed |
| [After two quiet minutes, Python failed calls to a healthy site](bug-python-uses-closed-connections.md) | Fixed |
| [The kernel resent attempts that a library had given up](bug-abandoned-attempts-are-resent.md) | Fixed in part |
| Bug: [A caller that had closed its TLS session was taken to be waiting](bug-close-notify-ignored.md) | Partly superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| Bug: [The library's call for a far site was late after a lookup or a refusal of its ID](bug-far-call-after-a-lookup.md) | Fixed |
| Bug: [`Prefer: wait=60` ended after half a minute](bug-long-waits-ended-early.md) | Superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| Bug: [A caller whose close was lost was taken to be waiting](bug-lost-hang-up.md) | Superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| Bug: [The only call for an ID said `replayed: true`](bug-only-attempt-replayed.md) | Fixed |
| Bug: [A call was told that it replayed its own copy](bug-own-copy-replayed.md) | Fixed |
| Bug: [A refusal was not final across a change of leader](bug-refusal-across-leaders.md) | Fixed |
| Bug: [A refused ID was charged after a clock had been slewed](bug-slewed-clocks.md) | Fixed |
| Bug: [A stale attempt was late, or never charged](bug-stale-forward.md) | Fixed in part |
| Bug: [A call that waited in a suspended machine was charged after its refusal](bug-suspended-machines.md) | Partly superseded by [only-the-caller-revives](only-the-caller-revives.md) |
| Bug: [A stream's timeout was measured on the wrong clock](bug-timeout-on-another-clock.md) | Superseded by [only-the-caller-revives](only-the-caller-revives.md) |

### Losing and adding sites

| Entry | Status |
|---|---|
| [One procedure for fences and joins](reconfiguration.md) | Stands |
| [A move keeps the old steward as a member, and a retiring site outlives its IDs](moving-and-retiring.md) | Stands |
| [Write-offs from totals](write-offs-from-totals.md) | Stands |
| [Recounting a lost site's spending](recounting-a-lost-site.md) | Stands |
| [Suspending a lost steward's purchases](suspending-purchases.md) | Stands |
| [Losing a site, and adding one](losing-a-site.md) | Partly superseded by [reconfiguration](reconfiguration.md) |
| [A census in a cut, and a join that invented a purchase](census-in-a-cut.md) | Superseded by [reconfiguration](reconfiguration.md) |
| Bug: [An acknowledged purchase or refund was lost with its site](bug-a-yes-without-witnesses.md) | Fixed |
| Bug: [What only a lost site knew](bug-what-only-a-lost-site-knew.md) | Fixed in part |
| Bug: [A credit paid for spent units, and took silence for death](bug-a-credit-paid-for-spent-units.md) | Fixed by the archive |
| Bug: [A write-off included charges that had been copied](bug-write-offs-of-copied-charges.md) | Fixed by the archive |
| Bug: [A fence made a 404 or a refusal untrue](bug-answers-after-a-fence.md) | Fixed |
| Bug: [A fence stalled the surviving sites, and could fill their disks for good](bug-census-stall.md) | Superseded by [reconfiguration](reconfiguration.md) |
| Bug: [An operator's credit did not outlive its steward](bug-credits-of-a-lost-steward.md) | Partly superseded by [write-offs-from-totals](write-offs-from-totals.md) |
| Bug: [After two losses, a duplicate was returned twice](bug-duplicate-returned-twice.md) | Superseded by [duplicate-index](duplicate-index.md) and [cumulative-totals](cumulative-totals.md) |
| Bug: [A duplicate from before a steward's fence was written off](bug-duplicates-before-a-fence.md) | Superseded by [duplicate-index](duplicate-index.md) and [cumulative-totals](cumulative-totals.md) |
| Bug: [Replicas took `founders` from their own files](bug-founders-from-the-file.md) | Fixed in part |
| Bug: [After a steward's fence, a charged ID counted as new](bug-ids-after-a-stewards-fence.md) | Superseded by [carrying-charge-streams](carrying-charge-streams.md) and [duplicate-index](duplicate-index.md) |
| Bug: [Own IDs were lost with two sites](bug-ids-lost-with-two-sites.md) | Superseded by [carrying-charge-streams](carrying-charge-streams.md) |
| Bug: [A new heir was not told of its steward's earlier IDs](bug-ids-untold-to-a-new-heir.md) | Superseded by [carrying-charge-streams](carrying-charge-streams.md) |
| Bug: [A recount that came a day late returned a duplicate a second time](bug-late-recount.md) | Superseded by [generations](generations.md) and [duplicate-index](duplicate-index.md) |
| Bug: [A lone founder's lost books were reported as no loss](bug-lone-founders-books.md) | Partly superseded by [reconfiguration](reconfiguration.md) |
| Bug: [A node that missed its restart for a new site answered wrongly](bug-missed-restart-for-a-new-site.md) | Fixed |
| Bug: [A purchase that a new site had acknowledged was lost with its steward](bug-purchase-through-a-new-site.md) | Fixed |
| Bug: [A lost site took acknowledged purchases with it](bug-purchases-of-a-lost-site.md) | Partly superseded by [copying-sales-and-books](copying-sales-and-books.md) |
| Bug: [Cuts that recurred faster than a census kept it from ever ending](bug-recurring-cuts.md) | Superseded by [reconfiguration](reconfiguration.md) |
| Bug: [A second fence repeated the first one's write-off events](bug-repeated-write-offs.md) | Fixed |
| Bug: [After the period was shortened to minutes, a fence listed duplicates and did not return them](bug-refund-after-a-shortened-period.md) | Superseded by [generations](generations.md) |
| Bug: [A fence wrote off units that had been spent](bug-write-off-of-spent-units.md) | Partly superseded by [write-offs-from-totals](write-offs-from-totals.md) |
| Bug: [A fenced site that was dismissed spent its units again](bug-dismissed-site-spends.md) | Fixed |

### A site's log and its members

| Entry | Status |
|---|---|
| [MicroRaft, driven from outside](replication-library.md) | Stands |
| ["A majority of its site's nodes" is more than half of them, synced](true-majority.md) | Stands |
| [Voting after a restart](voting-after-restart.md) | Stands |
| [Starting a site without some of its nodes](absent-nodes.md) | Stands |
| [The log on disk, and catching up outside Raft](catch-up.md) | Stands, but [the log now recycles its files](background-writes.md#recycling-the-log) |
| [Failover, catching up, going back in time, and idling](failover.md) | Partly superseded by [unnoticed-failures](unnoticed-failures.md) |
| [Handing over](handing-over.md) | Partly superseded by [unnoticed-failures](unnoticed-failures.md) |
| [Making a kill, a restart and a site's return cheaper for callers](unnoticed-failures.md) | Stands |
| [Taking roles from a machine that has become slow](slow-machines.md) | Stands |
| [Elections that no fault explains](busy-leaders.md) | Stands |
| [A storm of elections](election-storm.md) | Stands |
| [Getting entries to a large site](fan-out.md) | Partly superseded by [roles-by-speed](roles-by-speed.md) |
| [Giving a large site's duties to its fastest machines](roles-by-speed.md) | Stands |
| [One log for a site's parts, with appointed primaries](shared-log.md) | Stands |
| [Several parts in one process, and in the simulator](parts-in-a-process.md) | Stands |
| [Founding a cluster with parts](founding-with-parts.md) | Stands |
| [Teams: a node runs and stores only its own parts](teams.md) | Stands |
| [The vault: fragments in place of whole copies on a majority](the-vault.md) | Stands. A node of 60 keeps a 25th of every part |
| [One budget at each leader](one-budget.md) | Stands |
| [Credits for senders](credits.md) | Stands |
| [A flood that is timed first, and a recovery that seemed to take 25 s](a-flood-timed-first.md) | Stands |
| [Admitting calls for a steward before the log](admission-for-stewards.md) | Stands |
| [One site on real one-core machines](one-core-machines.md) | A record |
| [Cutting the packets of a large site's leader](the-leaders-packets.md) | Stands |
| [The whole customer on real machines](whole-customer.md) | Stands |
| [Parts on one-core machines](parts-on-one-core-machines.md) | Stands |
| [A late relay in a flood](a-late-relay-in-a-flood.md) | Stands |
| [Replicas compare digests, and a majority decides](comparing-replicas.md) | Stands |
| [Nodes that come back with an old cluster file](stale-cluster-files.md) | Stands |
| [Telling a restore from a loss of power](restore-or-power-loss.md) | Stands |
| [When most of a site's disks are slow](slow-disks.md) | Stands |
| Bug: [A few broken links stopped a site whose majority was well](bug-broken-links-in-a-site.md) | Fixed |
| Bug: [A newcomer that started early stopped its site, and the alarm advised emptying every node](bug-early-newcomer-stops-a-site.md) | Fixed |
| Bug: [A site started with most of its data folders empty](bug-emptied-majority.md) | Fixed |
| Bug: [A forked log displaced the true disks](bug-forked-log.md) | Fixed in part |
| Bug: [A departed node in one of a site's last two positions killed every leader](bug-last-node-positions.md) | Fixed |
| Bug: [Nodes that left took a lost site's request IDs with them](bug-last-copies-of-ids.md) | Fixed |
| [A verdict for the retry](a-verdict-for-the-retry.md) | Stands |
| Bug: [A site has 64 positions for its whole life](bug-positions-for-life.md) | Fixed |
| Bug: [Commands exited with 0 and had not done their work](bug-exit-codes-that-lied.md) | Fixed |
| Bug: [Options and values were told apart by their looks](bug-id-spelt-like-an-option.md) | Fixed |
| Bug: [Operators' files and options were misread in silence](bug-misread-input.md) | Fixed |
| Bug: [An authority ran out unwatched, and `init` overwrote keys](bug-authority-and-keys.md) | Fixed |
| Bug: [A node that had made room for a copy counted as a damaged disk](bug-making-room-counted-as-damage.md) | Fixed |
| Bug: [A site whose newest disks were put back stayed cut off](bug-newest-disks-put-back.md) | Fixed |
| Bug: [A site waited for the one node with the newest log, whose disk was full](bug-newest-log-on-a-full-disk.md) | Fixed |
| Bug: [Machines that were restored from old images spent their site's rights again](bug-old-images-overspend.md) | Fixed in part |
| Bug: [A replaced machine came back, and voted beside its replacement](bug-replaced-machine-returns.md) | Fixed as far as is possible |
| Bug: [Replacing several nodes could shrink a site to one disk](bug-replacing-nodes-shrinks-a-site.md) | Fixed |
| Bug: [After a change of the retention period, a restarted node halted](bug-replay-under-an-edited-file.md) | Fixed |
| Bug: [A leader that was to be removed kept winning the lead back](bug-retired-leader-wins-again.md) | Fixed |
| Bug: [Two intact nodes of three wait for the third: no fix is possible](bug-two-intact-nodes-of-three-wait.md) | No fix is possible |
| Bug: [A site waited for a node that had left, for newcomers, or for a node that refused its leader](bug-waiting-for-retired-and-new-nodes.md) | Fixed |
| Bug: [A restart made an emptied node pass for an old disk](bug-loss-forgotten-at-a-restart.md) | Fixed |
| Bug: [No command started a site with one sound disk](bug-bereft-site-cannot-be-started.md) | Fixed |
| Bug: [A runtime folder on a disk let old images start](bug-runtime-folder-on-a-disk.md) | Fixed |
| Bug: [Sites that a minority had fenced vouched for old images](bug-fenced-majority-vouches.md) | Fixed |

### The store and its disks

| Entry | Status |
|---|---|
| [Slicing the request IDs over a site's nodes](sliced-ids.md) | Stands |
| [Spreading the duplicate index over a site's slices](sliced-index.md) | Stands |
| [Screening a backlog by sorted merges, at a pace](screening-backlogs.md) | Its paces are gone |
| [Keeping charge streams as sealed blocks](sealed-blocks.md) | Stands |
| [Settling after a cut: sealing a backlog, and screening it by its keys](screening-by-keys.md) | Stands |
| [Storing a day of request IDs](a-day-of-ids.md) | Stands for small sites; [sliced-ids](sliced-ids.md) extends it |
| [The duplicate index's files](duplicate-index-files.md) | Stands |
| [Checkpoints, spools and damage in the store](store-checkpoints.md) | Stands; [incremental-checkpoints](incremental-checkpoints.md) extends it |
| [Checkpoints that hold only the changed rows](incremental-checkpoints.md) | Stands |
| [Background writes: one budget, merges in turns, and a recycled log](background-writes.md) | Stands |
| [A site whose disks fill gives up work in steps](full-disks.md) | Partly superseded by [bug-full-index](bug-full-index.md) |
| [Where request IDs are kept](request-id-store.md) | Superseded by [a-day-of-ids](a-day-of-ids.md) |
| [Routed slices](routed-slices.md) | Superseded by [sliced-ids](sliced-ids.md) |
| Bug: [Stray files, links, late syncs, and hours of elections](bug-foreign-files-and-endless-elections.md) | Fixed |
| Bug: [A damaged frame length made a node allocate gigabytes](bug-damaged-length.md) | Fixed |
| Bug: [A full index stopped its site](bug-full-index.md) | Partly superseded by [evicting-from-a-full-index](evicting-from-a-full-index.md) |
| [A full index reads on, and evicts what nothing can match](evicting-from-a-full-index.md) | Stands |
| Bug: [A steward that other sites had filled did not recover by itself](bug-full-steward-stops.md) | Partly superseded by [bug-full-index](bug-full-index.md) |
| Bug: [A long cut exhausted the file handles, and stalled every checkpoint](bug-long-backlog.md) | Fixed |
| Bug: [A merge could take a node below its reserve](bug-merge-room.md) | Fixed |
| Bug: [After a burst and a quiet night, nodes ran out of heap at every start](bug-quiet-restart.md) | Fixed |
| Bug: [Damage that nobody read lay unseen](bug-unread-rot.md) | Fixed |
| Bug: [Followers repeated a leader's wrong stored ID](bug-wrong-stored-ids.md) | Fixed |
| Bug: [One node's short disk trimmed its whole site's feed](bug-feed-trimmed-by-one-node.md) | Fixed |

### The links between sites

| Entry | Status |
|---|---|
| [Telling a cut from a hiccup](cut-or-hiccup.md) | Partly superseded by [one-datagram-per-link](one-datagram-per-link.md) |
| [One datagram per link](one-datagram-per-link.md) | Stands |
| [When only some packets pass](when-only-some-packets-pass.md) | Stands |
| [A way round a stalled connection](round-a-stall.md) | Mostly superseded by [one-datagram-per-link](one-datagram-per-link.md) |
| Bug: [Without UDP, a cut gets no verdict for 10 s](bug-cut-without-udp.md) | Open |
| Bug: [Sites that a third connected called each other cut](bug-detours-that-were-not-seen.md) | Fixed |
| Bug: [Clocks that had drifted delayed a cut's verdict](bug-drifting-clocks.md) | Fixed |
| Bug: [Starved nodes raised false alarms about UDP](bug-false-alarms-about-udp.md) | Fixed |
| Bug: [A link that passed only some packets stopped its stream](bug-half-open-links.md) | Fixed |
| Bug: [Light packet loss kept far calls undecided](bug-light-loss.md) | Fixed |
| Bug: [A few nodes' faults cut a whole site off](bug-sites-judged-by-a-few-nodes.md) | Fixed |
| Bug: [Slowness was taken for a cut](bug-slowness-taken-for-a-cut.md) | Fixed as far as is possible |
| Bug: [A former leader that woke lifted its site's cut](bug-woken-leader-lifts-a-cut.md) | Fixed in part |
| Bug: [A connected site said `cut_off` amid overlapping faults](bug-wrong-refusal-amid-faults.md) | Fixed |

### Speed and overload

| Entry | Status |
|---|---|
| [CPU per redemption](cpu-per-redemption.md) | Stands |
| [Pacing a site](pacing-a-site.md) | Partly superseded by [pacing-clients](pacing-clients.md) |
| [Fronts that set their clients' pace](pacing-clients.md) | Stands |
| [Keeping a busy site's nodes at work](busy-site.md) | Stands |
| [Cold starts](cold-starts.md) | Stands |
| [The first redemptions](first-redemptions.md) | Stands |
| [Warming up every role in spare time](warming-up.md) | Stands, but real load now ends it |
| [The stumble a minute into the peak](the-stumble.md) | The warm-up is cured, and the merges now take longer turns |
| [Why opening accounts is slow, and why the audit is late](opening-and-audit.md) | A record |
| [Stalls in a cut, and faults on one machine](stalls-in-a-cut.md) | A record |
| [What an entry and a call still cost](cost-of-an-entry.md) | Stands |
| [Where the peak's tail comes from](the-tail-at-the-peak.md) | Stands |
| [Shortening the stewards' loops](the-stewards-loop.md) | Stands |
| [The benchmark's driver kept the peak collapsed](a-fair-benchmark.md) | Stands |
| [The busiest sites need not be stewards](sparing-the-busiest-sites.md) | Stands, but five stewards are now kept |
| [Where a call's time goes at the peak, and why the slowest were slowest](the-disk-in-the-tail.md) | Stands |
| [Where the bytes on the disk come from](bytes-on-the-disk.md) | Stands |
| [Learning how loyal accounts are](learning-loyalty.md) | Stands |
| [Three seams: the flat batch, the budget and a part's log](seams-of-the-redesign.md) | A plan |
| [Plain redemptions travel as flat batches](flat-batches.md) | A batch's header is one attempt, divided where its calls fare differently |
| [Overload: the sender holds the excess](overload.md) | Stands |
| [An overload ends when its cause does](ending-an-overload.md) | Stands |
| [A library that keeps sending, however many calls wait](a-library-that-keeps-sending.md) | Stands |
| [Batches in the Python and TypeScript libraries](batches-in-the-libraries.md) | Stands |
| [Each call through each interface](each-call-through-each-interface.md) | Stands |
| [Fresh calls go first](fresh-calls-first.md) | Stands |
| [The plain lane](the-plain-lane.md) | Stands |
| [The whole peak on the new path](the-peak-on-the-new-path.md) | Figures, and where the bottleneck has gone |
| [Training on one kind of cluster](training-one-kind.md) | Stands |
| [Followers apply in bursts](followers-bursts.md) | Stands |
| [Where the peak's processor time goes](where-the-peak-goes.md) | A record |
| [One site beside PostgreSQL, on the new path](one-site-beside-postgresql.md) | A record |
| [The followers of a busy site of three take turns](followers-take-turns.md) | Stands |
| [What an entry and a link cost by themselves](an-entrys-fixed-cost.md) | A record |
| [Room for bursts](room-for-bursts.md) | Partly superseded by [pacing-a-site](pacing-a-site.md) |
| [Recovering on one core](one-core.md) | Stands |
| [The first seconds after an outage](after-an-outage.md) | Stands |
| [Being ready after an outage](ready-after-an-outage.md) | Stands |
| [Slack on small machines](slack-on-small-machines.md) | A record |
| [36 nodes on one machine](crowded-machine.md) | A record |
| [The last late answers of `faults` and `churn`](late-on-one-machine.md) | A record |
| [The peak on the new ledger](peak-on-the-new-ledger.md) | A record |
| [Past benchmarks](past-benchmarks.md) | A record |
| [The benchmarks before release 1.1](benchmarks-before-1-1.md) | A record |
| [The open bugs, and the entries that trace them](open-bugs-and-their-entries.md) | A record |
| Bug: [A fresh call was taken for a retry, and waited behind the backlog](bug-fresh-call-taken-for-a-retry.md) | Fixed |
| Bug: [A fresh call was late while a slow leader drained its backlog](bug-late-behind-a-backlog.md) | Fixed |
| Bug: [`peak` was late after the fixes, and once did not finish](bug-peak-after-the-fixes.md) | Open |
| Bug: [A moment's overload of a steward stalled every site for good](bug-steward-collapse.md) | Fixed in part |

### HTTP, gRPC and the client library

| Entry | Status |
|---|---|
| [Sockets: the doors, and the links between nodes](front-door.md) | Stands |
| [Batching in the client library](client-batching.md) | Stands |
| [Checking the doors against the RFCs](http-and-jwt-rules.md) | Stands |
| [A proxy changed the ID in a lookup](ids-in-paths.md) | Stands |
| [Restarts and refusals behind a load balancer](behind-proxies.md) | Stands |
| Bug: [The library's first attempt could never reach a far site in time](bug-far-first-attempts.md) | Fixed |
| Bug: [A caller that had finished sending lost answers](bug-half-closed-pipelines.md) | Fixed |
| Bug: [The library could not dial an IPv6 address](bug-ipv6-addresses.md) | Fixed |
| Bug: [A huge timeout made the library throw](bug-library-huge-timeout.md) | Fixed |
| Bug: [An idle node turned a client away for good once its round trip had grown](bug-longer-route.md) | Fixed |
| Bug: [The library held its calls for a second when only its own route to the leader was lost](bug-lost-route-to-the-leader.md) | Fixed |
| Bug: [One null stranded other threads' calls](bug-nulls-in-the-library.md) | Fixed |
| Bug: [The library let one faulty node speak for its site](bug-one-node-spoke-for-its-site.md) | Fixed |
| Bug: [Calls that kept failing used up a client's retries](bug-retries-used-up.md) | Fixed |
| Bug: [A stream's last word said "not charged" of calls that might be](bug-stream-ended-with-open-calls.md) | Fixed |

### Security

| Entry | Status |
|---|---|
| [Tokens, certificates, and whom a node believes](security.md) | Partly superseded by [public-token-keys](public-token-keys.md) |
| [Checking tokens with public keys](public-token-keys.md) | Stands |
| Bug: [A fenced or retired machine kept its power](bug-dismissed-machines.md) | Fixed |
| Bug: [One token could take a node's memory or all of its streams, even after its revocation](bug-one-token-takes-all.md) | Fixed |
| Bug: [A revoked token still spent, when two were revoked at once](bug-revocations-at-once.md) | Fixed |
| Bug: [Slips that gave a secret away, or kept a leaked one good](bug-secrets-and-slips.md) | Fixed |
| Bug: [A caller with no token could kill a node, or lock others out](bug-strangers-hold-too-much.md) | Fixed in part |
| Bug: [A call that asked to wait could be charged a minute after its token was revoked](bug-waiting-past-a-token.md) | Fixed |
| Bug: [A revocation had no effect among P-384 keys](bug-revocation-on-another-curve.md) | Fixed |

### Installing and operating

| Entry | Status |
|---|---|
| [Packaging a node without the simulator](packaging.md) | Stands |
| [A shorter manual](the-manual.md) | Stands |
| [Converting the previous release's data](migration.md) | Stands |
| Bug: [What only the migration knew](bug-what-only-the-migration-knew.md) | Fixed |
| [An upgrade is two facts in each lane header](rolling-upgrades.md) | Stands |
| [A new cluster begins at the newest version](founding-version.md) | Stands |
| [Nodes on restricted machines](restricted-machines.md) | Stands |
| [Listening addresses, RSA keys, renewals and Kubernetes](addresses-and-certificates.md) | Stands |
| [The console](console.md) | Stands |
| [Libraries for Python and TypeScript, and failing over between sites](client-libraries.md) | Stands |
| [Auditing an account that is in use](auditing-under-load.md) | Stands |
| Bug: [After a renewal, the operator's commands could not reach a node until it restarted](bug-commands-after-a-renewal.md) | Fixed |
| Bug: [The operator's commands skipped members that the file retires](bug-commands-skipped-retired-members.md) | Fixed |
| Bug: [The console showed stale rights once a site had been added](bug-console-after-a-join.md) | Fixed |
| Bug: [`fence` was refused if the first site was in a minority](bug-fence-asks-a-minority.md) | Fixed |
| Bug: [`fence` accepted a site whose nodes were running but not ready](bug-fence-of-a-waiting-site.md) | Fixed |
| Bug: [Nodes of different builds gave a call the answer to another kind of call](bug-mixed-builds.md) | Fixed. Partly superseded by [rolling-upgrades](rolling-upgrades.md) |
| Bug: [A node began to work on a data folder of another release](bug-older-data-folders.md) | Fixed |
| Bug: [Three slips that the commands for a lost site let through](bug-slips-after-a-loss.md) | Fixed |
| Bug: [Procedures that went wrong when followed as written](bug-slips-in-the-procedures.md) | Fixed |
| Bug: [`fence`, `credit` and `reopen` reported a stale replica as the truth](bug-stale-losses.md) | Fixed |
| Bug: [What came with time, or with an unusual name](bug-time-and-typos.md) | Fixed |

### Testing

| Entry | Status |
|---|---|
| [The simulator, and what it found](simulator.md) | Stands |
| [An exact oracle over real ledgers](exact-oracle.md) | Stands |
| [Checking every answer without keeping the history](checking-as-it-runs.md) | Stands |
| [Reading the checks](reading-the-checks.md) | Stands |
| [What a waiting request costs the load driver](waiting-requests-in-the-driver.md) | Stands |
| [Would the simulator notice a bug?](planted-bugs.md) | Stands |
| [Planting the model's bugs in the ledger](planted-bugs-of-the-model.md) | Stands |
| [Charging for packets and work in the simulator](charging-for-work.md) | Stands |
| [Measuring a site's capacity in the simulator](measuring-capacity.md) | Stands |
| [Judging a change with two clusters side by side](side-by-side.md) | Stands |
| [The workload files at full scale, in the simulator](simulating-at-full-scale.md) | A record |
| [Fences, joins and changes of members in the random seeds](operations-in-the-seeds.md) | Partly superseded by [reconfiguration](reconfiguration.md) and [write-offs-from-totals](write-offs-from-totals.md) |
| [Random games on large sites](large-sites-game.md) | Stands |
| [Late answers under random faults](late-answers.md) | Stands |
| [Which late answers the network forces](lookalikes.md) | Stands |
| [Injecting delays and faults into real processes](injecting-faults.md) | Stands |
| [Moving the files into packages by subsystem](moving-the-files.md) | Stands |
| [Tests give their nodes ports below the ephemeral range](ports-in-tests.md) | Stands |
| [The independent check](independent-check.md) | A record |
| [The independent checks before the new ledger](checks-before-the-new-ledger.md) | A record |
| [The independent check of the new ledger](check-of-the-new-ledger.md) | A record |
| [What the independent check found in the new ledger](checking-the-new-ledger.md) | A record |
| [A second reading of the tests that the new ledger changed](reading-the-changed-tests.md) | A record |
| [The quick tests waited on one core](quick-tests.md) | Stands |
| [Following the trace as a newcomer](tracing-as-a-newcomer.md) | A record |
| [What the independent check found in holds, slices and the new checkpoints](checking-holds-and-slices.md) | Stands |
| [A second reading of the tests that changed with holds, slices and the new checkpoints](reading-the-tests-after-holds.md) | Stands |
| [What the independent check found in refunds, freezes, feeds and the archive](checking-billing.md) | Stands |
| [A second reading of the tests that changed with billing, the sliced index and instant failover](reading-the-tests-after-billing.md) | Stands |
| [The independent check's results before release 1.0](check-of-billing.md) | A record |
| [What the independent check found in release 1.0](checking-release-1.md) | Stands |
| [The independent check's results for release 1.0](results-of-release-1.md) | A record |
| [What the independent check found in parts, batches and the archive's files](checking-parts-and-batches.md) | Stands |
| [What the independent check found in teams, the vault and repeated refusals](checking-teams-and-the-vault.md) | Stands |
| [What the independent check found under floods, rot and upgrades](checking-floods-rot-and-upgrades.md) | Stands |
| [Fresh seeds and planted bugs for release 1.0](seeds-and-planted-bugs-of-release-1.md) | Stands |
| [Fresh seeds and planted bugs, with parts and teams](seeds-and-planted-bugs-with-teams.md) | A record |
| [What reviews found that the seeds did not](what-reviews-found.md) | A record |
| Bug: [The simulator took a held grant for lost rights](bug-held-grants-taken-for-lost.md) | Fixed |
| Bug: [Some right answers are late near faults](bug-late-near-faults.md) | Fixed in part |
| Bug: [Tests and checks that had been loosened](bug-loosened-tests.md) | Fixed in part |
| [CI could fail by chance](bug-ci-fails-by-chance.md) | Fixed in part |
| [Tests of open bugs accepted any failure](bug-expected-failures-took-anything.md) | Fixed |
| Bug: [Late answers from six seeds and three real runs](bug-traced-late-answers.md) | Fixed in part |
| Bug: [One start against another cluster spoilt the archive](bug-archive-of-another-cluster.md) | Fixed |
| Bug: [A newer export under the same batch bought a line twice](bug-import-of-a-newer-export.md) | Fixed |
| [A second import overlooks an emptied account](bug-import-overlooks-emptied-accounts.md) | Fixed |
| Bug: [A restore gave back spending that was archived](bug-export-dropped-debts.md) | Fixed |
| Bug: [The archiver stopped or stalled, and no alert told](bug-archiver-stalls.md) | Fixed in part |
| Bug: [Low-balance alerts were lost, false or doubled](bug-alerts-drifted.md) | Fixed |
| Bug: [The example invoice billed refunded jobs, and its accounts became dates](bug-invoices.md) | Fixed |
| Bug: [The archive could not be copied as advised, nor read from a read-only medium](bug-copies-of-the-archive.md) | Fixed |
| Bug: [Every user could read the archive, and a webhook's password was dropped](bug-archive-open-to-all.md) | Fixed |
| Bug: [Statements were refused, or turned incomplete](bug-statements.md) | Fixed |
| Bug: [An expiry took a later purchase's units](bug-expiry-took-a-top-up.md) | Fixed |
| Bug: [An export of a running cluster made expiring units last for ever](bug-live-export-lost-expiries.md) | Fixed |
| Bug: [`"expires_at": null` got 400](bug-null-members.md) | Fixed |
| Bug: [An account that is never idle gets no adjustment](bug-busy-account-is-never-adjusted.md) | Fixed |
| Bug: [Units that were held at their expiry lasted for ever](bug-held-units-never-expired.md) | Fixed in part |
| Bug: [A month of history slowed each expiry and export](bug-slow-expiry-and-export.md) | Fixed in part |
| Bug: [The checks of a fence went by an account's first steward](bug-fence-checks-after-a-move.md) | Fixed |
| Bug: [Frozen accounts could spend after a restore](bug-restore-lost-freezes.md) | Fixed in part |
| Bug: [After a move, lost books were taken for whole](bug-lost-books-hidden-by-a-move.md) | Fixed |
| Bug: [A site that replaced a lost one ignored that site's charges](bug-new-site-ignores-lost-charges.md) | Fixed |
| Bug: [The last site stopped serving when another joined](bug-last-site-retires-again.md) | Fixed |
| Bug: [A withdrawal of nothing counts again under its ID](bug-withdrawal-of-nothing.md) | Fixed |
| Bug: [A woken node runs abandoned refunds, releases and thresholds](bug-woken-node-runs-abandoned-calls.md) | Fixed |
| Bug: [A library's cancel spoils a paid ID](bug-cancel-spoils-a-paid-id.md) | Fixed |
| Bug: [A new hold under a cancelled ID can never be captured](bug-hold-under-a-cancelled-id.md) | Fixed |
| Bug: [The command for a whole refund is undecided in a cut](bug-refund-command-in-a-cut.md) | Open |
| Bug: [A library's cancel waits for a fenced site](bug-cancels-wait-for-a-fenced-site.md) | Open |
| Bug: [A flood of refusals ends a plain caller's wait on the same account](bug-a-flood-ends-a-wait.md) | Open |
| Bug: [A waiting read of the feed gets only one attempt](bug-waiting-read-gets-one-attempt.md) | Fixed |
| Bug: [The Java library kept a token that was forbidden](bug-java-library-kept-a-forbidden-token.md) | Fixed |
| Bug: [A job that another site had charged was refused at home](bug-refused-after-a-failover.md) | Fixed within one client |
| Bug: [The Python and TypeScript libraries did not date their calls](bug-undated-library-calls.md) | Fixed |
| Bug: [In a cut, a far site's refusals never come, or are out of date](bug-far-refusals-in-a-cut.md) | Fixed for `cancelled` and `exceeds` |
| Bug: [Events were dropped before they were archived](bug-events-dropped-unarchived.md) | Fixed |
| Bug: [A waiting read of the feed outlived its token and its caller](bug-waiting-reads-of-the-feed.md) | Fixed |
| Bug: [A statement after a gap was complete, with wrong balances](bug-complete-statement-after-a-gap.md) | Fixed |
| Bug: [A retiring site delays expiry, and its removal can leave a false gap](bug-archive-amid-a-retirement.md) | Fixed |
| Bug: [A leader whose disk stalls keeps the lead after a recent change of leader](bug-stalling-leader-keeps-the-lead.md) | Fixed |
| Bug: [A machine that was restored with its memory lost a yes](bug-restored-with-its-memory.md) | Partly fixed |
| Bug: [A restored site spent at once if its first leader changed](bug-successor-skips-the-wait.md) | Fixed |
| Bug: [By default, every node could sign tokens](bug-every-node-could-sign-tokens.md) | Fixed |
| Bug: [An ordinary identity provider's keys and tokens were refused](bug-identity-providers-refused.md) | Fixed |
| Bug: [`init` took host names that no command could reach](bug-hosts-that-no-command-reaches.md) | Fixed |
| Bug: [No balance behind a backlog of IDs](bug-no-balance-behind-a-backlog.md) | Fixed |
| Bug: [A restart burns the machine on optional work](bug-restarts-burn-the-machine.md) | Partly fixed |
| [Three checks of certificate files judged by a stand-in](bug-certificate-files-misjudged.md) | Fixed |
| Bug: [An import's rerun left paid debtors frozen](bug-paid-debtors-stayed-frozen.md) | Fixed |
| Bug: [Four ordinary faults that the HTTP libraries made worse](bug-libraries-amid-faults.md) | Fixed |
| Bug: [A new site's slow clock changed a month that was invoiced](bug-new-sites-slow-clock.md) | Fixed |
| Bug: [A drained site could not leave while the cluster got new accounts](bug-drained-site-cannot-leave.md) | Fixed |
| Bug: [The example scheduler let work run unpaid](bug-example-scheduler-runs-unpaid.md) | Fixed |
| Bug: [The console misled in eleven small ways](bug-console-misled.md) | Fixed |
| Bug: [A capture during an expiry cost units that never expire](bug-capture-during-an-expiry.md) | Fixed |
| Bug: [After an upgrade, a moment of a fast clock expired fresh holds](bug-fresh-holds-expired-after-an-upgrade.md) | Fixed |
| Bug: [One site's shorter log ends the archive of all sites](bug-rewound-feed-ends-the-archive.md) | Fixed |
| Bug: [The archive after losses, upgrades and wrong clocks](bug-archive-after-losses.md) | Fixed |
| Bug: [The archive took spending from before a migration for lost spending](bug-archive-guessed-at-a-migration.md) | Fixed |
| Bug: [A slow clock let an expiry take a top-up](bug-slow-clock-hides-an-empty-account.md) | Fixed |
| Bug: [A capture during an upgrade cost its units twice](bug-capture-under-version-11.md) | Fixed |
| Bug: [After a gap, an export lacked freezes and expiry times](bug-export-after-a-gap.md) | Fixed in part |
| Bug: [A phantom site stopped expiry for good](bug-phantom-site.md) | Fixed |
| Bug: [The archiver went on calling sites that had left](bug-archiver-calls-departed-sites.md) | Fixed |
| Bug: [Archivers on clones of one disk shared a name](bug-cloned-archivers.md) | Fixed |
| Bug: [A running archiver keeps the old certificate authority](bug-archiver-keeps-the-old-authority.md) | Fixed |
| Bug: [A remembered own ID pays again after a smaller retry](bug-remembered-id-pays-again.md) | Fixed |
| Bug: [The books do not settle within 10 s of a long cut](bug-settling-behind-a-backlog.md) | Open |
| Bug: [A flood of balances leaves almost none answered](bug-a-flood-of-balances.md) | Fixed by [admission](admission-for-stewards.md) |
| Bug: [Python failed every call if a name's first address was dead](bug-python-dead-first-address.md) | Fixed |
| Bug: [A node that was away takes an old stamp for fresh](bug-returned-node-misdates-a-stamp.md) | Fixed |
| Bug: [The known counts of late answers rose](bug-known-late-counts-rose.md) | Partly fixed |
| Bug: [A lost site's fast clock hides its gap](bug-gap-of-a-fast-site.md) | Fixed |
| Bug: [Freezes keep a drained site from leaving](bug-freezes-keep-a-drained-site.md) | Fixed |
| Bug: [A fresh stamp seems stale at another node](bug-fresh-stamp-seems-stale.md) | Fixed |
| Bug: [`cut_off` while a fence settles](bug-cut-off-while-a-fence-settles.md) | Fixed |
| Bug: [One site's impossible figures halted its steward](bug-odd-report-halts-a-steward.md) | Fixed |
| Bug: [One caller's flood got the others' calls turned away](bug-one-caller-crowds-out-others.md) | Fixed in part |
| Bug: [Every pod could read its whole site's keys](bug-pods-share-keys.md) | Fixed |
| Bug: [Callers trust a revoked node](bug-callers-trust-a-revoked-node.md) | Open |
| Bug: [A fenced site was not told of its fence once the authority had been replaced](bug-fence-unheard-after-a-new-authority.md) | Fixed |
| Bug: [A node that ran out of memory hung if its log was blocked](bug-out-of-memory-hangs.md) | Fixed |
| Bug: [The documents contradicted each other](bug-documents-contradict.md) | Fixed |
| Bug: [A new steward carried out calls that had had their 404](bug-new-steward-forgets-404s.md) | Fixed |
| Bug: [With TLS, Python got no answer to a write from a far site](bug-python-and-a-far-site.md) | Fixed |
| Bug: [The example scheduler ran a job again for free after a failover](bug-scheduler-reruns-after-a-failover.md) | Fixed |
| [A family of seeds that mixes every feature](mixed-seeds.md) | Stands |
| [Judging lateness without pinning seeds](judging-lateness.md) | Stands |
| Bug: [Rights went back and forth for ever after a drain](bug-rights-recalled-for-a-drained-site.md) | Fixed |
| Bug: [Many lookups after a fence stalled the duplicate index](bug-lookups-stall-the-index.md) | Fixed |
| Bug: [Commands kept to a first site that had left](bug-commands-keep-to-a-site-that-left.md) | Fixed |
| Bug: [Most commands sent their token to a dismissed machine](bug-commands-trust-a-dismissed-machine.md) | Fixed |
| Bug: [A new steward fetched its request IDs only after the move](bug-a-move-fetched-ids-too-late.md) | Partly fixed |
| Bug: [A leader that handed over at once did not brief its successor](bug-second-hand-over-lost-its-briefing.md) | Fixed |
| Bug: [Any machine led a site through the retries after an outage](bug-slow-leader-after-an-outage.md) | Fixed |
| Bug: [A pinned node went by the whole machine's load](bug-pinned-nodes-misjudge-their-load.md) | Fixed |
| Bug: [The checkers excused more than the contract does](bug-checks-excused-too-much.md) | Fixed |
| Bug: [A write-off fell, and no event told of that](bug-write-off-falls-unlisted.md) | Fixed |
| Bug: [A refund that a lost site owes can have no event, or two](bug-refund-events-of-a-lost-site.md) | Fixed |
| [Sightings of late answers on full cores](late-on-full-cores.md) | Open |
| Bug: [In a cut, TypeScript kept sending local calls to a paused node](bug-libraries-return-to-a-paused-node.md) | Fixed |
| Bug: [Python and TypeScript failed every call if a name's first address was paused](bug-name-with-a-paused-address.md) | Fixed |
| Bug: [In a cut, TypeScript's cancels and withdrawals queued behind far calls](bug-typescript-cancels-queue.md) | Fixed |
| Bug: [Known issues that no test showed](bug-untested-known-issues.md) | Some tested, some gone |
| Bug: [A burst through the TypeScript library failed at a healthy site](bug-bursts-outran-the-retry-budget.md) | Fixed |
| Bug: [TypeScript sold units with no expiry for an invalid date](bug-typescript-sends-null.md) | Fixed |
| Bug: [The example scheduler ran a redelivered job unpaid](bug-redelivered-job-outlasts-its-hold.md) | Fixed |
| Bug: [The Java library wastes its first attempt at a far site](bug-java-far-site.md) | Open |
| Bug: [A credit paid for a grant that a steward had spent in a cut](bug-grant-spent-in-an-heirs-cut.md) | Fixed |
| Bug: [Events are archived twice after a site gets its newest disks back](bug-newest-disks-archived-twice.md) | Fixed |
| Bug: [A job that is retried at a second site can raise a false alert](bug-duplicate-raises-an-alert.md) | Fixed |
| Bug: [Returning events, false alerts, lost expiries and whole files](archive-and-whole-files.md) | Fixed |
| Bug: [A fence and a credit make expiring units last](bug-credit-undoes-expiry.md) | Fixed |
| Bug: [A hold that a library had moved stayed open after its release got a 404](bug-moved-hold-outlives-its-404.md) | Fixed: libraries ask all sites at once. They also keep every name's addresses, and a timeout bounds the whole call |
| Bug: [A token function that hung held Python's calls past their timeout](bug-python-token-function-hangs.md) | Fixed |
| Bug: [Python's events did not tell a capture from a redemption](bug-events-lack-capture.md) | Fixed |
| Bug: [A stopped example scheduler left a finished job unpaid](bug-stopped-scheduler-drops-its-charge.md) | Fixed |
| Bug: [Turnover makes a late capture use expired units](bug-turnover-beside-a-late-hold.md) | Fixed |
| Bug: [A cut across generations delayed `cut_off`](bug-no-cut-off-across-generations.md) | Fixed |
| Bug: [Six small faults in setting up, metrics and alarms](setup-and-alarms.md) | Fixed |

### After release 1.1.0

| Entry | Status |
|---|---|
| [A fenced site's IDs go into the log](a-fenced-sites-ids-in-the-log.md) | Stands |
| [A node's fixed share](a-nodes-fixed-share.md) | Stands |
| [A team is not a site](a-team-is-not-a-site.md) | Stands |
| [An exchange for each site](an-exchange-for-each-site.md) | Stands |
| [An oracle for expiry and credits](an-oracle-for-expiry.md) | Stands |
| [One budget for the archiver's memory](archive-memory.md) | Stands |
| [The customer's 436 machines at release 1.1.0](customer-machines-at-1-1.md) | Record |
| [When to move a primary](moving-a-primary.md) | Stands |
| [An order reaches every part or none](orders-to-every-part.md) | Stands |
| [Comparing each site's spending](spending-by-site.md) | Stands |
| [The peak after the fixes to release 1.1.0](the-peak-after-the-fixes.md) | Record |
| [The peak on the customer's machines](the-peak-on-436-machines.md) | Record |
| [Three cases in which expired units last](what-expiry-cannot-know.md) | Stands |
| [Where a return's time goes](where-a-return-goes.md) | Record |
| [A write-off is like an open hold](write-offs-as-holds.md) | Stands |
| Bug: [Bug: a call that a library merged got another verdict than alone](bug-a-batchs-refusal-became-each-calls.md) | Fixed |
| Bug: [A cold heir was taken for dead](bug-a-cold-heir-was-taken-for-dead.md) | Fixed |
| Bug: [A failed sweep or a damaged file stopped the copying](bug-a-failed-task-stops-the-archiver.md) | Fixed in part |
| Bug: [A clock that was hours fast made an expiry take lasting units](bug-a-far-clock-told-nobody.md) | Fixed |
| Bug: [Bug: Java's feed readers stayed at the one node that refused their token](bug-a-feed-reader-stayed-at-a-refusing-node.md) | Fixed |
| Bug: [A late site gave every request more time](bug-a-late-site-gave-every-request-more-time.md) | Fixed |
| Bug: [A lot was known only by its request's ID](bug-a-lot-was-known-by-its-id.md) | Fixed |
| Bug: [A member can hold another site back by overstating its size (open)](bug-a-member-overstates-a-site.md) | Fixed |
| Bug: [Bug: behind a proxy, a given-up call acted long after its deadline](bug-a-proxy-outlived-the-deadline.md) | Fixed |
| Bug: [Bug: Python's `batch()` failed over only 128 calls](bug-a-python-batch-stayed-at-a-dead-site.md) | Fixed |
| Bug: [One node's reordered file suspended every sound node that restarted](bug-a-reordered-file-suspends-others.md) | Fixed |
| Bug: [Bug: a restarted node takes its replay for load](bug-a-replay-passes-for-load.md) | Fixed |
| Bug: [Bug: one odd date, or one long name, halted a node](bug-a-request-halted-a-node.md) | Fixed |
| Bug: [A part took its team for the site](bug-a-team-was-taken-for-its-site.md) | Fixed |
| Bug: [After a backup was put back, a poller missed alerts](bug-alerts-numbered-again.md) | Fixed |
| Bug: [After a fast clock, each small top-up raised another alert](bug-alerts-repeated-after-a-fast-clock.md) | Fixed |
| Bug: [An unfreeze just after its freeze was `unavailable` at a follower](bug-an-unfreeze-seemed-older-than-its-freeze.md) | Fixed |
| Bug: [A purchase was given another account's `insufficient`](bug-another-calls-answer.md) | Fixed |
| Bug: [Invoices, merges and sweeps ran out of memory](bug-archive-queries-run-out-of-memory.md) | Fixed |
| Bug: [Locales, paths, hosts and groups that the archiver did not take](bug-archiver-and-its-surroundings.md) | Fixed |
| Bug: [A backup gave way to an archive that had gone back to an older copy](bug-backup-gives-way-to-an-older-copy.md) | Fixed |
| Bug: [Backups that exited with 0 were not whole](bug-backups-that-are-not-whole.md) | Fixed |
| Bug: [`escrow withdraw --up-to --id` was undecided after any fence](bug-chargeback-after-a-fence.md) | Fixed |
| Bug: [An older gap hid a lost site's spending from the credit](bug-credit-after-an-older-gap.md) | Fixed in part |
| Bug: [Bug: after a silence, Java sent a backlog at 100 calls a second](bug-credit-forgot-waiting-calls.md) | Fixed |
| Bug: [A credit misjudged jobs that were retried](bug-credit-paid-for-a-retry.md) | Fixed |
| Bug: [A cursor that had been kept as a number repeated events](bug-cursor-kept-as-a-number.md) | Fixed in part |
| Bug: [`cut_off` for units that a release had freed in reach](bug-cut-off-after-a-release.md) | Fixed |
| Bug: [`cut_off` because of a grant that nobody spent](bug-cut-off-for-an-unspent-grant.md) | Fixed |
| Bug: [A backup whose catalogue was damaged stayed so](bug-damaged-backup-stayed-so.md) | Fixed |
| Bug: [A damaged file kept an archiver from starting (open after a kill)](bug-damaged-file-stops-a-start.md) | Fixed in part |
| Bug: [A drained site could not leave while others sold units that expire](bug-expiring-sales-keep-a-drained-site.md) | Fixed |
| Bug: [An expiry that met a heal took lasting units](bug-expiry-met-a-heal.md) | Fixed |
| Bug: [An expiry spared the wrong purchase, came back as a duplicate, and took minutes](bug-expiry-spared-the-wrong-purchase.md) | Fixed |
| Bug: [An export froze an account on a retired site's word](bug-export-believed-a-retired-site.md) | Fixed |
| Bug: [An export charged a retried job twice](bug-export-charged-a-job-twice.md) | Fixed in part |
| Bug: [Bug: calls that waited for a dead site used up the retries of local ones](bug-far-calls-used-up-local-retries.md) | Fixed |
| Bug: [Java's feed readers trusted a revoked node on a new connection](bug-feed-resumed-with-a-revoked-node.md) | Fixed |
| Bug: [A finalize from release 1.0 could stop between two versions](bug-finalize-stopped-halfway.md) | Fixed |
| Bug: [A healthy node dropped stamped writes early while connections kept coming](bug-foreign-stamps-end-early.md) | Fixed |
| Bug: [No feed showed a freeze that came before its account's name](bug-freeze-of-a-nameless-account.md) | Fixed |
| Bug: [One site's full disks kept every account from being frozen](bug-full-site-blocks-freezes.md) | Fixed |
| Bug: [A gap that was first compared together with a fence hid spending from the credit](bug-gap-beside-a-fence.md) | Fixed in part |
| Bug: [A hold opened after its ID had been cancelled](bug-hold-after-its-cancel.md) | Fixed |
| Bug: [Every `bench --host` polled every starting node](bug-hosts-polled-every-starting-node.md) | Fixed |
| Bug: [An import's rerun froze an account again](bug-import-froze-again.md) | Fixed |
| Bug: [Bug: the libraries trusted a revoked node](bug-libraries-trusted-a-revoked-node.md) | Fixed in part |
| Bug: [Balances that met a heal stalled their steward's site](bug-many-balances-stall-a-site.md) | Fixed |
| Bug: [A batch of freezes stalled its whole site](bug-many-freezes-stall-a-site.md) | Fixed |
| Bug: [The step to format 6 forgot the lasting part of a write-off](bug-migration-forgets-the-lasting-write-off.md) | Fixed |
| Bug: [A given-up freeze or unfreeze at a new site undid a later one](bug-old-freeze-at-a-new-site.md) | Fixed |
| Bug: [A finalize from release 1.0 made old holds' captures `expired`](bug-old-holds-at-a-finalize.md) | Fixed in part |
| Bug: [A credit paid for spending that was over a day old](bug-old-spending-was-written-off.md) | Fixed in part |
| Bug: [Bug: in a divided cluster, `oldest` was no cursor](bug-oldest-was-no-cursor.md) | Fixed |
| Bug: [One site's stall doubled the packets on every link](bug-one-stall-doubled-every-links-packets.md) | Fixed |
| Bug: [The manual's way to replace a site's only node was refused](bug-only-node-add-two.md) | Fixed |
| Bug: [A node outside the team turned valid calls away, and charged a stale one](bug-passed-calls.md) | Fixed |
| Bug: [A purchase from after a fence was taken to be written off](bug-purchase-hides-behind-a-write-off.md) | Fixed |
| Bug: [A refund was never paid, if its chain of duplicates spanned an upgrade](bug-refund-of-a-chain-across-an-upgrade.md) | Fixed in part |
| Bug: [A credit paid for a refund whose charge was lost](bug-refund-outlived-its-charge.md) | Fixed in part |
| Bug: [A refused drain or move was carried out in most parts](bug-refused-orders-acted.md) | Fixed |
| Bug: [`escrow reopen` took an empty file of payments](bug-reopen-takes-an-empty-file.md) | Fixed |
| Bug: [`escrow reopen` believed its own cluster file](bug-reopen-trusted-its-file.md) | Fixed |
| Bug: [A node with a reordered file and no record said `cut_off`](bug-reordered-nodes-without-a-record.md) | Fixed |
| Bug: [A node that restarted gave members' positions to new nodes](bug-restart-took-a-members-position.md) | Fixed |
| Bug: [A restored purchase hid the spending of expired units](bug-restored-purchase-hid-late-spending.md) | Fixed |
| Bug: [A revoked token still read from the archiver](bug-revoked-token-at-the-archiver.md) | Fixed |
| Bug: [One flipped bit gave wrong answers that were called complete](bug-rot-in-the-archive.md) | Fixed in part |
| Bug: [Bug: batches of `{}` kept a node's other callers waiting](bug-scraps-blocked-a-listener.md) | Fixed |
| Bug: [Shorter entries meant fewer fronts](bug-shorter-entries-meant-fewer-fronts.md) | Fixed |
| Bug: [An edit could retire a site down to one node](bug-site-retired-to-one-node.md) | Fixed |
| Bug: [A restored divided site said that it had stopped, and gave yeses](bug-stopped-site-serves-on.md) | Fixed |
| Bug: [A summary trusted a site's clock, and a list left a site out](bug-summary-trusted-a-sites-clock.md) | Fixed |
| Bug: [Bug: Python's `ArchiveClient` waited for the name server](bug-the-archive-client-waited-for-the-name-server.md) | Fixed |
| Bug: [The audit skipped accounts in doubt, and called right refusals wrong](bug-the-audit-skipped-accounts-in-doubt.md) | Fixed |
| Bug: [Bug: Python and TypeScript refused the cursor `"0"` in a divided cluster](bug-the-cursor-0-as-a-text.md) | Fixed |
| Bug: [The benchmark's driver held retries back](bug-the-driver-held-retries-back.md) | Fixed |
| Bug: [Three faults of the first exchange](bug-the-first-exchange.md) | Fixed |
| Bug: [The benchmark's meter made 3,500 handshakes as the load began](bug-the-meter-shook-hands-at-the-start.md) | Fixed |
| Bug: [Bug: the roll call waits for the parts' replay](bug-the-roll-call-waits-for-the-parts.md) | Fixed in part |
| Bug: [The vault deleted what it could not read, and was slow to find rot](bug-the-vault-deleted-what-it-could-not-read.md) | Fixed |
| Bug: [Three lost disks took a fenced site's IDs](bug-three-disks-took-a-fenced-sites-ids.md) | Fixed |
| Bug: [Bug: over TLS an early 401 or 413 was lost, and nginx dropped every node](bug-tls-lost-an-early-refusal.md) | Fixed |
| Bug: [A shorter log left no gap unless the archiver had read beyond it](bug-unseen-shorter-log.md) | Fixed in part |
| Bug: [An upgrade from 1.0 took an old expiry off the next purchase](bug-upgrade-shrank-a-purchase.md) | Fixed |
