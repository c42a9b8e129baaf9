package dev.escrow.node.config;

import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The whole service, without its addresses.
 *
 * @param secret keys the fingerprints of accounts and request IDs, and can never change
 * @param listedCounts how many nodes each site has ever been given, retired ones included
 * @param members the numbers of the nodes that each site is meant to have, in order
 * @param returned for each site, the numbers of the nodes that it has taken back, once for each
 *     time
 * @param feedBytes how much of its feed each site keeps, if its disks have room
 */
public record Cluster(
    Topology topology,
    String secret,
    List<Integer> listedCounts,
    List<List<Integer>> members,
    List<List<Integer>> returned,
    long feedBytes) {
  public static final int MAX_NODES_PER_SITE = 64;
  public static final long DEFAULT_FEED_BYTES = 8L << 30;

  /** A cluster whose feeds have the default size. */
  public Cluster(
      Topology topology,
      String secret,
      List<Integer> listedCounts,
      List<List<Integer>> members,
      List<List<Integer>> returned) {
    this(topology, secret, listedCounts, members, returned, DEFAULT_FEED_BYTES);
  }

  /** A cluster that has taken no node back. */
  public Cluster(
      Topology topology, String secret, List<Integer> listedCounts, List<List<Integer>> members) {
    this(topology, secret, listedCounts, members, Collections.nCopies(members.size(), List.of()));
  }

  /** A cluster from which no node has been retired. */
  public static Cluster of(Topology topology, String secret, List<Integer> nodeCounts) {
    return new Cluster(
        topology, secret, nodeCounts, nodeCounts.stream().map(Cluster::numbersBelow).toList());
  }

  private static List<Integer> numbersBelow(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  /** Every node that may hold some of the site's data. */
  public List<Integer> listed(int site) {
    return numbersBelow(listedCounts.get(site));
  }

  public boolean hasRetired(NodeId node) {
    return node.site() < members.size()
        && node.number() < listedCounts.get(node.site())
        && !members.get(node.site()).contains(node.number());
  }

  public List<Integer> nodeCounts() {
    return members.stream().map(List::size).toList();
  }

  /** The nodes of a site to which every node keeps a connection. */
  public List<Integer> gateways(int site) {
    List<Integer> nodes = members.get(site);
    return nodes.subList(0, Math.min(nodes.size(), Network.GATEWAYS));
  }
}
