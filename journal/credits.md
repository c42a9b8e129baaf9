# Credits for senders

Status: current.

**Decision.** A sender's calls are admitted by two things. Its `Window`s follow the delay that the node reports, and the retries' window now gives way to the fresh calls'. Calls on accounts that a steward had no room for also need a `Credit`, which only verdicts earn. `Credit` replaces `TurnedAway`, and Python and TypeScript have the same rule.

## The problem, measured again

The last figures, of 14 s after a retried flood and 31 s after a surge, came from a crowded machine. On quiet cores the same build took 1.6 s, and 6 to 9 s. So we looked for what a lack of slack exposes, and found two loops.

## First loop: retries starved the fresh calls' window

One real node on one core, which decides 80,000 calls a second, was given 250,000 for 10 s and then 50,000. **It went on deciding 80,000 a second, and only 3,000 of them were in time,** for as long as we watched. Balances fared the same, so no order inside the node explained it.

The node's door was the bottleneck, and there both priorities wait in one queue. The retries' window settles where that queue is a little over 50 ms, and the fresh window narrows whenever it is over 50 ms. So it fell to its floor of 256, fresh calls expired in the client, and each became a retry.

| Change | The same client has the backlog | Another client has it |
|---|--:|--:|
| None | 63% | 25% |
| Retries aim at half of the fresh calls' target | 80% | |
| They aim at a quarter | 100% | |
| They keep to their floor while fresh calls are held back | 100% | 26% |
| That, and half | 100% | 93% |
| **That, and a third** | **100%** | **100%** |

These are the fresh calls in time in `RetryStormTest`, one run in virtual time each. The throughput was the same in every row, to within 3%.

| One real node, one run each | In time during the surge, a second | Late calls after it |
|---|--:|--:|
| Before | 9,200 | 1,038,677 in 25 s |
| Half of the target alone | 33,700 | 745,995 in 25 s |
| **Both changes** | **73,500** of 74,500 | **32,697** in 20 s |

With half of the target alone, one of `RecoveryTest`'s limits failed too. With both changes it passes.
On a later build, whose outage in that test failed for another reason, the fresh calls' median was 1,359 ms with neither change, 910 with the floor alone, 46 with the third alone and 44 with both.
The late calls that remain came in seconds in which the callers' two cores were full.
The callers do less for each waiting attempt too: its hash is computed once, and its text is checked on the thread that reads it anyway. We did not measure that by itself.

## Second loop: a flood that is refused still has to be read

A steward's limit refuses at once, so no window holds a flood back. `TurnedAway` held the retries, but every first attempt still crossed the door, the leader's queue and a lookup, beside the ordinary calls.

Only the node knows which calls need a steward, and only the sender can spare it the reading. So the refusal now says why it came (`steward_busy`), and the sender remembers the account and the amount. Such calls take a credit. A verdict gives 1.25 back, `unavailable` 1 and `overloaded` none, so about a fifth of them are sent in vain. Accounts that have been forgotten add to that: while a backlog drained, the nodes turned away 40% of what they read.

| Option | Verdict |
|---|---|
| The leader divides each steward's limit among the streams, and states each share | Argued. A follower would have to divide it again, HTTP has no stream, and the sender would still have to learn which accounts it applies to |
| The refusal blocks its account for a second | Computed: the flood's 15,000 pairs of client and account would still send 11,000 calls a second, twice what was decided |
| Accounts take turns at the credit | Argued. A busy account that was short for a moment would wait 2.5 s behind 5,000 dry ones. Newest first serves each by its demand |
| **Verdicts earn credits, and the newest call goes first** | Chosen. It keeps no state at a node, and is the same over HTTP |

In the simulator, 40,000 calls a second on 5,000 empty accounts were retried for ever beside 6,000 ordinary ones. Each cell is one run, and gives the percentage of ordinary calls in time in each of the flood's four seconds. The windows were still the old ones.

| Sites | Before | With credits |
|---|--:|--:|
| Two cores | 100, 100, 100, 100 | 100, 100, 100, 100 |
| One core | 73, 65, 61, 87 | 73, 87, 97, 100 |
| Syncs of 20 ms | 100, 72, 53, 64 | 100, 100, 100, 100 |
| Divided in two | 99, 98, 89, 84 | 100, 100, 100, 100 |

On nine real nodes the calls that the nodes turned away during that flood fell from about 50,000 a second to 2,000 to 3,000, and its verdicts in time rose from 1,300 a second to 3,400.

**What failed.** Accounts were first forgotten 5 s after their last refusal. A flood's accounts are all refused in its first second, so they all returned together, and the nodes turned 27,600 calls away in one second. Java now forgets only 400 a second while credit is in use. Python and TypeScript still forget them all, since their retries wait a second and need a token.

## On nine real nodes

Three sites of three nodes had four quiet cores and the quick compiler, and the callers two more. The load was 50,000 calls a second. Each row is one run, and none had a wrong answer.

| Five times the load for 10 s | Decided; in time, a second | Late calls afterwards | Recovery of the load; of refusals, s | The backlog is gone after, s |
|---|--:|--:|--:|--:|
| Before | 143,000; 92,000 | 153,429 | 5.0; 6.0 | 17.8 |
| Before, with a profiler in the callers | 133,000; 56,000 | 302,360 | 6.9; 8.9 | 16.5 |
| Credits, and half of the target alone | 120,000; 79,000 | 415,143 | 8.9; 26.4 | 32.0 |
| **Today** | **153,000; 141,000** | **0** | **0; 3.0** | 19.8 |

| 40,000 a second on empty accounts for 5 s, retried for ever | The load's late calls, of 250,000 | The flood in time, a second | Recovery of refusals, s |
|---|--:|--:|--:|
| Before | 23 | 1,300 | 1.6 |
| Credits, forgetting all accounts at once | 0 | 3,400 | 1.9, in the 12 s that we watched |
| Today | 4,526 | 3,400 | **25.1** |

**So credits have not made this row safe.** In the last run refusals were in time again within about 2 s. But the backlog takes 30 s to drain, the nodes have a tenth of a core idle meanwhile, and one second with 0.9 cores of merges left only 77% of the refusals in time. [A later trace](a-flood-timed-first.md#why-replay-empty-retried-took-25-s) blames merges and the shared disk, and not the credits.
The late calls of the load come in the flood's first second or so, before any account is known and before the steward's limit has begun.

`bench` at 70,000 calls a second, with three times that for 10 s, used never to recover. In one run its backlog of 525,000 was gone 15 s after the surge, at 103,000 to 147,000 answers a second, and new calls were in time after 5.6 s. No answer was wrong or unsettled. Its driver shared the nodes' six cores and sent 28% of the calls well after they were due, so the run is no fair timing.

**Not run:** the whole peak with half of its cores taken away. A tenth of `peak-cut.json` on eight cores was stopped before its cut began.

## What is not replaced

| Rule | Why it stays |
|---|---|
| `Window`'s steering, and `Throttle`, which uses it | It is the credit for all other calls. The delay is all that a node of version 11 or 12 tells a client, or a leader its followers, so a stated credit would have been a second design beside it. Its three timings, of a hiccup, a standing queue and patience, are unchanged |
| `RetryBudget` | A site that is silent, or says `unavailable`, gives no answer from which a credit could follow |
| `Backlog` | Plain HTTP callers keep to no window, and it gives them their quick 429. It goes by the delay already |
| `ClientPace` and `Thrift` | They still read idle time. They refuse nothing, but gather packets before a delay arises, as `EntryGap` does. We did not try them with the delay |

The feed's `ReadQueue` reads idle time no longer. A reader rests after a turn that waited over 4 ms for its thread or the loop. We did not time that.

## What is left

- A flood that came before any call had been timed was taken for a long route. A first draft of `RetriedOverloadTest` failed on that, and was given a second of usual load and 5,000 accounts in place of 2,000. [It has since been cured](a-flood-timed-first.md), and the cold case is back.
- Calls whose answers would be replays wait for credit too, since the sender cannot tell them.
- `RetriedOverloadTest`'s surge passes on the old code too, since a simulated site's bottleneck is its leader. `RetryStormTest` shows that loop.

## A gate that silence has filled

The seeds found one cost. In `./escrow simulate --seed 115`, a site was told that its steward was busy just as a cut began, though the gate was full only because verdicts waited for a silent third site. That seed's late answers beside slow disks rose from about 300 without credits to between 522 and 822 with them, which broke `SeedsTest`'s limit.
A full gate now answers `unavailable` while any site is silent, and not only its steward. The seed then had 71.
