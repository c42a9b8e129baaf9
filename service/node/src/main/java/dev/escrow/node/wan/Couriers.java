package dev.escrow.node.wan;

import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.StandIns;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Parcel;
import dev.escrow.node.wire.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Chooses nodes at which messages leave this site and enter another. Two sites are connected if any
 * of their nodes are, so no fixed few may be relied on. The choice is random, since some pattern of
 * dead nodes would defeat any fixed order.
 */
public final class Couriers {
  private record Gateways(Cluster file, long standIns, List<Integer> nodes) {}

  private final Host host;
  private final Supplier<Cluster> cluster;
  private final int part;
  private final StandIns standIns;
  private final IntToLongFunction departedFrom;
  private final SplittableRandom random;
  private final Map<Integer, Gateways> gateways = new HashMap<>();
  private final Map<Integer, NodeId> lastHeard = new HashMap<>();

  /**
   * @param departedFrom each site's {@link Packet#departed}, as far as the ledger knows
   */
  public Couriers(
      Host host,
      Supplier<Cluster> cluster,
      int part,
      StandIns standIns,
      IntToLongFunction departedFrom) {
    this.standIns = standIns;
    this.part = part;
    this.host = host;
    this.cluster = cluster;
    this.departedFrom = departedFrom;
    random = new SplittableRandom(host.loop().nanos());
  }

  public void heardFrom(NodeId farNode) {
    lastHeard.put(farNode.site(), farNode);
  }

  /** The site's node that is likeliest to be up. Mostly it is the leader. */
  Optional<NodeId> lastHeardAt(int site) {
    return Optional.ofNullable(lastHeard.get(site));
  }

  /** The site's nodes to which this one is likeliest to have a connection for its part. */
  @SuppressWarnings("ReferenceEquality")
  List<Integer> gateways(int site) {
    Cluster file = cluster.get();
    long others = standIns.at(site);
    Gateways known = gateways.get(site);
    if (known == null || known.file != file || known.standIns != others) {
      known = new Gateways(file, others, file.gateways(site, part, others));
      gateways.put(site, known);
    }
    return known.nodes;
  }

  int anyEntrance(int site) {
    return anyOf(entrances(site));
  }

  /** So many that one is up if a majority is, and no fewer than {@code least} if there are such. */
  List<NodeId> enoughEntrances(int site, int least) {
    List<Integer> nodes = new ArrayList<>(entrances(site));
    Collections.shuffle(nodes, random);
    int enough = Math.max(least, (nodes.size() + 1) / 2);
    return nodes.stream().limit(enough).map(node -> new NodeId(site, node)).toList();
  }

  /**
   * Every node of the part that may be in the site's log. A retired one is until it has departed.
   */
  private List<Integer> entrances(int site) {
    Cluster file = cluster.get();
    long departed = departedFrom.applyAsLong(site);
    long team = file.teams(site).team(part) | standIns.at(site);
    return file.listed(site).stream()
        .filter(
            node ->
                file.hasRetired(new NodeId(site, node))
                    ? (departed >>> node & 1) == 0
                    : (team >>> node & 1) != 0)
        .toList();
  }

  /**
   * A path to that site through a node at either end, or at both, that is not in the part's team.
   * There is none if every node is.
   */
  Optional<Path> anyPathByOutsiders(int site) {
    List<Integer> near = outsiders(host.self().site());
    List<Integer> far = outsiders(site);
    if (near.isEmpty() && far.isEmpty()) {
      return Optional.empty();
    }
    boolean leavesAside = !near.isEmpty() && (far.isEmpty() || random.nextInt(3) > 0);
    boolean entersAside = !far.isEmpty() && (!leavesAside || random.nextBoolean());
    return Optional.of(
        new Path(
            leavesAside ? anyOf(near) : Path.LEADER, entersAside ? anyOf(far) : anyEntrance(site)));
  }

  private List<Integer> outsiders(int site) {
    Cluster file = cluster.get();
    long team = file.teams(site).team(part);
    return team == -1
        ? List.of()
        : file.members().get(site).stream().filter(node -> (team >>> node & 1) == 0).toList();
  }

  private int anyOf(List<Integer> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** This node or any of those others of its site. */
  int anyExit(List<Integer> others) {
    int choice = random.nextInt(others.size() + 1);
    return choice < others.size() ? others.get(choice) : host.self().number();
  }

  boolean isAnother(int exit) {
    return exit != Path.LEADER && exit != host.self().number();
  }

  /** Sends a message to a node of another site from that node of this one. */
  void send(int exit, NodeId to, Channel channel, byte[] message) {
    NodeId self = host.self();
    if (!isAnother(exit)) {
      host.network().send(to, channel, message);
    } else {
      // A connection could deliver a beacon long after it was true.
      Channel inside = channel.isDatagram() ? Channel.EXPRESS : Channel.SITES;
      byte[] parcel = new Parcel(to.number(), channel, message).encode(self.site(), to.site());
      host.network().send(new NodeId(self.site(), exit), inside, parcel);
    }
  }
}
