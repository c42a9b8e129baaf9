# A site has 64 positions for its whole life

**Who found it.** A tester of release 1.0, on real processes.

**How it shows.** Once a site lists 64 nodes, retired ones included, a file that adds one is refused. So a site of 60 can replace only four nodes under new names. No answer is wrong.

**Cause.** A node is known by its position, sets of nodes are 64-bit masks in packets, entries and checkpoints, and a retired node keeps its position so that its old images are recognized.

**Status.** It is open, and no cure was attempted. Wider sets would change all of those formats, and a reused position needs a new argument about old images.
The limit is now in the manual, and a node that ignores such a file raises an alarm. Until there is a cure, replace a node under its own name, or take a retired one back.

**Test.** `ClusterFileTest.aSiteOfSixtyCanReplaceAFifthNode` is expected to fail.
