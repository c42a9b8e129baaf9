# The vault: fragments in place of whole copies on a majority

Status: stands. It is in the package `raft.vault`, and the sequencer's side in `shared.Floors` and `shared.Curator`.

**Problem.** [A shared log](shared-log.md) was trimmed only as far as every part's checkpoint lay on a majority of the site. So most nodes ran and stored every part, and a day of IDs still took 214 GB on each.
A part should be run only by its *team*. But a yes must outlive every loss that it does today, which is any 30 nodes of 60, or 10 of 20, and such a loss can take a whole team.

**Decision.** One backup of each team, the *keeper*, cuts a checkpoint's new files into Reed-Solomon fragments, one for each member of the site. Any *k* of them rebuild a file.
A *seal* in the log names that checkpoint once enough fragments are synced. The floor then follows the seals.

## The rules

`testing/models/shared-vault.pml` holds with all of them, in 3.4 million states. The variants that fail without a rule follow it in brackets.

1. **A checkpoint is sealed only once, for each of its files, *k* members and half of the site more have synced their fragments.** The half is rounded down. A largest minority more is one too few in a site of even size (`A_MINORITY_MORE`).
2. **Fragments count together only if they are of the same file, by its digest, and the same *k*** (`MIX_CODINGS`).
3. **A node deletes a fragment only once it has applied a seal that no longer names it,** unless it belongs to a later spread (`DROP_WHEN_A_NEWER_COMES`).
4. **A node that has restarted counts as lost until it has its fragments of the latest seal,** and not just of the one that it remembers (`WHOLE_BY_AN_EARLIER_SEAL`). The sequencer drops its reports at its `Rejoin` (`KEEP_OLD_REPORTS`).
5. **A member leaves or joins only if every part's seal meets rule 1 among the new members** (`WITHOUT_RECOUNT`). We first guessed that only leaving matters. But a 62nd member raises the promise from 30 to 31 (`RECOUNT_ONLY_FOR_LEAVERS`).
   A site shrinks by spreading again with a smaller *k* (`FIND_SHRINKING`). With *k* of 1 the fragments are plain copies, and rule 1 is today's majority.

A fragment's row in the code is its node's position. So a member that joins or returns has one fragment that it can be sent, whoever computes it, and no row is ever handed out twice.

## The library

Each figure is the processor time for a byte of the file, in the third of three rounds on one core of a busy machine. The fragments had 16 KB.

| Library | Any 25 of 60, ns | Verdict |
|---|--:|---|
| Hadoop's `RSRawEncoder`, from `hadoop-common` 3.4.3 | 34, and 20 to rebuild | **Chosen.** It ran with no other jar but SLF4J |
| Its decoder, asked for one node's row | 1.0 | Use this for spreading too. The encoder computes all 64 positions' rows, which took 45 ns for any 8, against 9.5 for a site of 20 |
| ZXing 3.5.3, which codes a byte of each fragment at a time | 540 | Too slow |
| Ozone's `hdds-erasurecode` 2.1.0 | Not run | It has the same coder in 69 KB, but needs a class from Ozone's large common module |

A row came out the same whatever the number of rows, as positions need. SHA-256 took 1.2 ns a byte. The library returns wrong bytes for a damaged fragment with no error, so each piece needs its digest checked first.

The jar has 4.7 MB and Apache's licence, and carries its own notice. None of its dependencies is taken. `CoderTest` pins one piece, since fragments outlive the release that cut them.

## How it works

    sequencer ── Commission ──▶ log ──▶ keeper: verify, digest ── catalogue, pieces ──▶ every node (sync)
        ▲                                                                                   │
        └────────── Seal, once enough have said so ◀── a tag in each node's reports ────────┘

A *commission* in the log names the keeper, the nodes that are up and *k*. The keeper borrows its part's latest checkpoint, has the store verify the new files, and digests them. It sends every node the *catalogue*, which has each file's digest and *k*, and hears which fragments that node lacks.
It then reads each such file once, a *stripe* of up to 1 MB at a time, and sends all nodes their *pieces*, with up to six unanswered. After each stripe it rests as long as it worked, or for four of the log's syncs. A node that answers nothing for 3 s is left out.

**The floor has one rule.** For each part it may reach the seal, or whole copies on a majority, and both are counted by the same `Slack.survivors`, with copies at a *k* of 1. A floor beyond a seal voids it, and the fragments are deleted.
A part is commissioned only while the nodes that are up and stay in its team are no majority. So a site whose teams are everybody never codes a byte, and sends no message for it.

Building it added two rules, which `testing/models/shared-vault-sweeping.pml` holds with in 2.7 million states.

6. **A seal counts holders only for the files that the seal before it did not name** (`INHERIT_FROM_ANY_SEAL`, `FIND_A_SEAL_WITH_A_NODE_DOWN`). The rest already meet rule 1, by nodes that may now be down. Otherwise six nodes down of 60 would have all 214 GB cut again, and 29 down would have them copied whole to every node.
7. **Only the latest commission can be sealed,** so a node knows from its own log which spreads are dead (`SEAL_ANY_COMMISSION`). It keeps later ones, and deletes no fragment while it lacks the sealed catalogue (`SWEEP_LATER_CATALOGUES`, `SWEEP_WITHOUT_THE_CATALOGUE`).

The sequencer has one deed of a part under way at a time, and changes no member meanwhile. For rule 5, retired members that are silent count as lost if the goal has enough holders too, as in [rule 19](shared-log.md#trimming-shared-trimmingpml). That is modelled only for whole copies.

## What lost

None of the other ways was built.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Who mends an emptied node? | The next spread. Whoever lacks a fragment of the catalogue is sent it, new or old | The sketch had the keeper keep the sealed files linked, for repairs. That is a second protocol and a second copy on disk, and a new keeper would need the first way anyway |
| Or could the node decode its own rows? | No | It would fetch all 214 GB to make its 8.6 |
| Push or pull? | The keeper pushes to all at once | Pulling needs no state, but each parity row reads the whole file. A merged file of 4 GB, which no small machine caches, would be read up to 35 times |
| How is a part restored? | The vault answers `CatchUp` as a teammate would, with stripes for chunks | A restore of its own would repeat resuming, verifying, pacing and making room. This way it has 150 lines |
| Where is the catalogue? | Whole on every node, named in the log by its digest | In the log it would be up to megabytes, in an entry and in every mark of the fold |
| One fragment for each file, or for each spread? | Each file | A bundle would live as long as its last file |

## What the tests found

- **A seal could never catch up with the copies that it was to replace.** While a team is still a majority, its copies raise the floor every few seconds, and a spread that takes longer ends below the floor. A site could then not grow past twice its teams, and teams could not shrink. A storm found it on a site of one. Copies now leave the floor alone while such a spread is under way.
- **A team would have shrunk to a bare majority and stayed there,** since its leavers' copies made the vault look needless. That was found by reading. The need now goes by those that stay.
- **A dismissed node that lags could delete a copy on which a floor rests,** if it was enlisted again meanwhile. That was found by reading, and has no test. It now reports no copy, and deletes only once it has applied the floor of which it has just heard.
- **A spread in lockstep fell behind.** The first keeper waited for every node's answer to each stripe. With 20 real nodes on three shared cores and nine of them down, it moved about 150 KB a second, and nodes that returned had waited two minutes for their fragments when the run ended. It now has a window of six pieces. That run was not repeated, and `VaultTest` shows the gain with one far node.
- **A rebuild on starved nodes never ended.** With 20 real nodes restarting on three shared cores, some chunk always took over the 1.5 s after which a copy gives up its source, and files under 4 MB begin again. Ten nodes also asked all the others twice a second. A rebuild now waits 30 s, and asks again once a second.
- **A site with nearly full disks stood still.** Fragments left a whole interval of log free, which such a disk lacks. And only the nodes of a part that could not wait for space kept their logs short, so the other parts held the floor. Each fault alone fails the test.
- The sketch said that teammates do not have the keeper's files. By reading, they do have the IDs of every window that has ended, under the same names, so a new keeper should inherit most fragments. That is not measured.
- The first stories of a destroyed team passed without the vault, since the peers still had the whole log. They now assert that bytes were rebuilt.

`VaultTest` has 29 stories, which decode from the disks of either half of sites of 20 and 60. The divided storms check after every fault that the disks meet rule 1, and four families of them run with teams of one to three nodes. Those passed 50 seeds each.
Of 13 faults that were planted by hand, the stories caught 12. The last was a node that takes fragments without room, and its story is now strict enough.

## Figures

This is the processor time for a byte of a file, with all digests, in the third of three rounds on a busy machine.

| Code | A spread to all, ns | To one node | Rebuilding | Stored, for each byte |
|---|--:|--:|--:|--:|
| Any 25 of 60 | 34 | 2.3 | 25 | 2.402 |
| Any 9 of 20 | 19 | 3.3 | 14 | 2.223 |
| Copies on 31 | 74 | 2.9 | 2.1 | 31.01 |

One run had 20 real nodes, two parts with teams of ten, and 460,000 redemptions with own IDs at 4,000 a second. Its interval was cut to 1 MB, so each part was sealed seven times, about every 16 s.

| In that run | Bytes | For each redemption |
|---|--:|--:|
| The two sealed checkpoints, with their feeds and 20,000 accounts | 35.2 MB | 76 |
| A node's fragments | 3.92 MB, a ninth | 8.5 |
| Coded in all | 74 MB | 161 |

That run was then killed whole, and part 0 deleted from every disk. It did not recover before it ended, and showed the fault in rebuilding above. It was not repeated at that size.
With the cure, one run had seven real nodes and teams cut to three. All three rebuilt part 0's 8.6 MB, and every node was ready 3 s after the part had a primary again. Its checks found nothing lost, overspent, charged twice or wrongly refused. Five answers were late outside the fault, and 26,000 in the closing audit, whose steward was overloaded.

The rest is computed from these, for iad at the peak.

- **A node's fragments take 8.6 GB for a day's 214 GB of IDs,** and a 25th of whatever the feeds hold. In a site of 20 they take a ninth of that site's IDs.
- With eight parts, the study's 32 GB of IDs and 29 of index make 70 GB on a node that runs one ordinary part, against a target of 80. A node that runs two, or one of only four parts, has over 80. No day was run.
- **Coding costs more than the study's 2% of a keeper.** The feed is coded too, and an ID once for each of up to four merges. At 161 bytes a call the keepers take 59% of a core together, which is 7% each with eight parts and 15% with four. Each of four sends 10 MB a second.
- A keeper codes at most about 14 MB a second, so with four parts three times the peak would only just fit. A faster coder is the cure: this one looks up a table for each byte.

## Teams

The chance that a random loss of the largest minority takes some whole team is at most the number of teams times that of one (computed). It must be under 1%.

| Site | Teams | Nodes in each | Chance, % |
|--:|--:|--:|--:|
| 60 | 8 | 7 | 3.2 |
| 60 | 8 | 9 | 0.54 |
| 60 | 16 | 9 | 1.1 |
| 60 | 16 | 10 | 0.43 |

So sixteen parts need teams of ten. Smaller sites have lower chances at the same sizes.

## What is left

- A change of members while many staying nodes are down needs every file cut with a small *k*. Nodes refuse a spread that they have no room for, so the change then waits for those nodes.
- A spread that mends an emptied node reads the part's whole checkpoint, and the next seal waits for it.
- A node checks 4 MB of each part's fragments as it starts, and the rest within a day. Until then a damaged one counts.
- A catalogue must fit in one message, which allows about 100,000 files in a part's checkpoint.
- A keeper that becomes a primary stays the keeper.
- Each stand-in rebuilds the part for itself, though one could copy it from another.
- The keeper paces itself by the log's syncs, and not through the store's `WriteBudget`, which belongs to a part's thread.

The first model has one file, four nodes and two spreads, and the second two files, three nodes and no losses. Neither has damage, full disks or the rebuilding of a team.
