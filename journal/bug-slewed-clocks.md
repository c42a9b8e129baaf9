# A refused ID was charged after a clock had been slewed

**How it showed.** An independent tester slewed one machine's clock by a twelfth, as chrony does to correct it. On Linux that changes the monotonic clock's rate too.
- After a caller's clock had gained 2 s in that way, the library's `redeem` returned `insufficient`, and a paused node charged the ID when it woke, in 3 runs of 3.
- While a follower's clock was slewed, a loss of packets for 150 ms on its link to the leader did the same to an HTTP call, in 7 runs of 10.

**The cause.** A call is dated on the receiving node's clock, by a lower bound that comes from that node's last readings. The library allowed for a drift of one part in 2,000, and a follower for none during 5 to 10 s.
Both ignored lower readings, so the bound ran ahead. An old attempt then seemed newer than its retry's refusal, and [nobody asked whether its caller still waited](bug-charged-after-hanging-up.md).

**The fix.** Both now use one `NodeClock`, which allows the rates to differ by a fifth, in the past as in the future. To keep that bound close, the library probes an idle stream every 200 ms,
and a follower asks for a new reading before it forwards anything if its last is older than that.

**The tests** are `DispatcherTest.noAttemptEntersAfterItsDeadlineOnceAClockHasBeenSlewed` and `DriftingClocksTest.aForwardFromAFollowerWithASlewedClockIsNotChargedAfterARefusal`.

**What it cost.** An idle stream carries five probes a second, not one. The first call after 200 ms of quiet at a follower takes one more round trip inside the site.
An attempt on an idle stream can lose 45 ms of its time to enter the log. A test had required that to be 2 ms at most, which holds only for clocks that are never slewed, and now requires the new bound.

**A regression,** [since fixed](#the-rest-of-it). That cost was a regression for library calls with a timeout under about 45 ms: on an idle stream they often arrive already expired, and are `unavailable` in a healthy cluster. Nothing is charged wrongly.
An independent tester saw 19 of 72 calls fail at 30 ms and 28 of 72 at 20 ms, and none at 50 or 100 ms. Before the fix, 0 and 1 of 36 failed. `DispatcherTest.aShortTimeoutIsEnoughOnAnIdleStream` showed it.

**An independent attempt to break it** reran both cases on real processes, and they hold. It found that calls between sites still allow for no slew under 50 ms (`RemoteCalls`, `OtherClock`).
With the deciding site's clock fast by a twelfth and the sender paused for half a second, an ID that was told 404 within 25 ms of its attempt was then charged, in 8 rounds of 60, and in none of 30 without the slew.
The changed test is looser, though the old bound cannot be kept with slewed clocks and rare probes. That shows in a healthy cluster: on idle streams, 29 of 108 calls with a timeout of 30 ms were `unavailable`, against none of 36 before. Timeouts of 50 ms were unharmed.

## The rest of it
| What showed | Fix | Test, which failed before |
|---|---|---|
| A call between sites was charged after a 404, as above | The call says [which entries its sender had seen](bug-suspended-machines.md#order-in-place-of-clocks), which no slew can change | `DriftingClocksTest.aForwardFromAPausedSiteToASlewedOneIsNotChargedAfterARefusal` |
| A call with `Prefer: wait` was decided 3 to 4 s after a heal. The slew since its first try passed for a suspension, so every try was given up without a probe | Such a call's caller is always asked | `DriftingClocksTest.aCallThatAwaitsADecisionGetsItSoonAfterAHealThoughAClockIsSlewed` |
| A review found that an attempt could enter the log after its deadline, since its timeout runs on the nodes' clocks | The library takes a sixth off what is left of the caller's timeout. Two clocks that are slewed apart differ by 2 in 13, and one margin covers all hops, since each clock counts only its own part. A leader also allows for the age of its reading of the far clock | `DispatcherTest.noAttemptEntersAfterItsDeadlineWhileAClockIsBeingSlewed` |
| Short timeouts failed on idle streams | The library first asks for a new reading, if the last one's lag would take half of the attempt's time | `DispatcherTest.aShortTimeoutIsEnoughOnAnIdleStream` |

On real processes, with the slew, none of 30 IDs was then charged after its 404, and the waiting calls were decided 0.3 to 0.4 s after the heal.

**What it cost.** A single attempt, and a call's last one, have a sixth less time to enter the log. A short call on an idle stream waits for one round trip, and so do the calls behind it.
The retries within one call keep their pace. So under a slew an earlier attempt can enter just after its retry, where it is a replay or is stale.

**An independent attempt to break it** (the rest of it). On real processes, a far call through a paused follower whose clock was slewed was never charged after a 404, in 13 rounds. [A slew hid a suspension](bug-suspended-machines.md), though.
With 200 ms added each way on a round trip of 236 ms, the library's far calls took 1.25 s, which is late, though they had taken 1.88 s. The short timeouts and the wait after a heal were only read.
