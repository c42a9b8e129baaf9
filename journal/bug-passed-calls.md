# A node outside the team turns valid calls away

**Who found it.** A tester, on real processes of release 1.1.0, as two bugs. Both are open.

**How it showed.** At a node that does not run the account's part, a plain HTTP write that followed its own 404, 402, freeze or threshold was `unavailable`, 50 times of 50, with no fault. And `Prefer: wait=25` ended as soon as one backup paused for 300 ms.

**Cause.** `Passer` dates a call by an estimate of its deputy's clock. That clock may have stood still, so `Deputy` takes 200 ms off, as for any dated call. A door holds a refusal for only 30 ms, so the next call seems older than it, and an HTTP caller cannot say that it still waits. As for the wait, `Passer` gives up all calls of a silent deputy, and sends none twice.

**Cures that were considered,** none of them built.

| Option | Verdict |
|---|---|
| Hold refusals for 250 ms at such a node | It makes every refusal late |
| Send a reading with each refusal, and date calls by real readings | It helps only a caller that comes back to the same node, which one behind a balancer does not |
| Stamp the call with the passer's own `SiteMoment` | This looks right. The moment must be from before the call reached the machine, so the passer needs a short history of them, and a node that wakes from a pause must use an old one |

The wait needs the call to go to the next deputy with its first date, as `Forwarding` does for a new leader. Both cures are ones that `Forwarding` has already, which argues for one core under both.

**Test.** `CallersOutsideATeamTest`, which is expected to fail.
