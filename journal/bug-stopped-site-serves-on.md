# A restored divided site said that it had stopped, and gave yeses

**Who found it.** A tester of release 1.1, on real processes.

**How it showed.** A divided site's disks were put back from a backup. Other sites contradicted only the part that had had calls since. The status said that the site had stopped, but a quiet part gave five yeses. With the newest disks, which the alarm asked for, that part was contradicted in its turn, and only a fence was left.

**Cause.** An objection belongs to one part's ledger. The status took any part's stop for the site's, but nothing stopped the other parts.

**Fix.** The shared log already carried each part's `stopped`. Every node now reads it (`SiteGate`), and a part whose site has stopped is silent, refuses calls and makes no entries.
That alone leaves a window, since a quiet part hears no objection and serves a round trip before the busy part's stop is in the log. So a site that starts also holds every part's entries back until all parts have had a primary for a second. Holding back only calls would not do, since any message that the restored part sends makes the newest disks look old.
A held part still makes an entry that carries an objection or answers a challenge. The stop of a part that has left the cluster holds no other, because it is soon told that it is fenced, and the rest must follow it.
We first exempted the parts that had closed instead. A seed then had one part leave early, and the others never closed, since a held part's clock stands still.

**Options.**

| Option | Verdict |
|---|---|
| Copy the objection into every part's ledger | Each copy would need withdrawing, and the rules would change. Not built |
| Each part logs that it has heard from every site | Exact, but a new format, and the flag in a backup is itself stale. Not built |
| Wait a fixed time after all parts have primaries | Chosen. It needs no version |

**Cost.** A divided site whose nodes have all restarted serves about a second later. If a part finds no primary, the others wait 10 s. A node that joins a working site does not wait, and a call's path has one more comparison.

**What is left.** If syncs are so slow that the stop takes over a second to reach the log, a quiet part can still speak first.

**Test.** `StoppedPartsTest` sends a call every 20 ms from the restart on, at sites of 3 and 13 nodes, and then puts the newest disks back.
