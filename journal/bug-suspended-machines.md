# A call that waited in a suspended machine is charged after its refusal

**How it shows.** A machine is suspended, or its hypervisor stops it together with its monotonic clock, while it holds a call that it has not passed on. The caller gives up, is refused by another node, and tops up.
The machine wakes and the call is charged. It was found by reading, and `FinalRefusalsTest.norIsOneThatWaitedAtASuspendedMachine` shows it in the simulator, and is expected to fail. It was not run on real machines.

**Cause.** [A call is dated](bug-charged-after-hanging-up.md) by its node's monotonic clock, and the date is moved to the leader's clock by a reading of that. If the reading is taken after the suspension, the call looks new,
and so does its deadline. That is so at a follower that has forwarded nothing for 10 s, and by our reading after a change of leader. A paused process is safe, since its clock runs on.

**Open.** Neither of two cures has been built.
- A call that is older than its node's reading could count as stale. But that would add a question to the calls that wait out each election, and the door's answer may be wrong too:
  the caller's hang-up may have been dropped while the machine stood still, and the client library gives up by a deadline on the clock that stopped.
- Each node could keep a reading of the site's time throughout, across changes of leader, and give up the calls that it holds when that jumps. That looks sound for suspensions that are long enough to tell from drift.

**What to do.** Stop a node before you suspend its machine.
