# The benchmark's meter made 3,500 handshakes as the load began

**Who found it.** A run of the peak on 436 one-core machines.

**How it showed.** In the first seconds of the load, nodes and load machines stalled together, and the run never quite recovered.

**The cause.** Each of the eight load machines read the counters of all 436 nodes just before the load, over new TLS connections. Every shard reported the whole cluster's costs, and a merge kept only the first's.

**The fix.** A load machine reads only its share of the nodes, and opens those connections in the quiet before the load. A merge adds the shares up. A second reader found that this can hide no violation, since the meter feeds only the costs.

**What it costs.** Reports of an older build cannot be merged by this one, since their costs would be counted once for each shard.

**The test** is `OutcomeTest`, for the sum. That the handshakes come early has no test; the next run's start had no such stall.
