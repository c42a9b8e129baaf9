# A site has 64 positions for its whole life

**Who found it.** A tester of release 1.0, on real processes.

**How it shows.** Once a site lists 64 nodes, retired ones included, a file that adds one is refused. So a site of 60 can replace only four nodes under new names. No answer is wrong.

**Cause.** A node is known by its position, sets of nodes are 64-bit masks in packets, entries and checkpoints, and a retired node keeps its position so that its old images are recognized.

**A cure that was taken back.** Nodes accept a new name at a position, and a retired position can be taken back through `returned`. The manual gained a step that did both, and five nodes were replaced through four positions on real processes. A tester then broke it twice.

- Images of the earlier machines, with their memory, served beside the new ones, and 1,346 of 900 units were acknowledged. The guard against such images compares counts of listed and joined positions (`SiteSizes`), which a reuse does not raise. It also hears no report from a new name at a known position.
- A site that has more than doubled must keep one founder's position retired, since `Membership.isOutgrownBy` goes by positions.

## The cure

The first cure failed because it hid the reuse: the list kept its length. So we split the two jobs that a position had.
A node's *place* in the file's list is never used again, and tells old from new. Its *position* is one of 64, and is its bit in every mask. The k-th node past 64 takes the position of the k-th name in `retired` (`NodeList`).

| Option | Verdict |
|---|---|
| Widen the masks | We counted over 100 lines that shift or index by position, in the log, the index, the links and the shared log, with formats to version in each. Crash vectors and dialling would grow for ever, and a coded row for each position ends at 256. Not built |
| A new name at an old position, counted in `returned` | The first cure. It needs a second count in every report, and the founders' rule cannot tell a founder from its successor |
| A `replaces` member in each new node | As safe as the chosen design, but one more thing to get wrong. Its one gain is that the order of `retired` would not matter |
| **Append as ever, and derive the position** | The procedure is unchanged, and so is every format for a site of up to 64. The position that has been free for longest goes first |

To the log, a position that passes on is a retired node that is taken back on an empty disk, which the models and storms already cover. What had to be added is all about the earlier holder:

- **The log's `listed` goes on rising,** so a leader with an older file does not remove the new holder, and an operator's word for an old file needs that position's answer.
- **Reports of sizes count places.** Their three bytes get a tail of whole figures once a site has over 64. The tail has the sender's place too, so the earlier holder is refused even without TLS, and its datagrams have another key.
- **A newer certificate under any unlisted name is believed** about sizes, also at a known position and from another site. That was the first break's second half.
- **Nodes knock at the earlier holders' addresses,** five times a second in turn (`FormerHolders`). We first thought that other sites would do, but in a cluster of one site, images with their memory know no address that is still in use.
- **A founder's successor is no founder,** which mends the second break.
- **A running node refuses an edit that passes on a member's position** (`PassedPositions`). Peers would refuse that member at once, so one large edit could empty a majority.

**What is left.** A node that is *started* with such an edit does not check it, since it has not read its log yet. That is the same as replacing a node under its own name without stopping the old one.
An image hears a knock within (earlier holders) / (5 × members) seconds on average, by computation, which is 3 s for 1,000 replacements in a site of 60. It can serve until then if it has its memory and reaches nobody else.
The file grows by about 150 bytes for each node. The simulator's random scenarios do not pass positions on.

**Tests.** `ClusterFileTest` replaces 1,000 nodes in a site of 60. `MembershipTest` has the stale leader and the founders, and `PeerNetworkTest` the earlier holders, with and without TLS.
`PassingPositionsOnIT` gives all three founders' positions to new processes, and then starts the founders' images with their memory.
