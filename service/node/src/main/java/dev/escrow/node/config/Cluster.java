package dev.escrow.node.config;

import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The whole service, without its addresses.
 *
 * @param secret keys the fingerprints of accounts and request IDs, and can never change
 * @param listedCounts how many positions each site has given out, those of retired nodes included
 * @param members the numbers of the nodes that each site is meant to have, in order
 * @param returned for each site, the numbers of the nodes that it has taken back, once for each
 *     time
 * @param feedBytes how much of its feed each site keeps, if its disks have room
 * @param parts into how many parts the accounts are divided, which is 1 if they are not
 * @param passedOn by site, the positions that new nodes have taken from retired ones, in order
 */
public record Cluster(
    Topology topology,
    String secret,
    List<Integer> listedCounts,
    List<List<Integer>> members,
    List<List<Integer>> returned,
    long feedBytes,
    int parts,
    Map<Integer, List<Integer>> passedOn) {
  public static final int MAX_NODES_PER_SITE = 64;
  public static final int PART_TAG_BYTES = 1;
  public static final long DEFAULT_FEED_BYTES = 8L << 30;

  /** A cluster that is not divided. */
  public Cluster(
      Topology topology,
      String secret,
      List<Integer> listedCounts,
      List<List<Integer>> members,
      List<List<Integer>> returned,
      long feedBytes) {
    this(topology, secret, listedCounts, members, returned, feedBytes, 1, Map.of());
  }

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

  public Cluster withParts(int count) {
    return new Cluster(
        topology, secret, listedCounts, members, returned, feedBytes, count, passedOn);
  }

  public Cluster withPassedOn(Map<Integer, List<Integer>> bySite) {
    return new Cluster(topology, secret, listedCounts, members, returned, feedBytes, parts, bySite);
  }

  public List<Integer> passedOn(int site) {
    return passedOn.getOrDefault(site, List.of());
  }

  public long feedBytesOfAPart() {
    return feedBytes / parts;
  }

  /** The most that a part can send in a datagram, in which a divided cluster names the part. */
  public int datagramBytes() {
    return Network.MAX_DATAGRAM_BYTES - (parts == 1 ? 0 : PART_TAG_BYTES);
  }

  public Teams teams(int site) {
    return Teams.of(parts, members.get(site));
  }

  public boolean runs(NodeId node, int part) {
    return teams(node.site()).runs(node.number(), part);
  }

  /**
   * The site's members that run the part, in order, and before them those stand-ins. These may be
   * retired nodes, which run their parts until they have left.
   */
  public List<Integer> team(int site, int part, long standIns) {
    long regulars = teams(site).team(part) & ~standIns;
    List<Integer> nodes = members.get(site);
    return Stream.concat(
            listed(site).stream().filter(node -> (standIns >>> node & 1) != 0),
            nodes.stream().filter(node -> (regulars >>> node & 1) != 0))
        .toList();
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
    return firstFew(members.get(site));
  }

  /** The same for the nodes that run one part. */
  public List<Integer> gateways(int site, int part, long standIns) {
    return parts == 1 ? gateways(site) : firstFew(team(site, part, standIns));
  }

  /** The gateways of another site, and those of each part that this node runs. */
  public List<Integer> gatewaysFor(NodeId node, int site) {
    Stream<Integer> ofParts =
        IntStream.range(0, parts)
            .filter(part -> runs(node, part))
            .boxed()
            .flatMap(part -> gateways(site, part, 0).stream());
    return Stream.concat(gateways(site).stream(), ofParts).distinct().toList();
  }

  private static List<Integer> firstFew(List<Integer> nodes) {
    return nodes.subList(0, Math.min(nodes.size(), Network.GATEWAYS));
  }
}
