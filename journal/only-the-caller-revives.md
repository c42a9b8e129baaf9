# Only the caller itself revives an overtaken attempt

This replaces the probes of [bug-lost-hang-up.md](bug-lost-hang-up.md).

**The problem.** A refusal or a 404 is final for attempts that their callers had given up. The ledger therefore calls an attempt *stale* if such an answer may have overtaken it, and charges it only if its caller still waits.
The door used to ask the *connection*: an HTTP/2 ping, or the bytes of `HTTP/1.1 ` sent early one at a time. A proxy answers both for a caller that has gone. Four patches then limited by clocks how late a yes could count, and a suspended follower still defeated them.
`FinalRefusalsTest.aSuspendedFollowersCallIsNotChargedThoughItsLeaderDiesDuringTheSuspension` showed a charge after a 404, and `norIsOneWhoseConnectionAProxyKeepsOpenAfterItsCallerHasGone` was listed as impossible to cure.

**Options.**

| Option | Result |
|---|---|
| Keep the probes, and add another limit | Each earlier limit had a hole, since each read a clock that can stand still |
| Revive nobody | It would delete the most code. In an earlier trial 30 of 83 random seeds then had late answers, against 11, because the library's dates are up to 200 ms early and its quick retries all look stale |
| **Ask the program by a message on its stream, and revive nobody else** | Chosen. Both tests pass. A plain caller whose attempt was really overtaken retries once more |
| The same, with log indexes as fencing tokens in place of all dates | Not built. It would make the next section unnecessary at one node, but a retry through a load balancer reaches a door that has not seen the index yet |

The stream has a `Question` and its `Confirmation`. An answer names its question, so one that left before a later question was asked does not count for that one.
The probes, the rule for overdue answers, the doors' guesses at their callers' timeouts and the library's "my timeout is over" batches are deleted.

## What the one-line trial hid
The trial only stopped believing the probes. With scripted callers that cannot answer, 18 simulated cases then failed, and only some were attempts that had really been overtaken. The probes had been covering for every *false* suspicion, and each had to go.

| False suspicion | Cure | Cost |
|---|---|---|
| A door dates a call up to 20 ms early, so "404, then redeem" or "402, buy, redeem" looked overtaken | The door holds a 404, and a refusal or `unavailable` that took under 100 ms, for 30 ms | Those answers are 30 ms slower for plain callers. The clock decides only how long to wait |
| A follower of a quiet site learns of a commit only from the next heartbeat, and dated the retry before the refusal | The leader follows an entry that noted a refusal, or another site's refusal, with one more entry | One more sync at a quiet site, and none at a busy one |
| A site forgot refusals after 10 s, and a forgotten one counts against every older attempt, so `Prefer: wait` would have ended after 10 s | They are kept for 75 s. One that is dropped for lack of room counts against one of 65,536 groups of accounts, not one of 256 | The same bound of 65,536 refusals is now reached at 870 a second, and the groups can add as many small entries |
| After a change of leader, a waiting call's own earlier copy made it stale. 52 calls in 60 games of `OneCallGameTest` ended early | A try replaces every earlier copy and try of its call, whose answers nobody will be told. That left 11. A wait now ends only when two tries in a row are stale, which left none | An overtaken wait ends 200 ms later |
| The second of two concurrent copies of a request is stale while the first is parked | A caller who cannot answer is not asked until the attempt would be charged, so the second copy gets the replay | A byte in each forwarded call |

The groups also cured a known stall: a flood of other accounts' lookups no longer ends a long wait.

**Wrong guesses.** We first put off the question for every attempt that its caller had not dated, which made confirmations on undated streams a round trip later. We also expected the door's hold to be enough by itself; the test that tries every pair of nodes showed the followers' lag.

**What remains.** A plain retry at one site, within a trip of a lookup at another, cannot be told from an overtaken attempt, and gets `unavailable` once. So does one whose door has stalled for over 10 ms.
A long plain wait still ends early if its own account is flooded with refusals. `OtherClock` stays, since it also brings forward the deadlines of a suspended follower.
