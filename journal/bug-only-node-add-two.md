# The manual's way to replace a site's only node was refused

**Who found it.** A tester of release 1.1, on real processes.

**How it showed.** The manual said to add two nodes first. The site ignored that edit, with the alarm that a minority could found it again.

**Cause.** One founder is a minority of three, and [the rule about founders](bug-positions-for-life.md) is newer than that sentence.

**Fix.** The rule is right, so the manual now says to add three nodes and retire the old one in the same edit.

**Test.** `SealingAfterAnUpgradeTest` makes that very edit at each of its sites.
