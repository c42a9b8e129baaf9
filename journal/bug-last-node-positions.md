# A departed node in one of a site's last two positions killed every leader

**How it showed.** A site may list 64 nodes, retired ones included. Once the 63rd or 64th was listed but not a member, each leader
halted with `broken invariant: counts are not negative`, and a restart did not help. A site of 60 gets there by replacing three nodes.

**Cause.** The departed nodes are a set of 64 bits, and packets, entries and checkpoints wrote it as a signed number, which has room for 62.

**Fix.** `Encoder.bits` writes any 64 bits as an unsigned varint. No other set is at risk: sets of sites have at most 30 bits, and the log writes its members as a list.

**Tests.** `DeparturesEncodingTest` and `RetiringTheLastNodesTest` fail for positions 62 and 63 without the fix.

**Cost.** The three formats change, so `Rules.VERSION` rises. Nothing grows.

**Rerun.** On real processes, a site that lists 63 nodes and has retired the last answers 200 at all three members after a rolling restart. Before, one was down and two answered 503.

**An independent attempt to break it** found nothing. On real processes with TLS, two sites each replaced their three members by the nodes at positions 61, 62 and 63.
Purchases, transfers and refusals were right after each step, with each node killed in turn, and after all had been killed at once.
