# A site has 64 positions for its whole life

**Who found it.** A tester of release 1.0, on real processes.

**How it shows.** Once a site lists 64 nodes, retired ones included, a file that adds one is refused. So a site of 60 can replace only four nodes under new names. No answer is wrong.

**Cause.** A node is known by its position, sets of nodes are 64-bit masks in packets, entries and checkpoints, and a retired node keeps its position so that its old images are recognized.

**A cure that was taken back.** Nodes accept a new name at a position, and a retired position can be taken back through `returned`. The manual gained a step that did both, and five nodes were replaced through four positions on real processes. A tester then broke it twice.

- Images of the earlier machines, with their memory, served beside the new ones, and 1,346 of 900 units were acknowledged. The guard against such images compares counts of listed and joined positions (`SiteSizes`), which a reuse does not raise. It also hears no report from a new name at a known position.
- A site that has more than doubled must keep one founder's position retired, since `Membership.isOutgrownBy` goes by positions.

**Status.** It is open. A cure must count the returns in those reports, from version 12, and hear them from a newer certificate under any of the site's names. Until then, replace a node under its own name, or take a retired one back.

**Test.** `ClusterFileTest.aSiteOfSixtyCanReplaceAFifthNode` is expected to fail.
