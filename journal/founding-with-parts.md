# Founding a cluster with parts, so that users do not deal in them

**Problem.** [The shared log](shared-log.md) lets a site run several ledgers. Everything round the node still assumed one: one loop, one status, one feed, one leader for clients to find, and one order for each operator's command.
This entry is about that shell. Its rule is that an undivided cluster is the case of one part, on the same code, with the same files and answers as before.

    listener ─ Ingress.Session ─┬─ Backend 0 ─ loop ─ Node ─┐
               Orders ──────────┼─ Backend 1 ─ loop ─ Node ─┼─ SiteMember ─ the site's loop ─ peers
    Watch ─ Engine ─ WholeStatus┴─ Backend 2 ─ passes on ───┘

## Where the number lives

`parts` is in the cluster file, and is absent if there is one, so the released builds can read every undivided file. It is part of the identity that peers compare and of the data folder's label.
A hello has a fixed form that all releases share, so it got no field for the number. A node that sees another identity tries its own with each of the 16 numbers, and so can still name both.
A divided folder is labelled with version 13 from its first byte, which keeps the released builds out of it.

## Who loops over the parts

| Option | Verdict |
|---|---|
| The commands repeat each order with `?part=N` | No. The orders are a documented HTTP API, so every script that uses it would have to loop too, and a dozen commands would each need the logic |
| **The node repeats it, and merges the statuses** | **Chosen.** `Orders` says yes once every part has, and `WholeStatus` shows a change as done only when it is done in all. `fence`, `move`, `retire`, `credit`, `reopen`, `audit`, `accounts` and `upgrade` needed no change but one: `Operator` passes over the status of a node that does not run every part |

Listings of accounts and losses walk the parts in turn. Their cursor is the part's own, times the number of parts, plus the part, which for one part is the old cursor.
A survey's page has one part's accounts, but its `fenced`, `counting` and `suspended` are gathered from all, since the commands read those from the first page only.

The feed cannot be merged at the node, since one cursor would have to hold a position in each part. So the libraries do it: their cursor is the parts' numbers with dots between.
They read the parts in turn and wait only on the last, for a second at most. Waiting on all at once would show an event up to a second sooner in an idle site, but needs a thread or a connection for each part in three languages.

## Stamps

A stamp dates a call by how far its site's ledger had got, and is fetched before the caller knows the next account. So it has a moment for each part, about 25 characters each. With one part its text is as before.
A stamp of one part only would have been silently weaker for the others.

## Threads

The site's loop has the peers' sockets and the log. `PartLoops` makes one more loop for each part while there are cores, and deals the parts out with the site's loop last. On one core every part is on the site's loop, and a hand-off is a plain call.
The site's loop never waits for a part's. It asks for a status and uses the last answer, and a part that has not answered for a second makes the node unready.

## The Java library

It has a `Dispatcher` for each part beneath one `Retrier` for each site. Each stream names its part in its metadata, and its hints are about that part, so `Router` finds that part's fronts with no change.
A whole `SiteRouter` for each part would have been fewer lines. But the first calls are made before the number of parts is known, and what the router remembers of a moved job would have been left behind in part 0's.

## How many parts

`init` takes a sixth of the largest site, at most four, and no more than the smallest site could give a node each with its largest minority down. **This is reasoned and not measured.**
A third of a site is spared, and each part wants a spared primary and a spared front. The other two thirds pay every part's fixed cost, and the study computed that four parts carry the peak. With [teams](teams.md) the most is eight.

## What real processes showed

All of these are single runs on a few crowded cores.

| Run | Result |
|---|---|
| `site-scaling 4 2`, on six cores | Three undivided nodes carried 169,000 redemptions a second, with the leader's core full and the followers' at 70%. Four nodes with two parts carried 170,000. That only shows that the tool works: the load had two cores, and so small a site spares no node |
| The tests of joins, fences, credits, moves, retirement, founding, lost nodes and old images, with three parts | They passed with the assertions of an undivided cluster |
| `MembersIT` with three parts: 20 nodes on three cores shrink to three | **Calls failed for over 10 s, while the undivided site passed.** Primaries got no grant from so slow a majority, and resigned eleven times in 8 s. Retired spared nodes had just opened every other part, which made it slower. The simulator's machines had never been that slow. A slow site now keeps its primaries. The one later run on those cores ran out of its minute while nodes were still joining, 40 s of it spent starting JVMs. On the whole machine it then passed, in 18 s |
| `PartsIT` | On starved cores every primary looked strained, and the sequencer gathered both parts on itself. Spreading now comes first |
| `smoke.json`'s load at three times its rate for a minute, with two parts, three kills and a cut. Nine nodes and the driver shared three cores | In two runs no answer was wrong, and the feeds added up. But restarts took 27 to 55 s, so a site lost its majority, and tens of thousands of answers were late. No undivided run was made beside them, so **they say nothing about lateness** |

Followers that run every part still apply every call. At 70% of a core for 169,000 a second they, and not the primaries, should bound a large site at two to three times a small one (computed). Only the vault lifts that.

## What is left

- A client has streams, and so connections, for each part. They could share connections.
- An order that one part has carried out and another refuses stays half done until it is repeated.
