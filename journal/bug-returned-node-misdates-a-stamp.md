# A node that was away takes an old stamp for fresh

**Who found it.** A tester of the stamps, on real processes.

**How it shows.** A proxy held a stamped write while one follower was down, and a lookup said 404. The proxy then gave the write to that follower, which was ready again.
A redemption that was minted for another site was charged, and a purchase with a far steward was credited. Calls that the site decides itself were turned back. The proxy was the tester's own.

**The cause,** by reading. `CallIntake.dateOf` turns a stamp's count of entries into the time at which this node applied them. After catching up, that is later than the 404, and a far site gets only that time.

**The fix.** None has been tried, and there is no test yet. The ledger's own clock could bound the age, if an idle site's gaps between entries do not then make fresh calls seem old.
