package dev.escrow.world;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/** The network between machines, as programs see it through TCP. Faults that overlap all apply. */
public final class Wires {
  private final World world;
  private final SplittableRandom random;
  private final Map<NodeId, Machine> machines = new HashMap<>();
  private final List<Map<NodeId, Link>> linksBySender = new ArrayList<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final List<Filter> filters = new ArrayList<>();
  private ToLongBiFunction<NodeId, NodeId> oneWayNanos =
      (from, to) -> from.site() == to.site() ? 1_000_000 : 20_000_000;

  Wires(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
  }

  /** Something wrong with the network, until it is healed. */
  public interface Fault {
    void heal();
  }

  /** Sees each message as it is sent, and says whether it is lost. */
  public interface Filter {
    boolean drops(NodeId from, NodeId to, Channel channel, byte[] message);
  }

  /** Sets one-way delays, before any traffic. Unless set: 1 ms in a site and 20 ms between. */
  public void setDelays(ToLongBiFunction<NodeId, NodeId> oneWayNanos) {
    this.oneWayNanos = oneWayNanos;
  }

  /** Stops traffic in the directions chosen, as (from, to). What has left already still arrives. */
  public Fault cut(BiPredicate<NodeId, NodeId> directions) {
    return impair(directions, new Impairment.Cut());
  }

  /** Stops traffic both ways between the chosen nodes and all others. */
  public Fault unplug(Predicate<NodeId> chosen) {
    return cut((from, to) -> chosen.test(from) != chosen.test(to));
  }

  /** Delays packets and loses some. A lost packet is sent again, and holds up those behind it. */
  public Fault degrade(BiPredicate<NodeId, NodeId> directions, long delayNanos, double loss) {
    return impair(directions, new Impairment.Degraded(delayNanos, loss));
  }

  /** Sends the chosen directions through one bottleneck, which they share. */
  public Fault throttle(BiPredicate<NodeId, NodeId> directions, long bytesPerSecond) {
    return impair(directions, new Impairment.Bottleneck(bytesPerSecond));
  }

  public Fault blockUdp() {
    return filter((_, _, channel, _) -> channel.isDatagram());
  }

  public Fault filter(Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /** Whether no fault can touch what the two send each other. Any filter might. */
  public boolean isSound(NodeId one, NodeId other) {
    return filters.isEmpty()
        && impairments.stream()
            .map(Impairment::directions)
            .noneMatch(hit -> hit.test(one, other) || hit.test(other, one));
  }

  /** Bytes put on the wire from one site to another, or within one, with their framing. */
  public long bytesSent(int fromSite, int toSite) {
    return bytesSent((from, to) -> from.site() == fromSite && to.site() == toSite);
  }

  public long wideAreaBytesSent() {
    return bytesSent((from, to) -> from.site() != to.site());
  }

  Machine connect(IntFunction<Machine> withIndex) {
    Machine machine = withIndex.apply(machines.size());
    if (machines.putIfAbsent(machine.id(), machine) != null) {
      throw new IllegalArgumentException(machine.id() + " exists already");
    }
    linksBySender.add(new LinkedHashMap<>());
    return machine;
  }

  /**
   * @param packets how many packets the message costs its receiver: none if it shares another's
   */
  void send(Machine sender, NodeId to, Channel channel, byte[] message, int packets) {
    NodeId from = sender.id();
    if (message.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.length + " bytes is too large");
    }
    if (from.site() != to.site() && !channel.crossesSites()) {
      throw new IllegalArgumentException(channel + " may not leave its site");
    }
    for (int i = 0; i < filters.size(); i++) {
      if (filters.get(i).drops(from, to, channel, message)) return;
    }
    Map<NodeId, Link> links = linksBySender.get(sender.index());
    Link link = links.get(to);
    if (link == null) {
      Machine receiver = machines.get(to);
      if (receiver == null) return;
      link = new Link(world, random, sender, receiver, oneWayNanos.applyAsLong(from, to));
      link.suffer(impairments);
      links.put(to, link);
    }
    link.charge(channel, packets, message.length);
    link.send(channel, message);
  }

  /** The machine's peers in its site are told that it has exited, unless they are cut from it. */
  public void closeConnections(Machine exited) {
    for (Link link : linksBySender.get(exited.index()).values()) {
      if (link.runs((from, to) -> from.site() == to.site() && !isCut(to, from))) link.close();
    }
  }

  private boolean isCut(NodeId from, NodeId to) {
    return impairments.stream()
        .anyMatch(it -> it.kind() instanceof Impairment.Cut && it.directions().test(from, to));
  }

  @SuppressWarnings("ReferenceEquality") // Two faults that are alike are still two faults.
  private Fault impair(BiPredicate<NodeId, NodeId> directions, Impairment.Kind kind) {
    var impairment = new Impairment(directions, kind);
    impairments.add(impairment);
    links().forEach(link -> link.suffer(impairments));
    return () -> {
      impairments.removeIf(other -> other == impairment);
      links().forEach(link -> link.suffer(impairments));
    };
  }

  private long bytesSent(BiPredicate<NodeId, NodeId> directions) {
    return links().stream().filter(link -> link.runs(directions)).mapToLong(Link::bytesSent).sum();
  }

  private List<Link> links() {
    return linksBySender.stream().flatMap(links -> links.values().stream()).toList();
  }
}
