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
The late calls that remain came in seconds in which the callers' two cores were full.

## Second loop: a flood that is refused still has to be read

A steward's limit refuses at once, so no window holds a flood back. `TurnedAway` held the retries, but every first attempt still crossed the door, the leader's queue and a lookup, beside the ordinary calls.

Only the node knows which calls need a steward, and only the sender can spare it the reading. So the refusal now says why it came (`steward_busy`), and the sender remembers the account and the amount. Such calls take a credit. A verdict gives 1.25 back, `unavailable` 1 and `overloaded` none, so at most about a fifth of them are sent in vain.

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
