# Bug: idle rights went back and forth after a drain

Status: fixed in protocol version 12.

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** After `escrow retire fra --drain` and a few calls, the rights of 30 idle accounts moved between two other sites without end. The simulator counted 1,548 transfers in ten seconds, a minute after the last call. The balances stayed right.

**Cause.** `Shares` dealt a share to every site in reach, but `Book.lend` gives a retiring site nothing. So that site always seemed to lack its need, and placement recalled rights for it. They could not be lent there, so they were spread again. The reply to the recall changed the book, which gave placement its next turn.

**Fix.** Only a site that takes loans is dealt a share (`Book.getsAShare`). Version 11 keeps its rule.

**Cost.** None that we know of.

**Tests.** `IdleRightsAfterADrainTest` failed without the fix. Every audited run of the simulator now ends with `RightsAtRest`: no rights may move later than 10 s after the last call, and the run goes on until none have moved for 2 s. A cycle that is slower than that would escape it.
