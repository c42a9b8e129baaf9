package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Roster;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shipped {@link SiteMember} on a simulated machine, with its clients' connections. */
final class SimulatedNode {
  /** One life of the node. */
  record Running(SiteMember member, Loop loop, Work work) {
    /** The only one of an undivided cluster. */
    Node node() {
      return requireNonNull(member.node(0));
    }

    /** Those of the parts that it runs. */
    Stream<Node> nodes() {
      return IntStream.range(0, member.parts()).mapToObj(member::node).filter(Objects::nonNull);
    }

    boolean leadsAPart() {
      return nodes().anyMatch(Node::leads);
    }
  }

  /** Is told the term soon after the node takes a part's lead, perhaps more than once. */
  interface LeadListener {
    void tookLead(int part, long term);
  }

  private static final long LOOK_EVERY_NANOS = 100_000_000;

  private final World world;
  private final Machine machine;
  private final Node.Settings settings;
  private final List<Histories> histories;
  private final Set<ClientStream> streams = new LinkedHashSet<>();
  private Cluster cluster;
  private @Nullable Running running;
  private @Nullable BiConsumer<Host, Runnable> offlineWork;
  private LeadListener onLead = (_, _) -> {};
  private Supplier<List<SimulatedNode>> everyNode = List::of;
  private long calls;
  private int listedSites;
  private boolean powered = true;
  private boolean lostADisk;
  private boolean fullStore;
  private long syncDelayNanos;
  private long clockOffsetMillis;

  /** There are histories for each part. */
  SimulatedNode(
      World world, NodeId id, Cluster cluster, Node.Settings settings, Histories... histories) {
    this.world = world;
    this.cluster = cluster;
    this.settings = settings;
    this.histories = List.of(histories);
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
    if (running == null) return false;
    for (int part = 0; part < cluster.parts(); part++) {
      Node node = running.member().node(part);
      boolean isInTeam = isInTeam(running, part);
      if (node == null ? isInTeam : (isInTeam || running.member().runs(part)) && !node.serving())
        return false;
    }
    return running.nodes().findAny().isPresent() || running.member().siteLog().ready();
  }

  private boolean isInTeam(Running life, int part) {
    long team = life.member().sharedLog().map(log -> log.team(part)).orElse(-1L);
    return (team >>> machine.id().number() & 1) != 0;
  }

  /** The term in which it believes that it leads the site's log, or -1. */
  long termLed() {
    if (cluster.parts() == 1) return termLed(0);
    return running != null && running.member().siteLog().leads()
        ? running.member().siteLog().term()
        : -1;
  }

  /** The same for a part. */
  long termLed(int part) {
    Node node = running == null ? null : running.member().node(part);
    return node != null && node.leads() ? node.status().term() : -1;
  }

  void onLead(LeadListener listener) {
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
      now.loop().execute(() -> now.member().reconfigure(changed));
    }
  }

  /** One try at taking up a new site while running, as a server makes it. True once it has. */
  boolean takeUpNewSite() {
    Running now = running;
    if (now == null || cluster.topology().size() == listedSites) return true;
    now.loop()
        .execute(
            () ->
                now.member()
                    .handOver(
                        () -> {
                          if (!now.leadsAPart()) {
                            listedSites = cluster.topology().size();
                            now.member().reconfigure(cluster);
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
              var _ = now.member().confirmMembers(members);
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
    IntPredicate isAsked =
        site -> life.nodes().anyMatch(node -> node.ledger().topology().roster().has(site));
    if (life.member().siteLog().obstacle().orElse(null) instanceof Obstacle.Unconfirmed
        && everyNode.get().stream()
            .filter(other -> isAsked.test(other.machine.id().site()))
            .noneMatch(other -> other.canVouchFor(machine.id()))) {
      confirmNodes();
    }
    world.schedule(LOOK_EVERY_NANOS, () -> lookAfter(life));
  }

  private boolean canVouchFor(NodeId asker) {
    if (running == null
        || machine.id().site() == asker.site()
        || machine.isPaused()
        || !world.wires().isSound(machine.id(), asker)) {
      return false;
    }
    return running.nodes().anyMatch(node -> node.leads() && node.serving() && vouches(node, asker));
  }

  private boolean vouches(Node leader, NodeId asker) {
    Ledger ledger = leader.ledger();
    Roster roster = ledger.topology().roster();
    int reached = roster.members() & ~ledger.view().notUp() & ~(1 << asker.site());
    boolean changing = ledger.isCounting() || cluster.topology().size() > roster.size();
    return roster.has(asker.site())
        && leader.status().reachedLately().contains(cluster.topology().sites().get(asker.site()))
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
    var member = new SiteMember(cluster, host, settings, new Shell());
    member.allowFounding();
    var doors = new Work(machine.processor(), () -> false, new Observer() {});
    var life = new Running(member, host.loop(), doors);
    running = life;
    host.loop().execute(member::start);
    world.schedule(LOOK_EVERY_NANOS, () -> lookAfter(life));
  }

  private void resetStreams() {
    List.copyOf(streams).forEach(ClientStream::reset);
    streams.clear();
  }

  private final class Shell implements SiteMember.Shell {
    private final Map<Integer, Work> work = new HashMap<>();

    /** Every other node has a loop for each part, unless its cores are counted. */
    @Override
    public Loop loop(Host host, int part) {
      boolean shares = machine.id().number() % 2 == 0 || machine.processor().charges();
      return shares ? host.loop() : new PartLoop(host.loop(), part);
    }

    @Override
    public Observer observer(int part) {
      Observer observer = histories.get(part).observe(machine.id(), () -> node(part).ledger());
      work.put(part, new Work(machine.processor(), () -> node(part).leads(), observer));
      return requireNonNull(work.get(part));
    }

    @Override
    public void prepare(int part, Node node) {
      if (fullStore) node.reportWorkTo(requireNonNull(work.get(part)));
      for (IdKind kind : IdKind.ALL) {
        node.observeIds(kind, histories.get(part).ids(machine.id().site(), kind));
      }
      node.onNewLeader(
          () -> {
            if (node.leads()) onLead.tookLead(part, termLed(part));
          });
    }

    private Node node(int part) {
      return requireNonNull(requireNonNull(running).member().node(part));
    }
  }
}
