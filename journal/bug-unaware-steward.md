# A steward said `insufficient` before it had noticed a cut

The fix that is described here has since been replaced by [read barriers](read-barriers.md).

**How it showed.** An independent tester cut a steward off, bought 1,000 units under a minted ID at another site, and only then asked the steward for 500. It said `insufficient` in two cases:
- its leader was paused nine times for 150 ms as the cut began (8 runs of 8);
- the way to it had a lasting delay of 1.5 s (4 of 4).

**The cause.** A site acknowledges minted purchases without the steward once it has declared the steward cut off. That is safe only if the steward has noticed the silence first, and nothing ensured it.
A leader excused each pause of under 600 ms, with no limit on their sum. And over a slow route it was still reading packets from before the cut.

**The fix** has a part at each end (`PeerLiveness`).
- A leader trusts a site's last echo for 700 ms of real time, which is less than any cut takes to declare. If it has not paused, it adds the wait of the next point, by a round trip that the other site must have seen too. After that it catches up with the other sites before it refuses again.
- Where a round trip took over 420 ms, a seller waits for the excess after it has declared the cut, before it acknowledges without the steward. The log's view says so (`View.unaware`). A new leader goes by the round trip that the steward's beacons report.

**A sibling.** The same pauses made the leader think that UDP was blocked, since a site seemed up while its beacons had stopped. Callers then got `unavailable` for 10 s, not `cut_off`. Only a real echo now shows that.

**An option that lost.** The steward could require a recent echo for every refusal, which would cure both cases at one end. But over a lastingly slow route no echo is recent, so callers would never get their refusal.

**The first fix was incomplete.** A second independent tester still got `insufficient` on a slow route, when the seller paused as the cut began (3 runs of 3) and when the delay was still growing (4 of 4).
The seller had not waited for a site that it already took for silent, and the steward had limited its trust only after a pause.

**The tests** are in `UnawareStewardTest`. Each of its six cases with a cut failed before its fix.

**What it cost.** Each entry is a byte longer, and the briefing has about eight more fields for each site. A refusal after such pauses, or just after a large rise in delay, waits for a round trip. On a slow route, minted purchases are `unavailable` for longer as a cut begins.

**An independent attempt to break it** ran those two cases on real processes, and also saw the first fix fail when the seller's leader was killed 350 ms into the cut (3 of 3). After the second fix, the pause (0 of 3) and the growing delay (0 of 4) gave no wrong answer. The kill was not run again.
It then found one more. Where the seller reached the steward only by a detour with 2 s of delay, and paused for 650 ms as the cut began, it did not wait, and the steward said `insufficient` in 2 runs of 4. By reading, the pause makes it forget its round trip, and beacons report only the straight link's.
The round trip is now kept across a pause (`norIfItPausesOnASlowDetour`, which failed before).

**A new leader on a slow detour** knew only the straight link's round trip, so it did not wait either (`norIfItsLeaderDiesOnASlowDetour`, which failed before).
The log's view now lists the sites whose round trips take over 420 ms by any route, with the longest of them (`View.SlowRoutes`), and a leader that has timed none of its own goes by that.
Beacons could have carried it too, but a node that has just started, or one of sixty, may have seen none. It costs a byte in each entry, and an entry whenever a slow round trip changes by 100 ms.

**An independent attempt to break it** on a slow detour found nothing. On real processes, with 2 s of delay on the detour, the seller's leader was killed as the cut began or 350 ms later. In all four rounds the purchase waited for over 3 s, and the steward then said `cut_off`, not `insufficient`.

## A seller's later sales

**How it showed.** An independent tester bought under a minted ID at a site that had sold to that account before, as a slow link to the steward was cut. The steward then said `insufficient`, in 3 cuts of 3.

**The cause.** In a cut, all but a seller's first sale to an account are [held back as one total](bug-settling-after-a-cut.md). Such a sale awaits no steward, so it skipped the wait for one that may not have noticed the cut.

**The fix.** News is held back only for a site that has had time to notice (`Deferrals.applyTo`). `UnawareStewardTest.noBoughtUnitsAreRefusedThoughTheSellerHasSoldToThatAccountBefore` failed before.

**What it cost.** On a slow route those purchases now wait as a cut begins, as first ones did. The ledger's rules have a new version.

**An independent attempt to break it** reran the first case on real processes. In three cuts, 108 of 120 purchases were told `unavailable`, and no yes was followed by `insufficient`. The other paths that hold news back were only read, which found nothing.
