package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Roster;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The shipped {@link Node} on a simulated machine, with its clients' connections. */
final class SimulatedNode {
  /** One life of the node. */
  record Running(Node node, Loop loop, Work work) {}

  private static final long LOOK_EVERY_NANOS = 100_000_000;

  private final World world;
  private final Machine machine;
  private final Node.Settings settings;
  private final Histories histories;
  private final Set<ClientStream> streams = new LinkedHashSet<>();
  private Cluster cluster;
  private @Nullable Running running;
  private @Nullable BiConsumer<Host, Runnable> offlineWork;
  private LongConsumer onLead = _ -> {};
  private Supplier<List<SimulatedNode>> everyNode = List::of;
  private long calls;
  private int listedSites;
  private boolean powered = true;
  private boolean lostADisk;
  private boolean fullStore;
  private long syncDelayNanos;
  private long clockOffsetMillis;

  SimulatedNode(
      World world, NodeId id, Cluster cluster, Node.Settings settings, Histories histories) {
    this.world = world;
    this.cluster = cluster;
    this.settings = settings;
    this.histories = histories;
    machine = world.addMachine(id, this::boot);
  }

  Machine machine() {
    return machine;
  }

  String siteName() {
    return cluster.topology().sites().get(machine.id().site());
  }

  @Nullable Running running() {
    return running;
  }

  boolean isReady() {
    return running != null && running.node().serving();
  }

  /** The term in which it believes that it leads, or -1. */
  long termLed() {
    return running != null && running.node().leads() ? running.node().status().term() : -1;
  }

  /** Has the listener told the term soon after the node takes the lead, perhaps more than once. */
  void onLead(LongConsumer listener) {
    onLead = listener;
  }

  /** From its next start, it pays for lookups as if it held a day of request IDs. */
  void chargeForFullStore() {
    fullStore = true;
  }

  void countCalls(int count) {
    calls += count;
  }

  /** How many calls its door has taken since this was last asked. */
  long takeCallCount() {
    long count = calls;
    calls = 0;
    return count;
  }

  /** A machine with power resets the connections of a dead process. One without says nothing. */
  void stop(boolean powerLoss) {
    running = null;
    if (powerLoss) {
      powered = false;
      machine.losePower();
    } else {
      machine.kill();
    }
    if (powered) resetStreams();
  }

  /** New members take effect at once, and a new site at the node's next start. */
  void setClusterFile(Cluster changed) {
    cluster = changed;
    Running now = running;
    if (now != null && changed.topology().size() == listedSites) {
      now.loop().execute(() -> now.node().reconfigure(changed));
    }
  }

  /** One try at taking up a new site while running, as a server makes it. True once it has. */
  boolean takeUpNewSite() {
    Running now = running;
    if (now == null || cluster.topology().size() == listedSites) return true;
    now.loop()
        .execute(
            () ->
                now.node()
                    .handOver(
                        () -> {
                          if (!now.node().leads()) {
                            listedSites = cluster.topology().size();
                            now.node().reconfigure(cluster);
                          }
                        }));
    return false;
  }

  /** An operator's word that this node's cluster file is the newest. The node must be running. */
  void confirmNodes() {
    Running now = requireNonNull(running);
    Set<Integer> members = Set.copyOf(cluster.members().get(machine.id().site()));
    now.loop()
        .execute(
            () -> {
              var _ = now.node().orders().confirmMembers(members);
            });
  }

  /** Lets the operator see whether another site should vouch for this node's. */
  void watchBeside(Supplier<List<SimulatedNode>> nodes) {
    everyNode = nodes;
  }

  /** An operator does what the alarm asks, but only if no other site can vouch for this one. */
  private void lookAfter(Running life) {
    if (!life.equals(running) || isReady()) return;
    // A site that has yet to join is not asked, whatever it takes itself for.
    Roster asked = life.node().ledger().topology().roster();
    if (life.node().status().obstacle().orElse(null) instanceof Obstacle.Unconfirmed
        && everyNode.get().stream()
            .filter(other -> asked.has(other.machine.id().site()))
            .noneMatch(other -> other.canVouchFor(machine.id()))) {
      confirmNodes();
    }
    world.schedule(LOOK_EVERY_NANOS, () -> lookAfter(life));
  }

  private boolean canVouchFor(NodeId asker) {
    if (running == null
        || machine.id().site() == asker.site()
        || machine.isPaused()
        || !running.node().leads()
        || !isReady()
        || !world.wires().isSound(machine.id(), asker)) {
      return false;
    }
    Ledger ledger = running.node().ledger();
    Roster roster = ledger.topology().roster();
    int reached = roster.members() & ~ledger.view().notUp() & ~(1 << asker.site());
    boolean changing = ledger.isCounting() || cluster.topology().size() > roster.size();
    return roster.has(asker.site())
        && running
            .node()
            .status()
            .reachedLately()
            .contains(cluster.topology().sites().get(asker.site()))
        && (changing ? ledger.isQuorum(reached) : roster.isMajority(reached));
  }

  void noteDiskLost() {
    lostADisk = true;
  }

  boolean hasLostADisk() {
    return lostADisk;
  }

  void accept(ClientStream stream) {
    streams.add(stream);
    if (running != null) {
      stream.open(running);
    } else if (powered) {
      resetStreams();
    }
  }

  void forget(ClientStream stream) {
    streams.remove(stream);
  }

  void setSyncDelay(long nanos) {
    machine.disk().slowDown(nanos - syncDelayNanos);
    syncDelayNanos = nanos;
  }

  void setClockOffset(long millis) {
    machine.stepClock(millis - clockOffsetMillis);
    clockOffsetMillis = millis;
  }

  /** Starts the machine, and the node only once that work on its disk has called back. */
  void startAfter(BiConsumer<Host, Runnable> work) {
    offlineWork = work;
    machine.start();
  }

  private void endOfflineWork() {
    offlineWork = null;
    machine.kill();
    machine.start();
  }

  private void boot(Host host) {
    if (offlineWork != null) {
      offlineWork.accept(host, () -> world.schedule(0, this::endOfflineWork));
      return;
    }
    powered = true;
    listedSites = cluster.topology().size();
    resetStreams();
    var observer = histories.observe(host.self(), () -> requireNonNull(running).node().ledger());
    var work =
        new Work(machine.processor(), () -> requireNonNull(running).node().leads(), observer);
    var node = new Node(cluster, host, settings, work);
    if (fullStore) node.reportWorkTo(work);
    IdKind.ALL.forEach(kind -> node.observeIds(kind, histories.ids(host.self().site(), kind)));
    node.allowFounding();
    node.onNewLeader(
        () -> {
          if (node.leads()) onLead.accept(termLed());
        });
    var life = new Running(node, host.loop(), work);
    running = life;
    host.loop().execute(node::start);
    world.schedule(LOOK_EVERY_NANOS, () -> lookAfter(life));
  }

  private void resetStreams() {
    List.copyOf(streams).forEach(ClientStream::reset);
    streams.clear();
  }
}
