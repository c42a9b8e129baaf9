package dev.escrow.node;

import dev.escrow.core.Topology;
import java.util.List;

/**
 * The whole service, without its addresses.
 *
 * @param secret keys the fingerprints of accounts and request IDs, and can never change
 * @param nodeCounts how many nodes each site lists
 */
public record Cluster(Topology topology, String secret, List<Integer> nodeCounts) {}
