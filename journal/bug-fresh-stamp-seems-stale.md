# A fresh stamp seems stale at another node

**Who found it.** A tester of the stamps, on real processes.

**How it shows.** After a lookup's 404, a caller fetched a new stamp and redeemed at another node. About 18 calls of 30 were `unavailable`, with no fault. The libraries' retries hide it.

**The cause,** by reading. Another node dates the call by the stamp's last entry, which on a quiet site is the 404's own.

**The fix.** None has been tried, and there is no test yet. It belongs with [that of a node which was away](bug-returned-node-misdates-a-stamp.md).
