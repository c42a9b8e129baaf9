# Teams: a node runs and stores only its own parts

Status: stands.

**Problem.** With [parts](parts-in-a-process.md), two thirds of a site still ran every part, since the floor needed whole checkpoints on a majority. Those nodes applied every call and kept a whole day of IDs, so they bounded the site.
[The vault](the-vault.md) holds the floor without them. This entry is about what had leant on "most nodes run everything", which was far more than the floor.

| It leant on that | Now |
|---|---|
| A part always had a live node while its site had a majority | Stand-ins, and a herald until they serve |
| Any node could be the deputy for all parts | A deputy for each part |
| Feeds, orders and status could be left to "another node" | They are passed on |
| The site's gateways ran every part | Each part has its own |
| Every node had a ledger, for stamps, for the age of its log and to know which far nodes have left | The fold has what those need |
| A process never gave a part up | `Tenancy` |

## Who is in a team

The team is state of the shared log (`Item.Team`). Its *regulars* are a function of the members, and the sequencer adds *stand-ins*.

| Option | Verdict |
|---|---|
| A function of the members alone, as before | It cannot replace a lost team without a change of members, and such a change waits for every part's primary. A retired node also took itself for a member of every team |
| The log alone, changed a seat at a time | It is the best balanced. But other sites could then find a part only by gossip, even when all is well |
| Rendezvous hashing | It is stable, but 80 seats thrown at 60 nodes give some node four or five parts (computed), and keep none free |
| **A fixed order for each part, and its first members** | **Chosen.** It is as stable as hashing, and the orders can be designed |

`Seating` designs them. It grows an imagined site, and lets each newcomer take seats from the busiest nodes, where leading a part or being a clerk counts as three seats. A part's order is its last team, and then those that it lost, the latest first. The first ten of that order among nodes 0 to *n* are then exactly the team that it had at *n*.

| Parts that each node runs, from node 0 on | |
|---|---|
| 8 parts, 60 nodes | `111111112022121222201121211210222112222022222221201111111110` |
| 8 parts, 30 nodes | `111111114144443443413444443330` |
| 8 parts, 20 nodes | `32333332536556556552` |
| The same after all 20 have been replaced by positions 20 to 39 | `45545444623454455331` |
| 4 parts, 24 nodes | `111122222022321322202221` |

The first version left two parts on the first 19 nodes of 60, since nobody was busy enough to give up a seat. An idle newcomer now takes one as often as a reservoir sample would.

**Ten, and not nine.** Nine nodes divide the duplicate index into three slices of three replicas, so all nine hold some, and so would the primary. A tenth is free of it: node P ranks last among its slice's owners in part P.
Ten also keeps the chance of losing a whole team under 1% for all 16 parts, so there is one size. It costs 80 seats in place of 72.
The other nine are three from each remainder by three, which is how `Ownership` deals slices. A change of one member therefore moves no other node's slice.

## Stand-ins

`Staffing` enlists them after 1 s with nobody up, or 10 s with fewer than three. A needless one costs only a copy. It does not refill the team to ten, since that would have the survivors of a large loss copy most of the site's data.

A node that a newcomer has displaced is treated as a stand-in too, so one rule serves both. Such nodes stay until most regulars, and all that are up, have volunteered for 10 s. They are then marked as leaving, which moves the lead and the index off them as it does for a retired node.
They are dismissed once the primary releases them and the floor does not count their copy.

- **A wrong guess:** that the best stand-ins are the nodes with the fewest parts. Those are the other parts' primaries, and the first run took three of them. Duties now come first.
- Until the first `Team` was logged, a part's team was the plan's for the site's *goal*. A node that was retired in those first ticks was then in no team, and left without its index being kept. `SharedLogTrimmingTest` caught that.

## Giving a part up

A `Node` has timers, files and background work, and no way to stop. Adding one to each of its classes would have been a second, rarely used path through all of them.
So a part gets a loop and a folder that can be ended under it (`Tenancy`). To the part that is a crash, which the simulator has always played. It first runs on for 70 s without new callers, so that the longest waiting read can end.
The folder's first file is renamed to `dropped` before any is deleted, so a restart never reads half of one. A rename needs no room on the disk.

The filters have most of the heap. A fixed share of one part in eight would have wasted the memory that teams free, and a larger one would overflow when a node stands in. So the share follows the number of parts that are running.

## Silent, not cut

A backup used to speak for a part without a primary. A lost team has none, and a cut is proved after 700 ms, which is too soon for any stand-in.

- **A stand-in should not speak either.** Other sites do not yet send it beacons, so it would report that it hears nobody, which proves a cut the other way. A node now speaks only once it serves, and counts no silence from before then.
- The `Herald` sends the beacons of a *busy* site in the part's name. They say only that a majority is there, and other sites already took that for silence. No rule of detection changed.
- A stand-in that leads finds the other sites, and they then know it. But its backups would hear no beacons, and two sites that had both lost a part's team would never meet. So while a site has stand-ins, each of its nodes names them to a random node of each other site, ten times a second.
  Passing stray packets on inside the site lost: it needs the router's checks a second time, and makes a detour look like a straight path.

## Passing on

| What | How | Packets when nobody calls |
|---|---|---|
| Calls | A `Passer` for each part, to one of its fronts | None. Hailing seven deputies every 50 ms would have been 560 a second on each node (computed) |
| Versions | Every node names its newest in its reports, and the sequencer tells each primary the least | None |
| Stamps | The fold counts each part's records, and the bulletin has its primary's clock | None |
| Orders, feeds and listings | `PassedOrders`, as errands | None |
| Status | Each absent part's `PartNews`, fetched every second | About 28 a second |

A passer first went on hailing for 30 s after a call. On real machines stray retries kept them all awake, at 400 packets a second on every node, so it now stops after 150 ms.

Fetching the news only when asked would save those packets, but would make status, metrics and readiness asynchronous at four doors.
A reader of a whole feed should not go through two nodes for long, so a page that was passed on names the team, and the Java library moves there.

Which far nodes have left is now among a part's logged facts, since a sequencer may run no part. Facts and vouching already came from every part, so nothing else depended on part 0.

## Briefings pass on what was reached

Only a primary that has reached a site can vouch for it, so hand-overs were put off for up to an hour while another site was away. The briefing now carries those times, and that special case is gone.
They are dated from when the heir *stood*, or earlier if the two wall clocks say so. Dating them on arrival fails in `shared-vouching.pml` (`BRIEFING_DATED_ON_ARRIVAL`), which holds with the rule in 237,000 states.

## Fronts and patience

On one-core machines a primary paid about 250 packets a second for each front, and one run had 49 appointments under load. So a part has two fronts, and one more for each 1.4 MB a second that it logs. A part that logs over 112 KB a second is handed over only to spread duties.
A sequencer that has replaced a live primary doubles its added patience each time, and keeps the first step for five minutes, as in elections. These were not measured apart from the other changes.

## How many parts

We meant to give the customer eight. On one-core machines, a site of 20 with eight parts collapsed at 8,000 calls a second, since each primary costs about 60% of a core at any load and its other nodes ran five or six parts each. With four parts its primaries took 65% (one run each).
So `init` takes a fifth of the smallest site or a sixth of the largest, whichever is less, and eight at most. That gives the customer four.

## What the tests showed

| Test | Result |
|---|---|
| `TeamStoriesTest`, on 21 nodes in virtual time | With a team destroyed, the steward never took the part for cut. Stand-ins were named after 1.1 s, and led about 0.2 s after their copy could begin |
| `DIVIDED_TEAMS`: eight seeds that each destroy a team on 25 to 28 nodes, played on three builds | No wrong answer. That is few seeds, and its limits on lateness rest on these runs alone |
| An independent check on real processes: two runs, with 986,000 calls and five teams destroyed | No yes was lost or charged twice. In the first, stand-ins served after 6.5 s on full cores |

They found two faults.

- **A stand-in stayed for ever.** In a site of 21, a team with three stand-ins is a majority, so the vault sealed nothing. The floor could then spare only two of them. A part is now sealed if those that *stay* are too few.
- **A stand-in called itself unready** until it had copied the part's duplicate index, so a balancer would drop three nodes just when ten were gone. A part that a running process takes up now counts only once it is led, and waits for no index.

## What is left

- A node that has yet to catch up with the site's log no longer counts towards a team's three, so such a team gets stand-ins after ten seconds. With one second, a site that had lost its power rebuilt its parts on stand-ins while their own emptied teams were about to, and `VaultTest` failed. A team that has the log, but whose part cannot work, still gets none.
  In seed 4 a destroyed team returned with empty disks just after a blackout, and took about 4 s to begin copying the log. Over 500 answers were late. We first blamed the order in which copies are asked for, and mending that changed nothing.
- Seed 2 has 29 late answers with no fault near. It retires and destroys a steward, and they have not been traced.
- After a fence, the duplicate index waits for a slice's home nodes if two of its three are down. A lost team always is, so it then needs an operator to bring back or retire its nodes (`TeamStoriesTest.aStewardsStandInsRefuseAfterAFenceWithNoOperator`).
- On full cores, most passed-on reads of 10,000 events got no reply within 3 s, against a third of local ones.
- The Python and TypeScript libraries do not route by part, so most of their calls are passed on.

## What could not go

The study expected piggybacks, `leaderIsBusy` and the fronts' turns to go. Large undivided sites still need them.
