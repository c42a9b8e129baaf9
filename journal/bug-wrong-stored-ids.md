# Followers repeated a leader's wrong stored ID

**How it showed.** Only the leader looks an entry's IDs up, and the followers apply what it found. If its record was wrong, they all gave its wrong answer, so the comparison of replicas saw nothing.
It was known by reading. `WrongLeaderTest` now plants each way in which a stored ID can be wrong.

| How the leader's record goes wrong | State |
|---|---|
| Its disk is damaged | It cannot lead to a wrong answer. Every page, fence and filter is checksummed with its file's name and position, and a failure stops the node (`DamageTest`) |
| Its ledger has diverged, and stored other units or another ID, or forgot too soon | Fixed. Findings carry a hash of all that the leader had stored and forgotten. A follower that never had that history (`Histories`) goes by its own files, and the digests then halt the odd node |
| A bit flips among its newest IDs, in memory | Fixed. Each slot of the table has even parity and each record a checksum of 31 bits, and a lookup that meets a wrong one stops the node. The table also sums its charges as they are put and as they are written, so no wrong record gets a good checksum on the disk |
| A bit flips in a filter, in memory | Fixed. The leader used to miss the ID, and every replica charged it again. Each word now has a parity bit, and a word that fails it rules out no ID, so the disk is read |
| A bit flips in a run's fences, in memory | Fixed. The leader used to read the wrong page. The fences are summed before each read, and are taken from the disk if the sum is wrong |
| A bit flips while a filter is being built | Fixed. The wrong filter got a good checksum. Its equations are now summed as they are added and as they are solved, and a difference stops the node |

`FlippedBitsTest` flips every bit of a small table, filter and set of fences in turn, and one of the equations. Its four cases and `WrongLeaderTest.aLeaderWhoseFilterHasAFlippedBitIsNotBelieved` fail without these checks.

These are the places in which IDs lie in memory for minutes or days. Parity does not see two flipped bits in one word, and nothing checks a request, a message or an answer as it passes through a node.
No design can keep a flipped bit in the node that answers from changing that one answer, so memory that corrects errors is needed anyway.

**Cost.** An entry grows by eight bytes. A follower that distrusts its leader reads on its loop until one of them halts. Findings from before a follower's restored checkpoint cannot be compared, and are believed.
The checks in memory change no format, and filters take 1.6% more of it. In `StoreBenchmark`, up to 40 million IDs on a busy machine, an ID took 147 to 182 ns on the loop where it had taken 137 to 148, and about a fifth more processor time in all.
No case was run on real processes.

**An independent attempt to break it** read the checks of filters, fences and tables for a single flipped bit that a lookup would believe, and found none. It ran nothing.
