# A site whose disks fill gives up work in steps

**Partly superseded** by [the full index](bug-full-index.md): other sites' IDs no longer enter the log.

**Decision.** Each node tells its leader how much disk it has free, as one of five levels (`DiskSpace`). The site acts on the best level that a working majority has.
It first turns away callers' new IDs, then leaves other sites' IDs with their senders, and at last commits only entries that advance its clock.
All of that happens above the reserve at which a node takes no entries. [The operator's view](../docs/sizing.md#when-disks-fill).

**The problem.** There was only the reserve. Replicas hold the same data, so equal disks reach it together, and then nothing could be committed.
IDs are forgotten by the ledger's clock, which advances only with entries, and their files are freed only by the next checkpoint. Both had stopped.
Five simulated nodes with 2 MiB disks and a retention of 120 s were still down after an idle hour, and after a restart of every node.

Recovery needs three things, and all three were missing:

1. **Room to commit and to save a checkpoint.** The margins keep it.
2. **Entries while nobody calls.** An idle ledger now gets one for each step in which IDs are forgotten: every 22 minutes by default (`Ledger.maxIdleMillis`).
3. **A checkpoint after forgetting.** Checkpoints were due only after so many bytes of log. Near the first level, one is now due every 10 s if anything was applied.

## Options

| Option | Verdict |
|---|---|
| Refuse every call at the door | It would stop retries and lookups, which need no space and are what a caller in doubt needs. So the entry carries a flag, and the ledger turns away only new IDs. The leader refuses everything only at the last level |
| Go by the leader's own disk | A leader with a larger disk would let the majority fill (`FullDisksTest.theLeadersLargerDisk…`) |
| Go by the fullest disk | One small disk would stop a site that can do without it |
| One level | A steward's disks are also filled by other sites' IDs, whatever its own callers do (`FullDisksTest.aStewardThatOtherSitesFill…`) |
| Forget IDs early | A retry would be charged twice |
| Fixed margins | Our first version. A disk under 640 MiB counted as full while it was empty, so a margin is now at most a quarter of the disk above the reserve |

Only the chosen design was built. The others were ruled out by the cases named, not by measurement.

**Two mistakes.** Our first version let a node with little space save a checkpoint before anything was committed. A checkpoint shows that a site was once founded,
so the new site then refused to be founded at all. Seeds 3 and 107 of the log's `RandomFaultsTest` found it.
It also refused calls only as they arrived, so one that was already queued when the log stopped waited until its deadline. `DisksIT` found that.

## What remains

- A merge's inputs are freed only by the next checkpoint, and [its output counts as used from the start](bug-merge-room.md). So on a tight disk a merge can turn callers away while it runs.
- Clients retry a 429 until their deadline, and at the first two levels each retry passes through the log.
