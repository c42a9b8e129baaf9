# The whole customer on real machines

Status: current.

## The questions

[One site on one-core machines](one-core-machines.md) left its seventh question open. A site of 60 and eleven others do not fit one machine, so each of these needs separate machines.

1. Does the busiest steward, with its 60 nodes, carry its share of `peak.json` while eleven other sites send it their IDs? What fails first on one core, on two, and on a mix of both?
   The smallest cluster has that site at full size, one larger machine in place of each other site, and the load machines.
2. On one core that site's leader sank under its own resends. Do shared resends cure that? Does the site carry its share if three of its 60 machines have two cores? The simulator's network has no queue that grows with its sender's load, so this needs the same cluster.
3. The site carries its share on two cores. Does the whole customer, on 436 such machines? Only that cluster has every steward at full size, and twelve large sites' commits in each far call.
4. What does an overloaded leader of 60 send, once it no longer resends? This needs the cluster of question 1 again.
5. On 436 two-core machines the busiest steward alone fell behind. Does it recover from a stall at the peak, once its index no longer fetches its streams again? This needs the cluster of question 1.
6. How many answers are late in `faults.json` at the full rate? Its losses of power and its clocks need separate machines. The previous release was measured on 144 of two cores, so this uses as many. The mixed site of question 2 runs again beside it, with the cures since.
7. In that run the stewards' leaders were filled by backlogs of IDs after each heal. Does a slower backlog cure that? This needs the same cluster, once with the change and once without.
8. What do sites of 3, 20 and 60 one-core machines carry now? They run beside it.
