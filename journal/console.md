# The console

**Problem.** Show the whole cluster from any node, most of all during a cut, at no cost to the calls.

**The browser asks every node.** The other way, argued and not built, was for the serving node to
gather the rest over its links. It would be blind to the far side of a cut, which is the thing to
show, would die with that node, and would add wide-area messages. The price is that the browser must
reach every node, and that nodes must allow cross-origin reads. A page asks at most 100 nodes a second.
A node that dies takes its last counts with it, so the dip in the chart is deeper than the real one.

**Hot accounts** are sampled more sparsely as a node gets busier, about 2,000 samples in 3 s, into 128
counters. A fixed rate of sampling would miss a person's few requests, or else take a lock thousands of times
a second (argued). A loop of 20 million calls over log-uniform accounts took 13 to 17 ns of CPU a call,
at both 33,000 and 400,000 calls a second of the sketch's clock, on one thread of a busy machine.

**Rights** come from each site's local view, since a global read crosses the wide area and may move what it
looks at. We first drew them as a stack. It showed 15,000 units where about 10,500 existed, because
a transfer fell between two sites' reads. That looked like the one thing that must never happen, so they are lines now.

**The demo's buttons** call its control port, whose number comes in the link's fragment with the token.
A node has no code to cut or kill anything.
