# A node outside the team turned valid calls away, and charged a stale one

**Who found it.** A tester found two bugs on real processes of release 1.1.0. We found the third while choosing their cure, and showed it in the simulator.

**How it showed.** All three need a node that does not run the account's part, and a plain HTTP caller.

- A write that followed its own 404, 402, freeze or threshold was `unavailable`, 50 times of 50, with no fault.
- `Prefer: wait=25` ended as soon as one backup paused for 300 ms, and after 20 s in any case.
- A call lay at a machine that was suspended for a second, with its clock. A lookup elsewhere said 404 meanwhile, and the call was then charged.

**Cause.** `Passer` dated a call only by an estimate of its deputy's clock. That clock may have stood still, so `Deputy` took 200 ms off, which was too much for the first case. The passer's own clock may have stood still too, and then it was too little.
As for the wait, `Passer` gave up all calls of a silent deputy, and a deadline loses a fifth to drift when it is put on another clock.

**Fix.** The passer stamps such a call with the `SiteMoment` that it knew before the call came, which no clock can make too late. It learns moments from the shared log, and from version 14 also with the replies to stamped calls. So it knows what a backup in the team would know.
A call that awaits a decision goes to the next deputy with its first date and stamp, and the last one is told that its caller has gone. So does a call whose deputy has used up the shortened time.

| Option (argued) | Why it lost |
|---|---|
| Hold refusals for 250 ms at such a node | It makes every refusal late |
| Date by real readings alone | It helps only a caller that comes back to the same node |
| Wait for a fresh reading, and count back from it | It was our first choice, since it is exact to a millisecond or two. But it trusts the passer's clock. Working out what that would break is how we found the third bug |
| That, with the stamp as a guard | A suspension too short for the guard would still misdate a call |
| Send a waiting call on whenever its deputy says that it does not serve | In a site that has stopped, it would go round the team as fast as the network allows |

**Cost.** Each node notes each part's progress with every entry and bulletin, and keeps up to 1,024 such marks for each. Replies to stamped calls take one more turn of the part's loop, and about 15 bytes. The libraries' dated calls are passed as before. None of this was timed.
A plain write at a node that lags in the log counts as that old, until the first reply.

**What is left.** We asked for a 404 at a node of the team, and redeemed 10 ms later at one outside it. All 30 own and local IDs were charged, but 5 of 10 that another site decides were `unavailable`. The known issues have that case for any node of a divided cluster (`PartsTest`).

**Tests.** The four of `CallersOutsideATeamTest` failed before.
