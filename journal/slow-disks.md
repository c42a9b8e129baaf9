# When most of a site's disks are slow

**The problem.** A yes is synced by a majority at each site that it needs, and the contract does not excuse a caller whose request needs a slow site. The log makes one sync at a time,
so a request first waits for the sync under way, and takes up to twice what the disk does. A steward may also commit twice for one request.

`Causes` calls such a late answer `slow_disks` only if it is a new yes, and one sync and the trip to that site did not fit at any time while it waited. No service that keeps rights there could help that,
though callers cannot see whether these were the rights that it needed. The rest is `extra_sync`, and is counted as ours. The table below is from before refusals and timeouts went there.
No other answer is allowed meanwhile: slowness is not a partition, so `cut_off` would be wrong, and `unavailable` is no answer.

We built the obvious cure as a prototype (`3dbf380`): a slow sync holds up the next for only a quarter of its time, and the leader makes entries without waiting for commits.
The table has the 87 seeds that were late for slow disks at `6836501`, as seeds / attempts. For the second kind of disk, `MemoryDisk.sync` was made to start each sync when the last had ended.

| The disk is slow because | Syncs | `slow_disks` | `extra_sync` | Other |
|---|---|--:|--:|---|
| Each sync is far away, as in `FORMAT.md` | **One at a time** | 24 / 2,066 | 52 / 1,197 | 14 attempts |
| | Overlapping | 24 / 1,503 | 36 / 725 | 1 attempt |
| It does only so many a second, as a throttled volume does | **One at a time** | 26 / 2,628 | 53 / 2,733 | 99 attempts |
| | Overlapping | 29 / 4,737 | 63 / 8,435 | 23,000 attempts; one seed `unsettled`, and one never finished |

**We kept one at a time.** Overlapping wins less on the first kind than it loses on the second, where waiting is what makes batches grow. To ship, it would also need a new format,
since a torn frame could have intact ones after it, and a descriptor for each sync, since Linux reports a failed write to only one of the syncs that share one.
