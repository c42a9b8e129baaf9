# A node that was away takes an old stamp for fresh

**Who found it.** A tester of the stamps, on real processes.

**How it shows.** A proxy held a stamped write while one follower was down, and a lookup said 404. The proxy then gave the write to that follower, which was ready again.
A redemption that was minted for another site was charged, and a purchase with a far steward was credited. Calls that the site decides itself were turned back. The proxy was the tester's own.

**The cause.** The receiving node turned a stamp's count of entries into the time at which it had itself applied them, and dropped the count. After catching up, that time is later than the 404.
In the simulator that also charged a call that the site decides itself, since a node that catches up applies many entries at one instant.

**The fix.** The receiving node no longer interprets a stamp. A stamp now names a `SiteMoment`: the count of entries, and the issuer's latest reading of its leader's clock, with that leader's term.
Those are the two figures by which [a suspended follower's calls](bug-suspended-machines.md#order-in-place-of-clocks) were already placed, so they go to the leader in the same fields. From version 12 the copy's own date is then left to the leader. A second reader found that a leader of 1.0 would have passed that date on.
The count places the call among this site's refusals, and the reading among those that the leader has heard from other sites. A reading from another term says nothing, so a far call then counts as older than any refusal.

**What we rejected,** by argument.

| Design | Why not |
|---|---|
| The leader turns the count into its own time | A quiet site's last entry can be minutes old, so its fresh far calls would seem older than the refusals that the other site has forgotten |
| The ledger's clock bounds the age | It stands still between entries, with the same result |

**Cost.** A stamp is about 15 characters longer. A far call whose stamp another node gave before an election is `unavailable` once.

**Test.** `StampedCallsTest.norAfterA404ThatItsNodeWasAwayFor`. Before the fix its local case at a follower failed. Its far cases passed then, although real processes showed the bug there. The tester's scene now counts nothing, whether the follower was killed or cut off.
