# A call that waited in a suspended machine was charged after its refusal

**Partly superseded** by [asking only the caller](only-the-caller-revives.md): an overdue call is no longer charged after a change of leader.

**How it shows.** A machine is suspended, or its hypervisor stops it together with its monotonic clock, while it holds a call that it has not passed on. The caller gives up, is refused by another node, and tops up.
The machine wakes and the call is charged. It was found by reading, and `FinalRefusalsTest.anAttemptThatWaitedAtASuspendedMachineIsNotChargedAfterARefusal` showed it in the simulator. It was not run on real machines.

**Cause.** [A call is dated](bug-charged-after-hanging-up.md) by its node's monotonic clock, and the date is moved to the leader's clock by a reading of that. If the reading is taken after the suspension, the call looks new,
and so does its deadline. That is so at a follower that has forwarded nothing for 10 s, and by our reading after a change of leader. A paused process is safe, since its clock runs on.

**Fix.** A node keeps recent readings of two kinds of clock that run on without it: its site's ledger's, as it applies entries, and as leader each other site's (`OtherClock`).
Before it passes a call on, or takes it into a term of its own, it compares a reading from before the call with the latest. If the other clock has gone over 50 ms further than its own, the call is made that much older.
It is then stale if a refusal may have come since. The ledger's clock loses time in an election, so across one the call is dated by the last entry before it.

After 200 ms or more the door is not asked whether a stale call's caller still waits, and the answer is `unavailable`. A hang-up may have been dropped while the machine stood still, and the door times a library's calls by the clock that stopped.
Only a call that awaits a decision is tried again on the door's word. A node that was merely out of touch with its site can look suspended, and such a call must still be decided.

**Tests.** That test, `norIfThatMachineLedOrNeverLearnsThatItsCallerHasGone` and `norIfItLeadsOnAndAnotherSiteDecides` failed before. In the last two, both clocks stand still.

**Cost.** A leader's answers to a follower carry two more numbers. A follower that applies entries over 50 ms late makes its calls look that much older, so they are more often stale.

**An option that lost.** A jump of the wall clock is simpler to notice. But a hypervisor may stop both clocks, and the contract lets no step of a wall clock change an answer.

**An independent attempt to break it** stopped a real follower that held a call, and held both of its clocks back with a preloaded library. In nine tries in which the leader ran on, or was killed after the caller had hung up, nothing was charged after the refusal.
In two where the caller's first connection stayed open, and the leader was paused just after the top-up, the old call got a yes. That caller was still waiting, so it proves no fault, but the suspension seems to have gone unseen. Once the woken node hung, which was not explained and may have been the library's doing.

## Order in place of clocks
**How it showed.** Comparing clocks left gaps, which a review listed and the simulator then showed. A refused ID was charged after a suspension of under 50 ms, after one in which the deciding site or the suspended one changed its leader,
and when a leader was suspended while its follower's call was on its way. In each case the call's date was later than a refusal that had in fact overtaken it.

**Fix.** A call now also says how many entries of the deciding ledger its sender knew of before the call can have come (`SeenEntries`). It came after every refusal in those, and may have come before any other.
So the deciding leader takes it to be no newer than the first entry that was not seen. That needs no clock of the sender's to agree with any other, and entries keep their numbers under a new leader.
- A follower counts the entries that it has applied. A leader learns another site's count from each packet.
- A new leader knows no count of another site's from before its term, so an older call counts as older than any refusal there.
- A far call that came through a follower was at first still placed among the packets by its date, with a margin of 50 ms. That [was not enough](#a-far-call-at-a-follower).
- The door times a stream's calls by a clock that may have stood still. So the library sends a dated batch when it gives an attempt up, and the door says that a caller waits only if the caller's own latest date allows it too. That batch is ahead of the reply to the door's probe.

**Tests.** In `FinalRefusalsTest`: `norIfThatSiteHasChangedItsLeaderMeanwhile`, `norAfterASuspensionThatIsTooShortToSee`, `norIfItsLeaderWasSuspendedWhileItWasOnItsWay`, `norIfAnotherSiteDecidesItThen`,
`norIfAnIdleSiteHandsOverWhileAFollowerIsSuspended` and `norIfTheSuspendedSiteWakesWithoutItsLeader`. For the door, `PausedDoorsTest.norIsOneWhoseCallersDateShowsItsTimeoutToBeOver` and `DispatcherTest.theNodeIsSentADateThatShowsATimeoutToBeOver`.
Each failed without its part of the fix. These cases were not run on real processes.

**Cost.** Each packet between sites and each forwarded call is up to five bytes longer, and the peers' messages and the briefing have new versions. A far retry is stale for up to 40 ms longer after its refusal, or 90 ms through a follower.
A far call that meets a change of its own site's leader takes one more round trip, if the deciding site has ever forgotten a refusal.

**Attempts that failed.** At first a leader that handed over passed on a second's counts. But an idle ledger's clock loses its idle time in a handover, so a suspended follower's call was placed after a refusal that had overtaken it.
A dated batch for every attempt that timed out added to an overload, which `RecoveryTest` showed. Now none is sent if the node's last reading or any earlier batch says as much.
Dating every call by the last entry seen, and not by the first unseen, would make all calls at an idle site look old.

## A date from after the waking
**How it showed.** An independent tester suspended one real node for 1 to 3 s, with its packets lost. The library was told `insufficient` by another node, and its first attempt was charged when TCP sent it again, in 9 rounds of 24.

**Cause.** The library dates a call by its estimate of the node's clock, which ran on. So a call from the suspension bore a date after the node's waking, by when the node had seen the refusal.

**Fix.** A caller dates no call over 200 ms beyond the last reading that it has got, and a node counts only the entries that it had seen 200 ms before such a date (`Intake.addDated`). It had seen those before it sent that reading, so before the call was made.

**Tests.** `FinalRefusalsTest.aSuspendedAttemptIsNotChargedThoughItIsDatedAfterItsNodeWakes` and `DispatcherTest.aCallIsDatedLittleBeyondTheLastReadingOfANodeThatWasSuspended` failed before. The tester's case for a follower then charged nothing in six rounds on real processes.

**Cost.** A dated retry is stale for 200 ms longer after its refusal, and then waits for one ping before it is charged. An attempt at a node that has been silent for over 250 ms has less time to enter the log.

## A far call at a follower
**How it showed.** An independent tester suspended one real follower for 0.2 s, with a call for another site in its socket, after its own site had been quiet for 200 s. The caller closed its socket, the other site said 404, and the call was then charged, in 5 rounds of 5.
With the follower's clock slewed, a suspension of 0.5 s did the same on HTTP, and one of 1.5 s with the library. A pause with a running clock charged nothing.

**Cause.** The leader placed a follower's far call among the other site's packets by its date, which is right only if `OtherClock` has seen the suspension. That allows a thousandth of a reading's age for drift, and believes whichever reading shows least.
A quiet site's readings span minutes, so the oldest hid the suspension. The newest alone would not have done, since it can be old too.

**Fix.** This step now rests on order as well. Every heartbeat and entry carries a reading of the leader's clock. With a far call, a follower sends the last reading that it had got before the call can have come, and adds nothing to it (`LeaderReadings`).
The leader counts the other site's entries that it had heard of by then. A call that is older than every reading of the term counts as older than any refusal. The margins for unseen suspensions are gone.

A suspension must still be noticed, so that an overdue call behind a proxy is not charged. Within a term a follower now judges that by its last 32 readings, which span under a second, and not by the entries of a quiet log.

**Tests.** `FinalRefusalsTest.aFarCallAtAQuietSitesSuspendedFollowerIsNotChargedAfterARefusal` and `.norIsAnOverdueOneBehindAProxyThere`, and `DriftingClocksTest.aFarCallAtASuspendedFollowerWithASlewedClockIsNotChargedAfterARefusal`, failed before.
On real processes the tester's cases then charged nothing: in four rounds at the quiet site, and in three with the library and a slew.

**Cost.** Each of the log's appends is eight bytes longer, and a forwarded call is one byte longer, or nine on a far call's way to its own leader. The log's messages, the peers' messages and the briefing have new versions.
A far retry through a follower is stale for up to a heartbeat's 25 ms longer than one at the leader, where it was 50 ms.

## A deadline at a follower
A deadline is on the clock that stood still, so a library's attempt could enter the log long after it. A follower now brings such a deadline forward by the time that its leader's clock shows it to have missed since the reading by which the caller set it (`LeaderReadings.deadlineOf`).
That was not safe while its readings were a quiet log's entries, between which a slew looks like a suspension. `FinalRefusalsTest.anAttemptDoesNotEnterAfterADeadlineThatPassedWhileAFollowerWasSuspended` failed before.

**Cost.** A library's attempt that is made within 200 ms of a follower's waking can be `unavailable`, and is retried. So can one at a follower whose heartbeats have all come late for most of a second.

## What remains
An attempt can still enter the log after its deadline if the suspended machine is a leader, if the leader changes meanwhile, if the suspension is under 50 ms, or if the attempt reaches the follower more than about half a second after its waking. A library's attempt is not charged if a refusal or a 404 has overtaken it, but [a call behind a proxy can be](#an-overdue-call-across-a-change-of-leader).
`FinalRefusalsTest.anAttemptDoesNotEnterAfterADeadlineThatPassedInASuspension` shows it for a lone node, and is expected to fail. Its caller has now hung up by then. While it said that it still waited, no design could have passed.
We first argued that no design cures a lone node, which can be suspended just after its last check.

**An independent reading** refuted the argument for a lone node, so that case is open too. A node could check *after* it has logged the attempt, and let it count only if the library then answers that its deadline has not passed.
A suspension after that check is harmless, since an attempt that is already in the log may still commit. That would cost a round trip to the caller and a second entry for each attempt.

**An attempt that failed.** We built the cheap half of that: the node asks the library whether it still waits before it passes any write on. In the simulator the lone node's test then passed, but a suspension just after the library's yes still let the attempt in a second late.
So every call would have paid a round trip, and the hole would only have been narrower. We took it out. We have not built the check after logging, which would also add a second trip between sites to every far call.

**An independent attempt to break it** (the dates by entries), on real processes, found a charge after a 404. A follower was suspended with a far call in its socket, at a site that had logged little for 200 s, and 0.2 s was enough in 5 rounds of 5.
While its clock was slewed, HTTP was charged in 4 of 4 at 0.5 s, and the library in 3 of 3 at 1.5 s. No mere pause was. By reading, `OtherClock` sees no gap if any of its readings allows it, and an old one allows a thousandth of its age, or all of a slew.
The case that first showed the date from after the waking held in 14 rounds, on leaders and on followers. Honest calls were all prompt at an idle site and after a leader's death at either end. In one run, a few were `unavailable` just after a pause or a cut of 12 s.

**An independent attempt to break it** (the far call and the deadline at a follower), on real processes. No library attempt, near or far, entered the log after its deadline in 16 suspensions of 1 s. Honest ones were `unavailable` only just after a waking, and not under a slew or repeated stalls of 60 ms. Heartbeats that all come late were not tried.
But if the leader changes during the suspension, a call whose connection stays open, as behind a proxy, is charged after its 404 however overdue it is. At three nodes whose leader died meanwhile, that happened after 5 s in 4 rounds of 4, two of them with `Prefer: wait=1`, and likewise before these fixes.
At five idle nodes it happened in 9 of 9 when the node woke just after the last election, and in none of 3 when it woke 0.3 s or more later. By reading, only the ledger's clock can show such a call's age, and it loses that time. No pause, closed socket or library call was charged.
By reading, the test's caller had to hang up, since both of the node's clocks stand still and a caller that says it waits looks like a prompt one. The test is now weaker than the promise, though: one question before logging would pass it, as in the attempt that failed.

## An overdue call across a change of leader
**How it shows.** This is the open bug that the independent tester found above. A follower is suspended with a call in its socket, a lookup says 404, and the leader changes. A proxy keeps the connection open, and the call is charged when the follower wakes.
That breaks P28. `FinalRefusalsTest.aSuspendedFollowersCallIsNotChargedThoughItsLeaderDiesDuringTheSuspension` shows it after 5 s without a majority, and is expected to fail.

**Cause.** The call is rightly stale, and the proxy says that its caller waits. The follower has no reading of the new leader's clock from before the call, so only the ledger's clock can show that the call is overdue (`OtherClock.backdate`, `Leader.isOverdue`).
That clock loses the time for which the site was idle or had no leader.

**An attempt that failed.** We had the deciding leader take a stale call with no date to be overdue in two cases: if it may be older than the election and its own ID has been refused or looked up since, or if its sender knew none of that ledger's entries, as after a change of leader at the sender's site.
In the simulator that cured the test above, and the same for a far call after 5 s and after 15 s. But a call with `Prefer: wait=1` was still charged after 5 s, since such calls are timed only by their own node.
And it broke planned handovers (P32). Of 300 far calls whose callers all waited, 4 lost their yes when their own site handed over. With a lookup just behind each call, 228 did when the deciding site handed over, and so did 3 local calls. Without the change none did.
We did not keep it. A cure must tell a handover from an outage, for which the old leader could pass on the time that the ledger's clock lost, and it must reach the calls that ask to wait.

## A clock that counts suspension
We looked again at curing the deadline by reading Linux's `CLOCK_BOOTTIME` in place of `CLOCK_MONOTONIC`, and did not build it. This is argued, and was not run.

- That clock counts only a suspension that the kernel itself performs, as a laptop's does. Servers are stopped by their hypervisors, and the guest's kernel then takes no part. If the hypervisor holds the guest's clock, both stand still. If it does not, the monotonic clock runs on, and the deadline is already kept.
- No clock closes the gap between the last check and the write. A machine can stop just after any reading, and the attempt then enters the log late. So the row in the known issues would stay, with a narrower cause.
- Every timer of a node would have to move to that clock, or two would have to be kept apart, for a case that a server does not meet.

The cause that can be removed is the promise's dependence on time, and that has been done: an attempt that a refusal or a 404 has overtaken is [charged only on its caller's word](only-the-caller-revives.md).
What is left is an attempt that nothing has overtaken, whose caller does not know its outcome and must retry or look it up in any case. Only a second entry after the caller's confirmation would bound that in time, at the price of a round trip for every redemption.

## No design keeps the deadline
The promise is that a library's attempt does not enter the log after its deadline. This argument takes any design that says yes to a prompt call.

1. In a prompt run, some machine writes the attempt to the log. Take the last instant before that write at which the machine reads a clock or a message.
2. In a second run, which is the same until then, stop the machine just after that instant, until the deadline has passed.
3. It reads nothing between waking and writing. So it writes the attempt, after the deadline.

The design that was offered against this logs the attempt first, and lets it count only once the library has confirmed it in time. It does not keep the promise either. Its first entry is late in the run above, and is merely not charged.
If an attempt is instead said to enter with the entry that can charge it, the same three steps apply to the confirmation's entry. The charge is then again made after the deadline, with the library long gone.

That design could keep a third statement: no attempt is charged unless an entry that charges nothing was made in time. No caller can use that. Under both designs a call that timed out may be charged at any later moment, until a lookup or a refusal ends it.

A design can only narrow the gap, as the checks at followers do. What a caller can rely on is kept by order alone: after a 404 or a refusal, the attempt is never charged.

**An independent reading** could not refute the three steps, and found that they hold for a majority and for a paused process too. It noted that they prove only the gap before the write. The test suspends its node before it reads the call, which one question to the library would catch. The wider gap is kept by choice, so it stays among the open bugs.
