package dev.escrow.simulator;

import dev.escrow.host.NodeId;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.workload.faults.Injector;
import dev.escrow.workload.faults.Link;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Every node of every site, and the means to harm them. */
final class SimulatedCluster implements Injector {
  private record DiskCopy(NodeId node, int copy) {}

  private record Direction(int fromSite, int toSite) {}

  private record Membership(long appliedIndex, Set<Integer> nodes) {}

  private final Wires wires;
  private final List<Histories> histories;
  private final int foundingSites;
  private final List<List<SimulatedNode>> sites = new ArrayList<>();
  private final List<SimulatedNode> founders = new ArrayList<>();
  private final List<Membership> memberships = new ArrayList<>();
  private final Map<DiskCopy, MemoryDisk.Snapshot> diskCopies = new HashMap<>();
  private final Map<Direction, Wires.Fault> linkFaults = new HashMap<>();
  private List<Wires.Fault> unplugged = List.of();
  private final BitSet givenUp = new BitSet();

  /** The part whose primaries count as the leaders now, or the number of parts for sequencers. */
  private int aim;

  SimulatedCluster(
      World world, Wan wan, Cluster cluster, Node.Settings settings, Histories... histories) {
    this(world, wan, cluster, cluster.nodeCounts(), settings, histories);
  }

  /** The machines that the cluster file does not list yet are there, but are not started. */
  SimulatedCluster(
      World world,
      Wan wan,
      Cluster cluster,
      List<Integer> machineCounts,
      Node.Settings settings,
      Histories... histories) {
    this.histories = List.of(histories);
    foundingSites = cluster.topology().size();
    wires = world.wires();
    wires.setDelays((from, to) -> wan.oneWayNanos(from.site(), to.site()));
    for (int site = 0; site < wan.size(); site++) {
      List<SimulatedNode> nodes = new ArrayList<>();
      for (int number = 0; number < machineCounts.get(site); number++) {
        nodes.add(new SimulatedNode(world, new NodeId(site, number), cluster, settings, histories));
      }
      nodes.forEach(node -> node.watchBeside(this::nodes));
      sites.add(nodes);
      int firstMembers = nodes.size();
      if (site < cluster.topology().size()) {
        firstMembers = cluster.nodeCounts().get(site);
        founders.addAll(nodes.subList(0, firstMembers));
      }
      memberships.add(
          new Membership(0, Set.copyOf(IntStream.range(0, firstMembers).boxed().toList())));
    }
  }

  void start() {
    founders.forEach(node -> node.machine().start());
  }

  void startFrom(MigratedStart migration) {
    founders.forEach(node -> node.startAfter(migration::convert));
  }

  boolean isAllReady() {
    return founders.stream().allMatch(SimulatedNode::isReady);
  }

  List<SimulatedNode> nodes() {
    return sites.stream().flatMap(List::stream).toList();
  }

  List<SimulatedNode> site(int site) {
    return sites.get(site);
  }

  /** Gives an order to a random node of the site. It is lost if that node is not running. */
  void order(int site, int part, Dice dice, Consumer<PartOrders> order) {
    SimulatedNode.Running running = dice.oneOf(site(site)).running();
    if (running != null) running.loop().execute(() -> order.accept(running.member().orders(part)));
  }

  @Override
  public boolean canInject(Fault.Action action) {
    return true;
  }

  /** In a divided cluster, faults are aimed at each part's primary and the sequencer in turn. */
  @Override
  public OptionalInt leader(int site) {
    return aim < histories.size() ? primary(site, aim) : sequencer(site);
  }

  /** The next fault of a leader strikes this part's primary. */
  void aimAt(int part) {
    aim = part;
  }

  void aimAtNext() {
    aim = (aim + 1) % (histories.size() + 1);
  }

  @Override
  public boolean leads(NodeRef node) {
    var number = OptionalInt.of(node.node());
    return sequencer(node.site()).equals(number)
        || histories.stream().anyMatch(part -> primary(node.site(), part.part()).equals(number));
  }

  OptionalInt primary(int site, int part) {
    return latestLeader(site, node -> node.termLed(part));
  }

  /** The leader of the site's log. */
  OptionalInt sequencer(int site) {
    return latestLeader(site, SimulatedNode::termLed);
  }

  /** A deposed leader may not know it yet, so the latest term decides. */
  private OptionalInt latestLeader(int site, ToLongFunction<SimulatedNode> termLed) {
    List<SimulatedNode> nodes = site(site);
    return IntStream.range(0, nodes.size())
        .filter(number -> termLed.applyAsLong(nodes.get(number)) >= 0)
        .boxed()
        .max(Comparator.comparingLong(number -> termLed.applyAsLong(nodes.get(number))))
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  @Override
  public IntPredicate members(int site) {
    boolean absent =
        givenUp.get(site)
            || (site >= foundingSites
                && histories.stream().anyMatch(part -> part.latest(site) == null));
    return absent ? _ -> false : committedMembers(site)::contains;
  }

  /** The others have fenced the site and counted without it, so it partitions nobody any more. */
  void giveUp(int site) {
    givenUp.set(site);
  }

  /**
   * The members that the site's log last committed. A leader learns of them first, but a new leader
   * is believed only once it has applied as much as the last, since it may know of older ones.
   */
  Set<Integer> committedMembers(int site) {
    OptionalInt leader = sequencer(site);
    if (leader.isPresent()) {
      var running = Objects.requireNonNull(site(site).get(leader.getAsInt()).running());
      var progress = running.member().siteLog().progress();
      if (progress.appliedIndex() >= memberships.get(site).appliedIndex()) {
        memberships.set(site, new Membership(progress.appliedIndex(), progress.voters()));
      }
    }
    return memberships.get(site).nodes();
  }

  @Override
  public boolean isReady(NodeRef node) {
    return node(node).isReady();
  }

  @Override
  public void setLink(int fromSite, int toSite, Link link) {
    var direction = new Direction(fromSite, toSite);
    BiPredicate<NodeId, NodeId> hit = (from, to) -> from.site() == fromSite && to.site() == toSite;
    Wires.Fault earlier = linkFaults.remove(direction);
    if (link.cut() || link.loss() == 1) {
      linkFaults.put(direction, wires.cut(hit));
    } else if (!link.equals(Link.HEALTHY)) {
      linkFaults.put(direction, wires.degrade(hit, link.addedDelayNanos(), link.loss()));
    }
    if (earlier != null) earlier.heal();
  }

  @Override
  public void stop(NodeRef node, boolean powerLoss) {
    aimAtNext();
    node(node).stop(powerLoss);
  }

  @Override
  public void copyDisks(int site, int copy) {
    for (SimulatedNode node : site(site)) {
      diskCopies.put(new DiskCopy(node.machine().id(), copy), node.machine().disk().snapshot());
    }
  }

  @Override
  public void restart(NodeRef node, Fault.Disk disk, int copy) {
    MemoryDisk memory = node(node).machine().disk();
    if (disk != Fault.Disk.INTACT) node(node).noteDiskLost();
    switch (disk) {
      case INTACT -> {}
      case EMPTY -> memory.wipe();
      case OLD ->
          memory.restore(Objects.requireNonNull(diskCopies.remove(new DiskCopy(id(node), copy))));
    }
    node(node).machine().start();
  }

  @Override
  public void setPaused(NodeRef node, boolean paused) {
    if (paused) {
      aimAtNext();
      node(node).machine().pause();
    } else {
      node(node).machine().resume();
    }
  }

  @Override
  public void setUnplugged(List<List<NodeRef>> islands) {
    List<Wires.Fault> earlier = unplugged;
    unplugged =
        islands.stream()
            .map(island -> island.stream().map(SimulatedCluster::id).toList())
            .map(island -> wires.unplug(island::contains))
            .toList();
    earlier.forEach(Wires.Fault::heal);
  }

  @Override
  public void setSyncDelay(NodeRef node, long delayNanos) {
    node(node).setSyncDelay(delayNanos);
  }

  @Override
  public void setClockOffset(NodeRef node, long offsetMillis) {
    node(node).setClockOffset(offsetMillis);
  }

  SimulatedNode node(NodeRef node) {
    return site(node.site()).get(node.node());
  }

  private static NodeId id(NodeRef node) {
    return new NodeId(node.site(), node.node());
  }
}
