# A site has 64 positions for its whole life

**Who found it.** A tester of release 1.0, on real processes.

**How it shows.** Once a site lists 64 nodes, retired ones included, a file that adds one is refused. So a site of 60 can replace only four nodes under new names. No answer is wrong.

**Cause.** A node is known by its position, sets of nodes are 64-bit masks in packets, entries and checkpoints, and a retired node keeps its position so that its old images are recognized.

**A wrong guess** kept it open: that wider sets were needed, or a new argument about old images. A position is an identity, but its name is not. Nodes already accepted a new name at a position, and a retired position could already be taken back, which `returned` tells from old images. The two together give a new node that position, and the old name's key leaves `nodes.pem`.

**Fix.** No rule changed. The manual has the step, and the refusal of a 65th position names it.

**Cost.** A site of 60 can have only four newcomers beside their predecessors at one time.

**Test.** `ReusedPositionIT` replaces five nodes under new names through four positions, on real processes. It replaces an expected failure that asked for a 65th position, and would have passed before. It does not start an old image of a reused position.
