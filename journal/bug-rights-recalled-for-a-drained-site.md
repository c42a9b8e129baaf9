# Rights went back and forth for ever after a drain

**Who found it.** It was a known issue with no cause. [The mixed seeds](mixed-seeds.md) met it in five of their first 49 runs.

**How it showed.** A minute after an account's last call, its steward still recalled 8 units from one site five times, lent it 40, and began again. The balances stayed right.

**The cause.** `Shares` dealt a balance among all sites in reach, and a drained site is in reach. If callers had used that site, it seemed to need rights, so `Layered` recalled some for it. But `Book.lend` lends a drained site nothing, so the need stayed. The pool grew until it was spread again, and each reply caused the next round.

**The fix.** From version 12, a drained site has no share (`Book.hasAShare`), unless it is still the steward and so holds the pool.

**What it costs.** Nothing that we know of. A cluster with no drained site places its rights exactly as before.

**Test.** `IdleRightsAfterADrainTest`, which had been expected to fail.

**A wrong guess.** The audit's wait for empty lanes never ended, and we first blamed the short generations of a short retention period. Those do keep the lanes busy, but the same seeds failed once the audit allowed for them.

**The invariant.** Every audited run of the simulator now ends with `RightsAtRest`. No rights may move later than 10 s after the last call, and the run goes on until none have moved for 2 s. A cycle that is slower than that would escape it.
