# Replicas compare digests, and a majority decides

**Decision.** Each follower's acknowledgement carries a summary: the digest of its ledger's last round, and the retention period in its cluster file.
The leader writes into the log only what a majority of the members has (`ReplicaComparison`). A replica halts at an entry whose digest is not its own.

**The problems.** Each replica works out the answers for itself, and only the simulator ever compared them. A bug or a flipped bit in a follower would have stayed silent until that node led.
And each new leader put its own file's `retention_s` into the log. One file with 8 for 86400 dropped the site's IDs as soon as that node was elected, and a retry was charged again (`RetentionSettingTest`).

## What is hashed

| Option | Verdict |
|---|---|
| The checkpoint's files | Nodes save at different moments, and their files differ with the timing of merges |
| The whole state at one entry | Reading millions of rows and all IDs would stall every node of a site at once |
| Each write to a row | It adds work to the hottest path, and misses a row that changes without a write |
| **Answers and the shelf's changes as they happen, and 256 rows of each table in each round** | Chosen. Whatever a caller or another site could see is covered at once, and the tables in time |

The running hash is saved in the checkpoint, so one difference persists through restarts and copies. It is not cryptographic, since members are trusted.

## Who decides

| Option | Verdict |
|---|---|
| The leader logs its own digest | A wrong leader would halt all the right nodes |
| Every node tells every other | 3,540 messages a round in a site of 60 |
| The leader counts, and tells the odd node to halt | A supervisor restarts that node, which could then lead until the next count |
| **The leader counts, and logs the majority's digest** | Chosen. It needs no new message. A node that replays a wrong state meets the same entry and halts again, and so does one that copied its checkpoint. The leader needs no special case |

A round ends at the entry that carries the verdict on the one before. So a ledger keeps one digest and no history, and a slow follower cannot miss a comparison.
While all agree, the verdict waits for an entry that is needed anyway, so an idle site stays idle.

Without a majority for any digest, nobody halts. Halting both of two differing nodes would turn one faulty machine and one reboot into an outage that needs an operator.
The price is that the leader, which may be the wrong one, serves on under an alarm.

## The retention period

| Option | Verdict |
|---|---|
| Refuse peers whose figure differs | The figure could never be changed without stopping the site |
| Never shorten it | A mistyped long figure would fill the disks, with no way back |
| Shorten it only after a delay | A mistyped leader that stays for that long still drops IDs |
| **The figure of a majority's files** | Chosen. It uses the same count as the digests, and a change is rolled out like any other edit |

The rejected options were ruled out by these arguments, and were not built.
