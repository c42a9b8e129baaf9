# A call that waited in a suspended machine was charged after its refusal

**How it shows.** A machine is suspended, or its hypervisor stops it together with its monotonic clock, while it holds a call that it has not passed on. The caller gives up, is refused by another node, and tops up.
The machine wakes and the call is charged. It was found by reading, and `FinalRefusalsTest.norIsOneThatWaitedAtASuspendedMachine` showed it in the simulator. It was not run on real machines.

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

## What remains
If a whole site is suspended, its ledger's clock stands still too, and only the deciding site's can show the gap. That clock is its leader's, so a change of leader there leaves nothing to compare.
`FinalRefusalsTest.norIfThatSiteHasChangedItsLeaderMeanwhile` shows it, and is expected to fail. Packets could carry their ledger's time, which we have not built.
By reading, the same holds if the suspended site changes its own leader as it wakes, and for a suspension of under 50 ms. Stop a node before you suspend its machine.
