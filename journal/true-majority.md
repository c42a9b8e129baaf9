# "A majority of its site's nodes" is more than half of them, synced

**Meaning.** An entry is applied, and so answered, only when more than half of the site's members have synced it: 2 of 3, 3 of 4, 11 of 20. The leader counts only
after its own sync, and need not be among them. A node that is not yet trusted after a restart does not count. While members change, it is a majority of the new set.

**Problem.** MicroRaft commits on exactly half of an even group (the prototype saw 30 of 60). Raft allows that when disks never forget, but we promise more.

**Options.** Only the third was built.
1. Add a phantom voter that never answers, so 20 become 21. But each change of size takes two steps, and between them an election needs one real node too many:
   going from 3 to 4, it needs all 3, so the leader's death there stops the site (argued).
2. Let it commit, and hold answers back. Then there are two commit points, and its own is not safe across a change of members: half of 4 need not meet a majority of 5 (argued).
3. Tell it of no acknowledgement beyond the index that a true majority has synced. It can then never commit early, whatever its quorum.

The third is a few lines (`Leadership.countAcknowledgements`), and also covers the leader's own sync and untrusted nodes. A leader that hears from only half falls silent after 500 ms, and [gives up after 900](busy-leaders.md).

**Checked.** The tests watch the `Disk` port, and at each entry's first application count the nodes that have written and then synced it. Of 300 random runs,
178 fail if half is taken as enough, and 292 if the leader counts itself before its sync.
