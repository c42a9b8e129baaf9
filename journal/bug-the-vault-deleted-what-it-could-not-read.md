# The vault deleted what it could not read, and was slow to find rot

**Who found it.** A tester, on 21 real processes, and a large run that destroyed a team in a site of 24 while six other nodes had rot. A review found the race in the coder.

| How it showed | Cause | Fix |
|---|---|---|
| A team was destroyed while reads failed at three other nodes for 3 s. They deleted about 25 sound fragments, and the part was lost with 199,000 yeses | `Shelf` took any failure of a read for damage, and deleted the file. A rebuild asks for every piece just then | No reading deletes anything. The fragment counts as lacking, so it is sent again, and it counts again if a later round reads all of it |
| One bad piece cost a node's whole fragment, so scattered rot on many nodes could lose a file of which every stripe still had enough pieces | The same deletion | A damaged fragment lends its sound pieces until a new one is renamed over it |
| Six nodes were ready, and still had their rot after 60 s | Five pieces a second were checked however small they were, in the same order on every node | `Patrol` paces by bytes, so that a round takes at most ten minutes, shuffles each round, and goes at full speed after a find |
| A node that had found damage stayed ready, though the contract counts it as lost until it is ready again | `isWhole` was only ever set | Any new flaw clears it until the node has all its fragments again |
| By reading: two threads that code for the first time could halt the node | Hadoop's `CoderUtil` replaces a shared array without a second look at its size | `Coder` grows it to its greatest length as the class is loaded |

**How a restart remembers damage.** Deleting had one merit: the next run knew. A start checks only 4 MB, and waiting for a whole round would add minutes to every restart. A new name or a file of notes would be a new format.
So a fragment that fails a digest is made one byte too long. Every release already takes a fragment of the wrong size for lacking.

**A wrong guess.** The first version patrolled only while the node had the sealed catalogue. But a node that reports a flaw causes a new seal, and if it misses that spread it stopped after 72 of 260 damaged files. It now goes by the last catalogue that it had.

**What no check can do.** Rot that nobody has read yet still counts as a lost disk, for up to a round.

**Cost.** A node reads 1.3 MB a second while a round lasts, or a 600th of its vault if that is more, and up to 42 MB after a find. Replacing a damaged fragment needs room for both. A passing failure to read makes a node unready until the fragment has been sent or read again. None of this was measured under load.

**Tests.** In `VaultTest`: `fragmentsOutliveSomeSecondsOfFailedReadsWhileTheirTeamIsDestroyed`, `aTeamIsRebuiltFromTheSoundPiecesOfFragmentsThatAreAllDamaged` and `aNodeThatHasFoundDamageIsNotWholeUntilItIsMendedEvenAfterARestart`. `CoderTest.theLibrarysSharedZerosNeedNeverGrowOnceThereIsACoder`. Each failed before the fix.
