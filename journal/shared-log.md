# One log for a site's parts, with appointed primaries

Status: stands. A cluster that is founded with parts runs it.

Every node applies every entry on one thread, so a site of 60 carries 1.2 to 1.5 times what a site of three does. The cure is to divide the accounts into *parts*. Each is today's `Node` and `Ledger`, run by a *team* and led by a *primary*.
All parts share the site's Raft log, whose leader, the *sequencer*, only orders their *records*. A log for each part would cost every node 4 to 5% of a core for each. A prototype of the shared log had no failover, restarts or trimming. This entry designs those, and says what building them changed.

    Node ─ ReplicatedLog ─ PartLog ─┐
    Node ─ ReplicatedLog ─ PartLog ─┴─ SharedLog ─ StateMachine, OtherSites ─ RaftLog

`PartLog` carries opaque bytes. It knows nothing of `Leader`, and `Leader` knows nothing of it. An undivided cluster gives `Node` a `RaftLog`, as today.

## What the models changed

The first design had five faults. Each is kept as a variant that fails.

| It said | The counterexample | Now |
|---|---|---|
| A primary is backed for 150 ms after a *backed* sequencer answers it | Raft's `backed` is no lease: it runs from an answer's arrival, and does not hold up an election. A deposed sequencer renews the old primary while the new one backs its successor (`WITHOUT_ROUND`) | Rule 9 |
| No successor is *appointed* for 150 ms, unless the primary has exited or handed over | A closed connection does not prove an exit (`TRUST_HANG_UPS`). A hangs, B is appointed and hands over at once, and C is backed beside A (`TRUST_ANY_RESIGNATION`). A new sequencer knows nothing of the last one's grants (`WITHOUT_FIRST_WAIT`) | Appointments never wait, and grants do. Rules 10 and 11 |
| A record counts by its epoch and number | A primary restarts with record 0 on its way, replays its own `Appoint`, makes another record 0, and takes the first for it (`WITHOUT_RUN`) | Rule 3 |
| Part 0's primary logs the facts of `OtherSites` each second | A logged "reached within 3 s" looks fresh when it is late or replayed, so a fenced site vouches for old images (`DATED_ON_ARRIVAL`). If part 0's teams are destroyed, no site that loses power starts by itself (`ONLY_PART_0`) | Rules 12 to 15 |
| Recovery is unchanged, and no log is trimmed beyond checkpoints on a majority | A node that has only the log again passes for repaired, so losses of one disk at a time take every checkpoint (`WHOLE_BY_THE_LOG_ALONE`). Raft's copy of a checkpoint trims too (`COPY_BEYOND_THE_FLOOR`) | Rules 16 to 19 |

## What the code changed

The design was read again while it was built, and these points did not survive. The first two changed a rule, and their models first.

| It said | What was wrong | Now |
|---|---|---|
| A machine that is resumed from an image of its memory breaks rule 3, as it breaks today's leases | It is worse than today, where one follower that remembers more stops such a leader. The primary keeps its run, makes another record 7, and takes the log's record 7 for it. It then tells one caller another's answer, with no second fault (`WITHOUT_COMPARING`, `NOTICE_WITHOUT_DIGEST`). Its record 8 would also count after the wrong 7 (`WITHOUT_CHAIN`) | Rule 20, for 8 bytes a record |
| A member joins or leaves only if the floor has its majority among the new members | With teams, that never lets a site recover. If 29 of 60 are lost, about 22 survivors have a part's checkpoint. That is no majority of 59, so the first dead node can never be removed (`FIND_REPLACEMENT` with `RECOUNT_ONLY_REPORTS`) | Rule 19 counts retired nodes that are silent as lost |
| A primary sends its team a heartbeat, and backups answer | Until the vault a team has 40 nodes of 60. That is 3,200 packets a second, twice what today's leader has in all | The sequencer passes the pings on in a *bulletin* |
| Raft's messages need a round's number | Each already bears its leader's clock | A node's summary echoes that. Raft's messages are unchanged |
| A primary resigns, and briefs its successor | `Interregnum` dates a briefing from the start of the successor's term. One that came before the `Appoint` would always be dropped as stale | The heir *stands* for the next epoch first, which costs a round trip |
| A part's log is trimmed once the floor has reached its last checkpoint | A full site makes entries only while its log is trimmed, and the floor moves only when the idle parts have saved, which takes more log | It is trimmed while the shared log is within four short intervals |
| A part saves by its own records, as today | An idle part would hold the floor for ever | It also saves after each interval of the shared log |
| A part's checkpoint is used once its node's log has committed that entry | On the last disk of a site, one that was ahead of the log would never be usable, and would have replaced one that was | It is sealed only once the node's log has synced that entry |
| A primary that has not pinged for 250 ms is replaced | A busy Raft leader gets 750 ms, because shorter patience caused [storms of elections](election-storm.md) | So does a primary whose process still reports or pulses |
| A primary that has had no grant for 500 ms resigns | With 20 real nodes on three cores, rounds took longer than a lease. Primaries resigned 11 times in 8 s, each successor took a second to lead, and calls failed for over 10 s. An undivided site only got slow | It resigns only if the sequencer does not answer at all |
| With no facts, the fold knows no other site | An emptied node would ask nobody, and a new site would tell nobody of a change | Until a part has logged facts, the sites are the cluster file's, as for an empty ledger |

Two wrong guesses were our own. Volunteers were first ranked by their condition and then by their duties. On ten crowded processes every busy primary looked starved, and the idle sequencer appointed itself to every part.
And a primary was first asked to yield whenever its own log lagged, though it needs no log of its own to answer.

The rules for other sites stood. We looked for a site that the askers know and the announcers do not, and for a word from a part that lags behind a fence, and found neither.

## The rules

The variants that fail without a rule follow it in brackets.

### Records: `shared-log.pml`

Every node *folds* the committed log into each part's epoch, primary, next number and facts. Nothing here depends on time, or on the sequencer's judgement.

1. **A record counts only if it has its part's epoch and next number.** Numbers run on across epochs (`WITHOUT_EPOCH_CHECK`, `WITHOUT_NUMBER_CHECK`).
2. **An `Appoint` counts only if it names the next epoch** (`WITHOUT_NEXT_EPOCH`).
3. **An `Appoint` names a run,** which is 64 random bits that a `PartLog` draws when it starts and never stores. So a restarted primary is a backup, whether its disk is current, old or empty (`WITHOUT_RUN`, `RUN_FROM_DISK`).
   A `PartLog` that restores a checkpoint steps down and draws again.
4. **A node leads from when it reads its `Appoint` in its own log,** having applied all before it, until it reads the next or resigns (`LEAD_WHEN_TOLD`).
5. **A primary resends its records, oldest first,** when the sequencer changes, and when that has not taken them within 75 to 150 ms (`WITHOUT_RESENDING`). The sequencer says which number it needs next, so a slow sync causes no resending. It drops what cannot count.
6. **A primary may apply its own records from memory, on a notice that they are committed and count.** The notice names the epoch, and the primary skips those records when its log brings them (`NOTICE_BEFORE_COMMIT`, `NOTICE_WITHOUT_EPOCH`, `WITHOUT_SKIPPING`).
7. **A primary briefs a successor only when all its records have counted, and the briefing is good only for the next epoch** (`WITHOUT_DRAINING`, `BRIEFING_FOR_ANY_EPOCH`). If they do not count in time, it resigns without one.

Rule 20 came later. **A record bears the digest of all that it was made to follow, and counts only if that is the part's digest.** A notice bears the digest too. A primary that finds another digest than its own, in a notice or in the log, resigns before it applies the record (`MEMORY_IMAGES`).

### Backing: `shared-backing.pml`

A primary sends heartbeats and echoes to other sites only while it is backed. It *pings* the sequencer every 25 ms, with its offers if it has any.

8. **A grant backs a primary until 150 ms after it sent the ping,** by its own clock, which `backed()` reads at every call (`DATED_FROM_THE_GRANT`).
9. **A sequencer grants a ping once a ready majority has answered, in its term, a heartbeat or entry that it sent after the ping came** (`WITHOUT_ROUND`). It must have applied all earlier terms, and takes pings only of the epoch that it has applied (`WITHOUT_CATCHING_UP`, `WITHOUT_EPOCH_CHECK`).
   The leader's clock in each of Raft's messages serves as the round's number, and every report echoes the newest.
10. **It takes an epoch's first ping only 170 ms after it last took another epoch's, and 170 ms after it began to lead** (`WITHOUT_WAIT`, `WITHOUT_FIRST_WAIT`, `MARGIN=1`). That lets each clock be 6% off.
    A ping that says that its epoch has had a grant need not wait, so a change of sequencer adds no wait of its own (`FIND_SEAMLESS_ELECTION`).
11. **Only the resignation of the present epoch, by a primary that has had a grant, ends that wait early.** The primary gives up its backing for good before it says so (`TRUST_HANG_UPS`, `TRUST_ANY_RESIGNATION`, `TRUST_OLD_RESIGNATIONS`, `BACKED_AFTER_RESIGNING`, `FIND_SEAMLESS_HAND_OVER`).

The sequencer appoints when a part has no primary, or when that has resigned, has hung up or shows another run. It also does so when the primary's process has been silent for 250 ms, or the primary for 750 ms. A new sequencer counts the election towards that silence, and gives none to a primary that went with the last sequencer. It has one `Appoint` for a part under way at a time.
It chooses the successor that was named, or else the best *volunteer*: a ready node that runs the part and is within 200 ms of the end of the log. The best has the fewest duties, where the sequencer's counts as one and so does a poor condition. Then come those that run the fewest parts, and then fast ones.

A primary is asked to hand over if it is to leave, or if that spreads the duties better and the heir has been heard steadily for 5 s. For a stronger machine it is asked only once in ten minutes. It hands over by itself after 600 ms with a congested store, a full disk or 4 MB that its own log lacks.
Its briefing [passes on when it last reached each site](teams.md#briefings-pass-on-what-was-reached), so that its heir can vouch for one that is away.
A primary that hears the sequencer's bulletins but has had no answer for 500 ms resigns, which cures a link that works one way. One that hears nothing resigns after 1.5 s.
Silence does not count while the sequencer itself is unbacked. If a primary that was replaced for its silence is heard within 750 ms, the part's next ones get 200 ms more for ten seconds, as in elections.

**The cost** is that a killed primary's successor leads at once, but is backed only up to 170 ms later. Other sites take a part for silent after 140 ms, so they may do so briefly. Measure that before weakening rule 11.

**A lease from records alone lost.** "Backed for 150 ms after sending a record that counted" needs no ping and no round. But an idle site would sync all the time, and a sync of 150 ms would silence every part.

### Other sites: `shared-vouching.pml`

[Vouching](bug-old-images-overspend.md) rests on one thing: every site whose word old images would take has been told of the change, or has no lease. With parts, a site joins and is fenced in each part at a different time.

12. **What a ledger knows goes through the log, from every part.** When its `Neighbours` change, and at the start of an epoch if they differ from the fold's, a primary offers `Facts`, which are numbered like any record (`FACTS_OUT_OF_ORDER`).
    The fold and its checkpoint keep them on every node, so a site can ask for a word with any team destroyed. Facts that lag only make a change of members wait longer.
13. **Those who ask and those who announce read the same fold,** and never a ledger of their own (`ASK_BY_OWN_LEDGER`). An announcer must have applied its goal.
14. **The facts are combined as in the table** (`TELL_BY_PART_0`, `FENCED_BY_PART_0`, `WITHOUT_AGREEMENT`, `MINORITY_BY_PART_0`). Any part can then vouch (`FIND_START`). A deposed primary echoes for 150 ms at most, which the spare second of the wait covers (`ECHO_WITHOUT_BACKING`).
15. **What depends on time is never logged.** For each batch of questions the sequencer *polls* the primaries, and dates each reply from when it sent the poll (`DATED_ON_ARRIVAL`). It forgets the replies with its term, and when its wall clock jumps.

| `OtherSites` | With parts |
|---|---|
| `fenced` | The sites that every part has fenced. A part with no facts has fenced none |
| `sites` | The sites that any part knows, less those |
| `haveHeardOfFences` | Every part says so |
| `wasFencedByAMinority`, `hasStopped` | Any part says so |
| `reachedMostWithin`, `reachedWithin` | One and the same reply to the poll shows both, and its part has not stopped |
| `hearsServingAlone` | Any reply says so. Silence would here allow a word, so the answer waits for every primary that is backed |
| `someNodesOf`, `refuses` | From the cluster file, and the site-wide facts above |

So a large change of members that does without a site waits until every part has fenced it. A lost team must therefore be rebuilt on members that are there, with no change of members.

### Trimming: `shared-trimming.pml`

16. **The sequencer logs a `Floor`: a position that, for every part, the checkpoints of a majority of the members reach.** No node trims beyond it (`TRIM_BY_OWN_CHECKPOINT`, `HALF_IS_ENOUGH`). With [the vault](the-vault.md), enough fragments take the place of that majority.
17. **The fold's checkpoint, which Raft restores and copies, lies at or below the floor** (`COPY_BEYOND_THE_FLOOR`). A node keeps later ones in memory as *marks*, until the floor and its own parts' checkpoints have passed them. Parts' checkpoints are separate, and are copied from teammates.
18. **A node that has restarted counts as lost until its checkpoints reach the floor,** for every part that it runs. Raft lets it vote as today, but its status must not say ready (`WHOLE_BY_THE_LOG_ALONE`).
    Each report replaces the last, and the sequencer ignores those of a run that a `Rejoin` has superseded (`KEEP_OLD_REPORTS`).
19. **A member joins or leaves only if the floor has its majority among the new members** (`WITHOUT_RECOUNT`). Members that are retired and silent count towards it, as the minority that is lost, if the floor has its majority among the goal too (`FIND_REPLACEMENT`).
    While a change waits for that, every node whose checkpoint is below the floor saves one.  A node drops a part only once [it has been dismissed](teams.md#stand-ins).

A floor is logged only when it passes a mark, and a floor makes no mark, or an idle site would save checkpoints for ever.

## Formats

They belong to version 13, and only a cluster that was founded with parts writes them. An undivided cluster keeps today's entries, checkpoints and messages. The names of types are `Encoder`'s.

An entry is an ordinary `Content.Data`, whose bytes are items up to its end.

| Tag | Item | Fields |
|--:|---|---|
| 0 | `PartRecord` | count part, count epoch, count number, checksum previous, checksum digest, blob bytes |
| 1 | `Facts` | count part, count epoch, count number, checksum previous, checksum digest, bits known, bits fenced, bits fenced by a minority, flag agreed, flag stopped, and for each site the bits of its departed nodes |
| 2 | `Appoint` | count part, count epoch, count node, word run, flag inherited (the last primary named it) |
| 3 | `Floor` | count index |
| 4 | `Team` | count part, bits nodes, bits staying |

Epochs begin at 1 and numbers at 0. The fold's checkpoint has the floor, and for each part the last `Appoint`, the next number, the digest and the facts.
A part's checkpoint has today's files, and one named `fold` with the part's share of the fold, from which it replays. Its manifest names the entry and that term's leader. It is used only once the node's own log has reached that entry and shows the same leader.

The other messages are `Note`s. They share the log's channel, and their first byte tells them from Raft's.

| Note | What it says |
|---|---|
| `Offer`, to the sequencer | A ping, which is the epoch, the primary's clock and whether it has had a grant. Any records and facts. The leaving members that the part can do without |
| `Resignation`, repeated until the next `Appoint` | Whether it has had a grant, and a successor or none |
| `Word`, to the primary | The notice, with its digest and entry. The next number that the sequencer needs. Any grant. Whether the log is paused, the majority's space, who is in touch, the heir, and whether to hand over |
| `Poll` and `Testimony` | A random number and the askers. The reply has the age of the echoes of a majority and of each asker's site, and whether it hears that asker serve alone |
| `Bulletin`, to every node | The floor, and for each part the last ping, its age and the fronts. Whoever sends or relays an entry or a heartbeat sends the newest just before it, in the same packet |
| `Report` and `Receipt`, between a backup and its primary | The part's summary, and the primary's clock. A team sends about 40 a second in all, which also tests each link |
| `Bequest` and `Stood` | A primary is about to resign, and its heir has begun the next epoch |

A node's site-wide `StateMachine.summary` has, for each part that it runs, its run, whether it volunteers, and its checkpoint's index. So volunteers and reports cost no packet.

## A node's threads

`SharedLog` runs on the site's loop, and each `PartLog` on its part's. They share nothing that changes: `PartPort` and `SitePort` list all the tasks that they post to each other.

A `Feed` brings a part its records, at most 1 MB ahead of it. The last 4 MB of the log are in memory, and a part that is further behind is fed from the log's files. That one path serves restarts, copies and slow parts.
A node whose part is a second behind takes no entries, as if it applied them itself. So a majority must keep up with every part that it runs, as today.

A part's checkpoints are made and copied by Raft's own `Checkpoints` and `CatchUp`, over a log that has no entries. A copy is asked first of nodes that lead nothing.
A node that is below its reserve may delete a part's checkpoint to make room for a teammate's smaller one, but only once a bulletin shows the floor beyond its own.

## `ReplicatedLog` for `PartLog`

Nodes keep their numbers in the site. "The site's" means that the call goes to the `RaftLog`.

| Method | Meaning |
|---|---|
| `leads` | Rule 4. After an inherited `Appoint` it also waits briefly for `isBriefedFor`, as today |
| `append` | Numbers the bytes, keeps them and offers them. A change of sequencer is not seen |
| `paused` | It is handing over, its store is congested, its own log lacks 8 MB of its records, or the sequencer said so |
| `leader`, `term` | The node and the epoch of the last `Appoint`. The leader is `NOBODY` after 250 ms of silence, if it names an earlier run of this node, or if this run has resigned. An heir shows the next epoch from when it stands. Raft's terms are never shown |
| `successor` | The node that its last `Resign` named |
| `handOver` | Pauses, waits for its records, has its heir stand, gives up its backing and resigns. It is done when it no longer leads. A node that stops does so for every part, and then for the site |
| `backed` | Rule 8. One part's grant says nothing of another |
| `majorityOverdueNanos` | How long its oldest unanswered ping has waited, beyond two ticks |
| `leaderSilenceNanos` | The age of the primary's last ping, by the bulletins. It grows during an election too, as today |
| `siteSilenceNanos` | The time since a bulletin from a backed sequencer |
| `ready` | The site's, and the part is loaded, has been applied through this run's `Rejoin`, meets rule 18 and can reach its primary. A primary is always ready |
| `joinedWorkingSite` | The site's, and the part had a primary then |
| `summaries` | The team's, in this epoch, with no bytes for the silent. **A primary may have heard no majority of its team,** so `ReplicaComparison` must then decide nothing |
| `members`, `stayingMembers` | The site's that are in the team |
| `followersInTouch` | The backups that the sequencer has heard lately |
| `fronts`, `leaderIsBusy` | The sequencer gives each part of a large site two to seven fronts of its own. A primary is never called busy |
| `majoritySpace` | The site's, from the last grant |
| `marginBytes`, `bytesUntilLow`, `syncNanos`, `shortOfDisk` | The site's. The parts on a node share its disk, so their `promisedBytes` and `imageBytes` are summed |
| `isTrimmed` | The part's checkpoint is not due, and the shared log is within four short intervals |
| `askLeave` | The site's. If that leaves a part without a node, stand-ins rebuild it |
| `highestMember`, `hasLeft` | The site's |
| `departed` | The site's. Leaving a team is not departing, since the node may be appointed again |
| `obstacle` | The site's, or else that the primary cannot be reached, or that no node can lead the part |
| `progress` | The site's, with the index that this part has applied |
| `newestUnapplied` | The part's last record that would count |

`wantMembers`, `declareLost`, `confirmMembers`, `allowFounding` and `restrict` are in `SiteLog`, which a `PartLog` is not. The shell calls them once for the node. A suspended primary resigns.

## The pure core

It is in the package `raft.shared`.

| Class | What it does | Rules |
|---|---|---|
| `Item`, `Fold`, `PartState`, `SiteFacts` | The formats, what counts, and the combined facts | 1, 2, 12, 14, 20 |
| `Seat` | What one run applies, offers and resends, and whether it leads | 3 to 6, 20 |
| `Backing` | A primary's lease | 8, 11 |
| `Appointments` | Whom a sequencer appoints and backs | 9 to 11 |
| `Roll`, `Casting`, `Tenure` | What the nodes have reported, who gets which duty, and what a primary is told | 9, 16, 19 |

`RecordsGameTest` and `BackingGameTest` play the first two models with these classes, on 2,000 and 1,000 seeds. The tests caught each of 21 faults that were planted by hand. The first game of records let too few count, since its nodes read too slowly to learn that they led.

## Tests and figures

`DividedRandomFaultsTest` runs every family of Raft's storms on sites with two to four parts, in which every third node runs only one. It adds parts whose thread hangs, hand-overs, and false hints of an exit.
Each part has the usual `History`. The site also checks every 2 ms that no two primaries are backed, and after each fault that a majority's disks reach the trimmed log.

The storms alone were weak. Of 22 faults that were planted by hand, 8 passed them and the first scripted tests, among them a grant without a round and a successor that does not wait. A successor is usually appointed after 250 ms of silence, which hides both.
Seven now have a scripted test that catches them. The eighth is the sequencer's allowance for its own stalls, which the simulated loop never needs, since it reads its sockets before its timers.

These figures are in virtual time, with 0.2 ms between nodes. They show the protocol, and nothing of a real machine.

| Event | Until every part has applied three more records (18 runs each, on 3, 5 and 20 nodes) |
|---|--:|
| The sequencer is killed | 22 to 30 ms |
| A primary is killed | 19 to 30 ms |
| The sequencer loses power | 239 to 388 ms |
| A primary loses power | 240 to 335 ms |

An idle site commits a record of a primary on the sequencer as fast as today, and another's two hops later. Entries keep a gap like `EntryGap`'s, which is 8 ms on a large site of small machines.

| Packets a second, in and out, on 60 nodes with 125 entries a second (one run) | Undivided | Eight parts |
|---|--:|--:|
| The leader or sequencer | 1,535 | 3,534 |
| A primary, for its log | 1,535 | 583 |
| The median node | 255 | 270 |

No failover has been timed on quiet real machines.

The sequencer is the node to watch on one-core machines. Each part costs it 250 packets a second, and the nodes' summaries add 0.6 MB a second to what it reads.

## What is left

- If an operator gives up every sound disk, the log can end below a part's checkpoint. That part then has no primary, and its files are kept. An item that grafts such a checkpoint onto the log would let it go on.
- Every node copies the bytes of all parts as it folds an entry, and each part of a restarted node reads the log's files by itself.
- A node sends its whole summary with every report, though it seldom changes.

## What the models do not show

- They take Raft as given, and each other too: backing assumes one process for each epoch, and vouching assumes backing. Their bounds are small: five entries, three epochs, two terms, two parts and four nodes.
- They show safety, and that a few good things can happen. They do not show how soon a primary is replaced.
- A machine that is suspended with its clock, or resumed from an image of its memory, breaks rule 8, as it breaks today's leases. The latter's briefing can also lack records that it has forgotten. `SuspendedPartsTest` and `CopiedMachinesTest` play ten such scenes, and none has a wrong answer. A suspended node outside the team [had one](bug-passed-calls.md).
- Rule 13's last sentence, `hearsServingAlone`, `hasStopped` and the table of methods are argued only.
- When an operator gives up most of a site's disks, a surviving primary may have applied records, on notices, that no log has. So it keeps each record until its own log shows it, and halts if an `Appoint` comes first. No model has that.

The first versions of two models passed five million states without an end. Letting every echo happen that may, and forgetting what a deposed sequencer knows, left 69,000 and 227,000 with shorter timers. The records' model is the largest, with 3.4 million states and 750 MB.
