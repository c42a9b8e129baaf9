# `fence`, `credit` and `reopen` reported a stale replica as the truth

**How it showed.** Two independent testers found it on real processes. One cut a follower of the steward off from its peers while `escrow fence` ran, and the other filled one follower's disk.
`fence` and `credit --all` then said that nothing had been written off, where thousands of units had, and `reopen` said that no account was suspended. All exited 0.

**The cause.** `/v1/losses` and `/v1/sites/{site}/holdings` read the replica of whichever node was asked, if it was ready. A follower stays ready for 4 s without a leader, and stayed ready for ever on a full disk, though it took no entries.
The commands also took one site's word that the census was over at all of them.

**The fix.**
- Before it answers, a node sends a read through its site's log and waits until it has applied that itself (`Barriers`). If that takes 2 s it says 503, and the command asks another node.
- Each page says which fences its site has heard of, and whether it is still counting. The commands believe only pages that agree with the status from which they started, and otherwise exit 4.
- A node that takes no entries for lack of space is not ready. It counts for no commit, so a rolling restart must not rely on it either.

**The tests** are `CatchingUpToReadTest`, `FullDisksTest.aFollowerThatTakesNoEntriesIsNotReadyUntilItHasRoom` and `CreditCommandTest.aPageThatDisagreesWithTheStatusAboutAFenceIsNotBelieved`.

**The cost.** Each page takes one commit, and a site without a leader gives none. A page has two more fields. Load balancers drop a follower whose disk is full, although it could still pass calls on.

**An independent attempt to break it** reran the three cases on real processes, once each. With a follower cut off from its peers, or with a full disk, the commands stated and credited the whole write-off. `reopen` exited 4 while the heir had not heard of the fence. Reading the barrier and the commands found no other fault.
