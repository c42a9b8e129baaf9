# Several parts in one process, and in the simulator

**Problem.** [The shared log](shared-log.md) lets each part of the accounts be an unchanged `Node` and `Ledger`. But a `Node` takes itself for the whole process: it has the folder, the network and the site's members to itself, and it takes every call.
Something must stand between the process and its parts. The simulator must run that very code, or its seeds say nothing of a divided cluster.

    server or simulator ─ SiteMember ─┬─ SharedLog, Passer, Deputy   on the host's loop
                                      ├─ Node ─ PartLog              on part 0's loop, in parts/0/
                                      └─ Node ─ PartLog              on part 1's loop, in parts/1/

`SiteMember` is that class. An undivided cluster is its case of one part, which gets the host itself and a `RaftLog`. Twenty seeds of four families had the same digest of every event and message before and after the simulator took it up.

All figures here are in virtual time.

## Who runs which part

[Teams](teams.md) have since replaced the spared nodes and the single deputy of this section and the next but one.

Until there is a vault, a majority must keep every part's checkpoints. Primaries need room, so some nodes should run only one part. `Teams` *spares* nodes 8 to 11 and then every third, and deals the parts out to them in turn.

| Option | Verdict |
|---|---|
| Spare only one node for each part | A dead primary's successor would run every part, and so would the fronts and the sequencer. A third of the site gives each of four parts five light nodes in a site of 60 |
| Go by a node's place in the list of members | Retiring one node would shift every later node's duty, and each would have to copy a part and drop one |
| **Go by its number** | A site that grows changes no node's duty. Spared nodes take up every part only if they would be gateways, or over two fifths of the members |
| Let a node drop a part | That needs rule 19 of the shared log, and gains only for a site that shrinks and grows again. A node instead goes on with every part that it has a folder for |

The first eight nodes run everything, so the gateways do. Other sites therefore need no knowledge of teams to reach a part in an emergency. Only `Couriers` has to leave out the nodes that would drop the packet.

**The price** is that the log is trimmed only while a majority of the site is up among those that run each part. Losing a sixth of the site can stop that until the nodes return or are retired.

## One network

`PartNetworks` gives each part and the site's log a whole `Network`, by ending every message with one byte that names the share and the number of parts. The host's network stays on one thread, and messages cross by `Loop.execute`.

- Doing it in each host would save a copy and a hop, but the simulator would then test another division than the one that ships.
- A sealed datagram in a parcel already filled IPv6's least MTU to the byte, so a divided cluster's links keep one byte shorter (`Cluster.datagramBytes`).
- Each part has its own busy beacon. With one for the process, a part whose thread stalled would be taken for cut off.

## Any node takes any call

The libraries go to the part's nodes, but a load balancer does not. A spared node's `Passer` sends other parts' calls to a *deputy*, which is any node that runs them all.

Forwarding inside a part could not be reused, since it dates calls by a ledger that the node lacks. So the passer is a client of its deputy. It asks for the deputy's clock every 50 ms, and dates each call by a lower bound on that.

- **A wrong guess:** that a stamp could be dropped on the way, being only a hint. It makes a call *older*, so dropping it would let a delayed call be charged after its refusal. Stamps travel, and the deputy's reading brings each part's moment, so that a spared node can issue them.
- A call that its caller has dated loses another 200 ms of its claim to be new, since two clocks may then have stood still.
- No call is sent twice. One whose deputy dies is `unavailable` within 200 ms.
- A deputy was at first used only if it served every part. Then one part that had stopped, as after half of a fence, left no deputy for the others.

Operators' orders and reads of the feed are not passed on. They get `unavailable`, and the commands and libraries ask another node.

## Silent, not cut, and not even silent

Other sites hear a site that is between leaders from a majority of its followers (`ElectionKeepalive`). With parts that fell short in three ways, which a probe showed: it made a purchase every 20 ms at fra, whose steward was iad, and struck one node of iad five times. The table has how long fra took iad for silent, and the slowest purchase, in a site of three.

| Fault | Undivided | Three parts, at first | Now |
|---|---|---|---|
| The primary is killed | 0; 158 ms | 140 to 200; 289 ms | 0; 172 ms |
| It loses power | 0; 450 ms | 9 to 190; 437 ms | 0; 441 ms |
| The sequencer loses power | The same | 101 to 210, and 7 to 12 of 40 purchases were `unavailable` | 0; 384 ms, and none was |
| A node that is both hands over | 0; 112 ms | 200 to 220; 319 ms | 0; 193 ms |

1. **A part may have no primary, or no majority of its team, while its site has one.** A backup that hears a backed sequencer now speaks for the site, for as long as that lasts, even if it has not loaded the part. Other sites then spend their own rights and otherwise say `unavailable`.
2. **An unbacked leader owned to hearing nobody.** That is right for a Raft leader, which has lost its majority. But a new primary is unbacked for 170 ms in a healthy site, and every primary is during an election. The first cure was to have it send `ALIVE` too, and gained nothing, since its own heartbeats went on saying that it heard nobody.
   It now says whom it hears, marked as unbacked, while it knows that its site is there. The mark keeps its echoes from renewing a lease, and it still gives no notice of top-ups. Leaving the echo out instead would have dropped the packet's calls and answers.
3. **A primary took no part in the vigil,** so in a site of three the one backup found no majority. It now misses the sequencer as its backups do.

Reading that code showed a fourth: a new `Leader` took itself for backed until its first tick. A Raft leader is, but a primary could give notices for 10 ms inside its predecessor's lease. No seed met it.

The vigil counts a majority of the team, which need not be one of the site. A site that has just lost its majority may thus be silent for 5 s before it is cut. Counting the site's majority would err the other way, towards a false `cut_off`.

## The simulator

Each part has its own histories, and every check judges it as a whole cluster. One more check finds an account in another part's log.

- The operator gives each part its orders separately, at random nodes and sites, so fences, moves and retirements are half done for long stretches.
- Faults that strike a leader take each part's primary and the sequencer in turn. An ambush strikes the primary of the part whose transfer it follows.
- Every other node has a loop for each part, so both ways of crossing are played. They take turns on one thread, so no race between threads can show here.
- A quarter of the seeds get six to ten more nodes at one site, from dice of their own. The usual seeds have too few sites with spared nodes, and none whose members change.
- **The check of lateness is weaker than it could be.** A primary's death excuses its whole site, not only its part. `PartsTest` holds the other parts to 50 ms instead.
- A primary that its sequencer asks to hand over is not counted as an election.

All of `VouchingTest`'s stories of old images and lost power run again with parts.

## What it showed

| The longest gap between yeses, with four parts | 3 nodes | 12 nodes | 24 nodes |
|---|--:|--:|--:|
| The primary is killed | 12 to 24 ms | 21 to 23 ms | |
| It loses power | 259 to 280 ms | 283 to 288 ms | 281 to 288 ms |
| The sequencer is killed | 15 to 21 ms | 22 ms | |
| It loses power | 274 to 335 ms | 243 to 267 ms | 224 to 244 ms |

Each cell has four deaths.

**Far refusals.** At twelve sites of three nodes, with iad as the steward and rights at every site, each site asked for too much once. Undivided, the refusals took 243 to 361 ms. With four parts they took 245 to 370 ms, at most 13 ms more.
That is on idle machines that charge nothing. On one-core machines two of ten seeds had refusals of about 540 ms whose units needed a further trip, and the customer's peak has not been simulated with parts.

### The seeds

About 700 runs of 350 scenarios, from every family and with two to four parts, had no wrong answer. Only seven were of moves alone, and none blocked UDP. That is few: the undivided protocol has had bugs that one seed in thousands met.

`SeedsTest` keeps 195 of them, in four samples with limits of their own. `ALL` still means the undivided samples, so no old limit moved. The new limits rest on two timings that turned out nearly equal, and so borrow their room from rows with similar means. [Redraw the timings](judging-lateness.md), and tighten them.

Nine of the 50 seeds with plain calls, holds, billing or cancels have a late answer near a fault for no proven limit. Of the undivided seeds of those families about one in eight has. The seeds differ, and the gap has not been traced. Two seeds have one late answer with no fault near, one of them amid forced hand-overs.

### The old stories, divided

The seeds found nothing, so we ran the stories of other features on two parts, with every account forced into the first. That took five changed lines, outside the repository: `Parts.of` returned 0, `Cluster` and `Story` defaulted to two parts, and `leader` meant the first part's primary.
It found more for its processor time than the seeds did. Of about 125 cases of finality, hand-overs, restored disks, stamps and lost time, six failed, for three reasons.

| What failed | Why | Now |
|---|---|---|
| A follower that had been suspended with its clock charged a call whose deadline had passed | Its own part had gone to another node meanwhile. Having no duty, it was handed this part within 100 ms of waking. A follower sees the missed time on its leader's clock, and a leader has no such clock | A part moves to spread duties only if the heir has been heard for 5 s. [The limit for suspended leaders](bug-suspended-machines.md) stands |
| A call that followed a far 404 for its ID by 2 or 10 ms was `unavailable` at a backup | A follower reads its leader's clock with the entry that follows such a refusal. A backup reads its primary's only in bulletins, so it cannot show that the call came later. After 60 ms it can | **Open.** A new bulletin with each entry should cure it, at some cost to every node |
| A lead that was passed on twice at once cost far purchases a round trip | By reading, the second primary is not yet backed, and so briefs nobody | Open. It needs two nodes to hand over in the same moment |

**Run the rest that way next:** most of `FinalRefusalsTest`, `SlownessIsNoCutTest`, `CopiedMachinesTest`, `StolenNodeTest` and the stories of links. Those of full, damaged and diverging disks build their own `Node`, so `LoneSite` must first take up `SiteMember`. No test has yet filled a disk or planted a wrong replica under a real ledger with parts.
