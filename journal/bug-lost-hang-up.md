# A caller whose close was lost was taken to be waiting

**Superseded** by [only-the-caller-revives.md](only-the-caller-revives.md): the probes are gone.

**How it showed.** An independent tester unplugged one node for 1.2 s under plain HTTP load. Its callers timed out, closed their sockets, were told `insufficient` by another node, and topped up.
When the cable was back, the calls that the node had held were charged, in 10 of 16 rounds.

**Cause.** The ledger rightly called those attempts stale, and [asked whether their callers still waited](bug-charged-after-hanging-up.md). The door said yes because nothing had come on the socket. But the close had been lost, and TCP had not yet sent it again.
A call with `Prefer: wait` was dated anew on the same evidence at each of its tries.

**Fix.** Silence proves nothing now. A door says yes only after a round trip to the caller that began after the question (`Probes`).
- On gRPC the probe is HTTP/2's PING, whose acknowledgement comes behind every cancellation (`Pings`).
- HTTP/1.1 has no ping, but every response begins with the same nine bytes. The door sends the next of them early, and waits until the caller's machine has acknowledged it (`EarlyBytes`). A closed socket answers with a reset instead. The caller reads the same bytes as before.
- Each try of a call that awaits a decision keeps the date of the last, so it needs a probe only if it is stale. If the door then says no, the call ends as `unavailable`.

**Tests.** `VanishedCallersTest` has real sockets that hear nothing, and those cases failed before. `WaitingInAPartitionTest` has the long waits. On real processes, the tester's case charged nothing in 16 rounds.

**Cost.** A stale attempt waits for one round trip to its caller. Over HTTP that includes the caller's delayed acknowledgement, which Linux holds for 40 ms, so a stale attempt between the farthest sites can pass 500 ms.
A retry within about 20 ms of its refusal is such an attempt. Its response may begin some time before the rest of it follows.
A stale HTTP attempt is `unavailable` once its response's nine bytes are used up, which can end a `Prefer: wait` early, and always on a node without epoll, which cannot see acknowledgements. Its retry is not stale, and is decided.

**Options that lost.**

| Option | Why |
|---|---|
| Never revive a stale attempt | With no fault at all, a quick retry after a top-up would be `unavailable`, and lookups could starve a far attempt. At a busy site every wait of over 3 s would fail |
| Revive none that a node held while it heard no leader | The caller's route can fail while the node's others work |
| Probe with `100 Continue` | Some clients and proxies mishandle an interim response that they did not ask for, or limit their number |
| Probe at each try of a long wait | We built this first. The nine bytes were gone in 2 s |

**An independent attempt to break it** used real processes. curl, requests, httpx, aiohttp, Node, Java's two clients, Python's gRPC, nginx and HAProxy called a paused node, all but Java's over TLS too. Every caller that waited got its yes, and pipelines of up to 500 calls came back intact.
Of those that gave up, only HAProxy's were charged: with its defaults, which `option abortonclose` cures, and in TCP mode when it makes the TLS connection itself.
It found one regression. While a far site's clock is slewed by a twelfth, a `Prefer: wait` call is decided 3 to 4 s after a heal, where it took 0.3 s. By reading, each try keeps the old date, and `OtherClock` takes the slew since then for a suspension.
The changed tests keep their assertions on Linux, and the old `WithoutEpollTest` required a yes from silence, which was wrong. But an unanswered ping is now enough for `aCancellationBehindMoreThanOneTripReadsCounts` to pass.
The argument below holds for a caller that gives up before its verdict is due. It does not cover a call that a paused node has held for over 500 ms, as in HAProxy's case. That call is late already, and could be told `unavailable`.

## A yes that comes too late
A node now refuses that charge. A leader takes no yes for a stale attempt that is over 500 ms old, plus its way to another site and the delay that has been added to that. It answers `unavailable`, and the retry is decided afresh (`StaleAttempts`).
A caller who has sent `Prefer: wait` is exempt, since it is owed its verdict for that long. `FinalRefusalsTest.aProxiedAttemptThatANodeHeldUntilItsVerdictWasOverdueIsNotCharged` failed before.
The cost is a retry for a caller who really has waited so long, if its ID was refused or looked up meanwhile, or if it has waited for over 3 s at a site that refuses others. The regression under a slew is [fixed too](bug-slewed-clocks.md#the-rest-of-it).

## Holes in that limit
An independent tester found these on real processes. Each has a test in `FinalRefusalsTest`, which is expected to fail while its case is open.

**A wait is counted from when the call is read.** A call with `Prefer: wait=1` lay for 2.5 s in a paused or suspended follower's socket. A lookup said 404 after 2.35 s, and the call was then charged, in 6 rounds of 6.
Now a node adds up the time that a call lay unread and the time that its machine was seen to stand still. If that is 200 ms or more, and uses up the rest of the wait, a stale call is told `unavailable` (`Attempts.isGivenUp`).
`norIsOneBehindAProxyWhoseWaitEndedInASuspension` and `norIsOneWhoseWaitEndedWhileItLayUnread` failed before. The cost is that a stale call's wait can end early where a slew looks like a suspension.
By reading, a suspension that is too short to see is still not counted, and a later try of the same call does not count the time that the first lay unread.

**Any slow link extends the limit.** `Leader.isOverdue` allowed for the slowest link anywhere. With 400 ms added each way between two other sites, a local call that was paused for 0.9 s was charged after a 404, in 4 rounds of 4.
A first fix kept that allowance for every call that came from another site, was parked or was sent again. Now a call is allowed only what the links on its way to the deciding site add, a relay's two included.
Any other link counts only for as long as the call had really been parked when it was first doubted. `norIsAnOverdueLocalOneWhileALinkBetweenOtherSitesIsSlow`, `norIsAnOverdueFarOneThatDoesNotCrossThatLink` and `norIsOneThatIsOverdueAlreadyAsItAsksForOtherSitesUnits` failed before.
The cost is that a stale call which waited for a slow link under an earlier leader can be told `unavailable`, since the new leader does not know how long it was parked. On real processes, a far call beside a slow link was then charged in none of four rounds.

**The limit turned honest calls away.** With 200 ms added each way between iad and sin, a redemption for sin just after its lookup was told `unavailable` after 1.28 s. Before the limit it got a yes. It is stale, and the round trip that confirms it counted towards its age.
Now that round trip is allowed for, up to the added delay, and `aFarIdThatWasJustLookedUpIsChargedOverASlowLink` failed before. With no slow link nothing changes.

**An independent attempt to break it** only read these three fixes. The last widened the second hole: the time that the question takes is allowed for even if the slow link is not on its way. So a far call's limit could be extended by up to twice what an unrelated link adds, until the allowance was confined to its own way.

**Such a call is also late,** as it was before the limit, since its verdict is due after 1.136 s. This is open (`aFarIdThatWasJustLookedUpIsAnsweredInTimeOverASlowLink`).
Over that link the library's plain far call took 1.25 s too, with no lookup. That had [another cause](bug-far-first-attempts.md#over-a-slow-link), and is fixed.

## What cannot be cured
A caller may give up, before its verdict is due, while a proxy keeps its connection to the node open. Or it may keep its own socket open, with nothing said, or with only a TLS `close_notify` that the network has lost. The probe is then answered for a caller that has gone.
The nodes receive just what they would if that caller were still waiting, and somebody else had looked its ID up. The contract requires a verdict in that case, and no charge in this one, so no design keeps both promises.
One could keep the second alone, at the price of the first option above. The client library waits out its attempts' deadlines, so it has no such limit.
`FinalRefusalsTest.anAttemptWhoseConnectionAProxyKeepsOpenAfterItsCallerHasGoneIsNotCharged` shows it, and is expected to fail.

**An independent attempt to break it** (the yes that comes too late), on real processes, with a connection that stayed open. A call that a follower had held for 0.9 s was no longer charged after a 404, in 4 rounds. It was in 4 of 4 while 400 ms was added to a link between two other sites.
One with `Prefer: wait=1` was charged after a 404 at 2.35 s, in 3 of 3 pauses and 3 of 3 suspensions. The latter is a regression, from 0 of 3. And with 200 ms added each way, an honest far call that followed a lookup was `unavailable` in 4 of 4, where it had got a late yes.

**An independent reading** could not refute the argument for the time until the verdict is due. It does not cover a charge after that, such as the one with `Prefer: wait=1`.

**An independent attempt to break it** reran the three cases of [the holes in that limit](#holes-in-that-limit) on real processes. No call was charged after its 404, in 6 rounds with `Prefer: wait` and 4 beside a slow link between other sites. A far ID that had just been looked up got its yes in 4 rounds of 4, though late.

**An independent attempt to break it** (the allowance for a call's own way) sent honest far calls across a planned handover, on real processes. With no added delay none was late. With 200 ms added each way, 1 to 20 of about 74 were `unavailable` in each of four handovers, and a few with 60 or 120 ms.
That was not traced. The build before this fix had 2 to 11 with 200 ms. The limit is also [missed after a suspension that spans an election](bug-suspended-machines.md#what-remains).
