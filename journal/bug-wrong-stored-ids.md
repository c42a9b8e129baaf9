# Followers repeated a leader's wrong stored ID

**How it showed.** Only the leader looks an entry's IDs up, and the followers apply what it found. If its record was wrong, they all gave its wrong answer, so the comparison of replicas saw nothing.
It was known by reading. `WrongLeaderTest` now plants each way in which a stored ID can be wrong.

| How the leader's record goes wrong | State |
|---|---|
| Its disk is damaged | It cannot lead to a wrong answer. Every page, fence and filter is checksummed with its file's name and position, and a failure stops the node (`DamageTest`) |
| Its ledger has diverged, and stored other units or another ID, or forgot too soon | Fixed. Findings carry a hash of all that the leader had stored and forgotten. A follower that never had that history (`Histories`) goes by its own files, and the digests then halt the odd node |
| A bit flips among its newest IDs, in memory | Fixed for what is written. The table sums its charges as they are put and as they are written, and stops the node if the sums differ. Before, the wrong record got a good checksum and could be copied to other nodes. A follower goes by its own newest table, but may believe a wrong record that it has already written and the leader has not, for up to one window of 84 s |
| A bit flips in a filter, in memory | **Open.** The leader then misses an ID, and every replica charges it again. `aLeaderWhoseFilterHasAFlippedBitIsNotBelieved` is expected to fail |

**What would close the rest.** Every replica would look every ID up for itself before it applies an entry, which [we had rejected](a-day-of-ids.md) for its reads, or the filters would carry an error-detecting code. Neither was built.
No design can keep a flipped bit in the node that answers from changing that one answer, so memory that corrects errors is needed anyway.

**Cost.** An entry grows by eight bytes, and each stored ID is hashed twice more; we did not measure that. A follower that distrusts its leader reads on its loop until one of them halts.
Findings from before a follower's restored checkpoint cannot be compared, and are believed. No case was run on real processes.
