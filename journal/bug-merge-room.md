# A merge could take a node below its reserve

**Cause.** A merge starts only if twice its size is spare, but a large one runs for twenty minutes. The disk's level did not count what it had yet to write.
So callers or a backlog could take that room, and the merge then went on into the reserve, where a node takes no entries and saves no checkpoint that would free the inputs. It was found by reading.

**Fix.** What the merges have yet to write counts as used (`StateMachine.promisedBytes`), so the site turns new IDs away before they can take it.

**Test.** `TightDisksTest.theRoomThatAMergeHasYetToTakeDoesNotCountAsFree` fails without the fix. The case has not been run on real processes.

**Cost.** A site whose disks are within a merge of level 1 turns callers away from that merge's start, and not only near its end. No format changes.
