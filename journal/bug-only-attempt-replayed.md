# The only call for an ID said `replayed: true`

**How it showed.** A caller sent `Prefer: wait`, and a cut held back the deciding site's yes. Its node tried again after the heal, and passed on that try's replay.

**Cause.** Each try had a number of its own, so the deciding site took it for another call. And that site [remembered which attempts it had charged](sending-twice.md) for only a second.

**Fix.** The tries of one call share the low bits of their numbers, and a bit says that the call may be tried again. Every replica remembers the first yeses of such calls for the minute that they can last (`RecentCharges`). A try that replays its own call's charge is told that first yes.

**Test.** `WaitingInAPartitionTest.aCallWhoseYesACutHeldBackIsAReplayOnlyIfAnotherCallWasCharged` failed before.

**Cost.** Each node remembers up to 200,000 such calls. If the deciding leader has restarted since the call began, or has had to forget so many, it cannot tell whose charge a later try replays. That call is `unavailable` when its wait ends, and the caller's retry replays.

**An independent attempt to break it** found no only call that said `replayed: true` in 850 seeds of `OneCallGameTest`, which also has purchases that wait for a witness.
It did find that a call which is lost between a follower and its leader, with no election, was not sent again. [It now is.](bug-calls-lost-in-a-site.md)

**It came back for purchases** in 3 of 500 seeds of that test. The deciding site changed its leader while a purchase's first copy was parked, and the resent copy was answered first, as a replay. Only calls that wait for a decision were checked for a parked copy.
Every resent call now is, and gets `unavailable` in that case (`aPurchaseDoesNotReplayItsOwnParkedCopy`).
