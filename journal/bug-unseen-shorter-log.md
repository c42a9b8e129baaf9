# A shorter log left no gap unless the archiver had read beyond it

**Who found it.** A tester, on real processes.

**How it showed.** A site was cut off from the others and from the archiver. It acknowledged ten redemptions, lost two disks of three, and was confirmed. The statement of that time had no event, and was `complete`.

**Cause.** The archiver noticed a shorter log only if its own last event was gone. Nothing else remembered that the site had gone on without most of its disks.

**Fix.** A node notes the time at which its roll call accepts that. If it then leads a ledger that has had no entry since, its first entry says so. The feed keeps the time between that entry and the one before, and every page over gRPC lists it. The archive gives it a gap. This needs protocol version 14.

| Option (argued) | Why it lost |
|---|---|
| Compare the balances after any outage | The cluster has forgotten those redemptions too |
| Watch the nodes' alarm, or put the mark in their status | The archiver may be cut off for as long as the alarm lasts, and a page could pass a status |
| An event of a new type | Readers of earlier releases fail on it |
| Clear the node's note once it applies a new entry | A part's primary does not see the site's log. The feed's own time tells the same in every part |

**What is left.** The note is in memory until that entry commits, so a restart of the whole site in those seconds loses it. So does an earlier leader's clock that was ahead by more than the outage. A site whose old disks pass for current ones knows of no loss.

**Cost.** A third value of a byte that every entry has. The first try made that byte two bits in every version, which `EncodingsTest` rightly refused.

**Test.** `ShorterLogTest` and `RewindTest.aShorterLogThatOnlyItsSiteKnowsOfLeavesAGap`. The restart is `ShorterLogTest.soItIsIfTheWholeSiteRestartsBeforeItsFirstEntry`, which is expected to fail.
