package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.client.core.Connector;
import dev.escrow.client.core.Dispatcher;
import dev.escrow.client.core.Retrier;
import dev.escrow.client.core.Timers;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Wan;
import dev.escrow.workload.model.WorkloadFile;
import dev.escrow.world.Hardware;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A running cluster for a scripted test. The first site is every account's steward. */
final class Story {
  static final String ACCOUNT = "acme";
  static final Wan NETWORK = readNetwork();

  final World world = new World(1);
  final SimulatedCluster cluster;
  final Histories histories;
  final Cluster file;

  private final Wan wan;
  private int ids;

  /** A call that has been made, and what came of it. */
  final class Asked implements Caller {
    private final long sentNanos = world.nanos();
    private long tookMillis;
    private boolean hungUp;
    private boolean vanished;
    private boolean answersQuestions;
    private @Nullable Reply reply;

    @Override
    public void reply(long tag, Reply reply) {
      this.reply = reply;
      tookMillis = (world.nanos() - sentNanos) / 1_000_000;
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWaiting() {
      return !hungUp;
    }

    @Override
    public boolean answersQuestions() {
      return answersQuestions;
    }

    @Override
    public void confirmWaiting(long tag, Consumer<Boolean> reply) {
      reply.accept(answersQuestions && !hungUp && !vanished);
    }

    /**
     * Says whether it still waits when it is asked, as the library does and a plain caller cannot.
     */
    Asked onAStream() {
      answersQuestions = true;
      return this;
    }

    /** Gives up, but the news of that is lost. */
    void vanish() {
      vanished = true;
    }

    void hangUp() {
      hungUp = true;
    }

    String detail() {
      return ((Reply.Problem) reply()).detail();
    }

    /** Waits for the reply, and gives "yes" or the problem's code. */
    String answer() {
      world.runUntil(() -> reply != null, Duration.ofSeconds(5));
      return requireNonNull(reply) instanceof Reply.Problem no ? no.code().text() : "yes";
    }

    boolean isAnswered() {
      return reply != null;
    }

    /** Waits for the reply. */
    Reply reply() {
      var _ = answer();
      return requireNonNull(reply);
    }

    boolean replayed() {
      return answer().equals("yes") && reply instanceof Reply.Yes yes && yes.replayed();
    }

    boolean complete() {
      return answer().equals("yes") && reply instanceof Reply.Balance;
    }

    long tookMillis() {
      var _ = answer();
      return tookMillis;
    }

    /** Ends a test of an open bug if the answer is a prompt {@code unavailable}. */
    Asked knownToBeUnavailable() {
      KnownBug.showsIf(answer().equals("unavailable") && tookMillis <= 200, "it has no verdict");
      return this;
    }

    void gets(String answer, long withinMillis) {
      assertThat(answer()).as("the answer after %d ms", tookMillis()).isEqualTo(answer);
      assertThat(tookMillis).isLessThanOrEqualTo(withinMillis);
    }
  }

  Story(int nodesPerSite, String... sites) {
    this(_ -> {}, nodesPerSite, sites);
  }

  /** Its calls skip the doors, so only the nodes' own packets and work are charged for. */
  Story(Hardware hardware, int nodesPerSite, String... sites) {
    this(world -> world.setHardware(hardware), nodesPerSite, sites);
  }

  Story(Consumer<World> setUp, int nodesPerSite, String... sites) {
    this(setUp, Node.Settings.DEFAULT, Topology.DEFAULT_RETENTION_SECONDS, nodesPerSite, sites);
  }

  Story(
      Consumer<World> setUp,
      Node.Settings settings,
      long retentionSeconds,
      int nodesPerSite,
      String... sites) {
    this(
        setUp,
        settings,
        retentionSeconds,
        1,
        Collections.nCopies(sites.length, nodesPerSite),
        sites);
  }

  /** A divided cluster. Its {@link #histories} are those of the first part. */
  Story(Node.Settings settings, int parts, List<Integer> nodes, String... sites) {
    this(_ -> {}, settings, Topology.DEFAULT_RETENTION_SECONDS, parts, nodes, sites);
  }

  Story(
      Consumer<World> setUp,
      Node.Settings settings,
      long retentionSeconds,
      int parts,
      List<Integer> nodes,
      String... sites) {
    setUp.accept(world);
    wan = NETWORK.only(List.of(sites));
    var topology = new Topology(wan.sites(), List.of(0), Scenario.rttMillis(wan), retentionSeconds);
    file = Cluster.of(topology, "secret", nodes).withParts(parts);
    var all = new Histories[parts];
    Arrays.setAll(all, part -> new Histories(sites.length, part));
    histories = all[0];
    cluster = new SimulatedCluster(world, wan, file, settings, all);
    cluster.start();
    pass(3000);
  }

  void pass(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  String ownId() {
    return "job-" + ids++;
  }

  String mintedId(String site) {
    return MintedId.mint(site, world.wallMillis(), world.splitRandom());
  }

  Asked buy(String site, String id, long units) {
    return ask(leader(site), Call.purchase(ACCOUNT, id, units));
  }

  Asked redeem(String site, String id, long units) {
    return ask(leader(site), Call.redeem(ACCOUNT, id, units));
  }

  Asked ask(NodeRef at, Call call) {
    return ask(at, call, Duration.ofSeconds(2));
  }

  Asked ask(NodeRef at, Call call, Duration timeout) {
    return ask(at, call, timeout, _ -> {});
  }

  /** As a door does for a token that has few calls open. */
  Asked askModestly(NodeRef at, Call call) {
    return ask(at, call, Duration.ofSeconds(2), Intake::markModest);
  }

  private Asked ask(NodeRef at, Call call, Duration timeout, Consumer<Intake> marking) {
    var running = requireNonNull(cluster.site(at.site()).get(at.node()).running());
    var asked = new Asked();
    long nowNanos = running.loop().nanos();
    Intake intake = running.member().intake(Parts.of(call.account(), file.parts()), asked);
    intake.add(call, nowNanos, nowNanos + timeout.toNanos(), 0);
    marking.accept(intake);
    running.loop().execute(intake::submit);
    return asked;
  }

  /**
   * The call has the stamp that another node gave at that moment. As at a real port, its arrival is
   * known only to within 20 ms.
   */
  Asked askWithStamp(NodeRef at, Call call, SiteMoment stamp) {
    var running = requireNonNull(cluster.site(at.site()).get(at.node()).running());
    var asked = new Asked();
    long nowNanos = running.loop().nanos();
    Intake intake = running.member().intake(Parts.of(call.account(), file.parts()), asked);
    intake.addAfter(
        stamp,
        call,
        nowNanos - Duration.ofMillis(20).toNanos(),
        nowNanos + Duration.ofSeconds(2).toNanos(),
        0);
    running.loop().execute(intake::submit);
    return asked;
  }

  List<Asked> everyMilli(int millis, IntFunction<Asked> call) {
    List<Asked> asked = new ArrayList<>();
    for (int i = 0; i < millis; i++) {
      asked.add(call.apply(i));
      pass(1);
    }
    return asked;
  }

  Timers timers() {
    return new Timers() {
      @Override
      public long nanos() {
        return world.nanos();
      }

      @Override
      public long wallMillis() {
        return world.wallMillis();
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        world.schedule(delayNanos, task);
      }
    };
  }

  Retrier library(String site) {
    return library(site, 500_000);
  }

  Retrier library(String site, long oneWayNanos) {
    var nodes = cluster.site(leader(site).site());
    Timers timers = timers();
    Connector connector =
        (node, stream) -> new ClientStream(world, nodes.get(node), stream, oneWayNanos);
    var dispatcher = new Dispatcher(site, nodes.size(), connector, timers, world.splitRandom());
    return new Retrier(dispatcher, timers, world.splitRandom());
  }

  Ledger ledger(String site) {
    return leadingNode(site).ledger();
  }

  List<String> alarms(String site) {
    return leadingNode(site).status().alarms();
  }

  List<String> alarms(NodeRef at) {
    return node(at).status().alarms();
  }

  boolean isReady(NodeRef at) {
    return node(at).status().ready();
  }

  long counter(String site, String name) {
    return leadingNode(site).status().counters().getOrDefault(name, 0L);
  }

  private Node leadingNode(String site) {
    return node(leader(site));
  }

  Node node(NodeRef at) {
    return requireNonNull(cluster.site(at.site()).get(at.node()).running()).node();
  }

  NodeRef leader(String site) {
    return new NodeRef(wan.site(site), cluster.leader(wan.site(site)).orElseThrow());
  }

  /** Counted from the leader, round the site. */
  NodeRef follower(String site, int nth) {
    NodeRef leader = leader(site);
    return new NodeRef(leader.site(), (leader.node() + nth) % cluster.site(leader.site()).size());
  }

  void cutPower(NodeRef node) {
    cluster.stop(node, true);
  }

  void overwork(NodeRef node, long millis) {
    cluster.site(node.site()).get(node.node()).machine().overwork(millis * 1_000_000);
  }

  /** Stops the leader as a rolling restart does. */
  void handOver(String site) {
    NodeRef leader = leader(site);
    var running = requireNonNull(cluster.site(leader.site()).get(leader.node()).running());
    Runnable stopSoon = () -> world.schedule(400_000_000, () -> cluster.stop(leader, false));
    running.loop().execute(() -> running.node().handOver(stopSoon));
  }

  /** If the node leads, it hands over and stays on as a follower. */
  void passTheLead(NodeRef at) {
    var running = requireNonNull(cluster.site(at.site()).get(at.node()).running());
    running.loop().execute(() -> running.node().handOver(() -> {}));
  }

  Wires.Fault isolate(String site) {
    int alone = wan.site(site);
    return world.wires().unplug(node -> node.site() == alone);
  }

  Wires.Fault cutOneWay(String fromSite, String toSite) {
    return world.wires().cut(direction(fromSite, toSite));
  }

  Wires.Fault delayOneWay(String fromSite, String toSite, long millis) {
    return world.wires().degrade(direction(fromSite, toSite), millis * 1_000_000, 0);
  }

  /** Delays all that the node sends, as when its connections back off after lost packets. */
  Wires.Fault delayFrom(NodeRef node, long millis) {
    var sender = new NodeId(node.site(), node.node());
    return world.wires().degrade((from, _) -> from.equals(sender), millis * 1_000_000, 0);
  }

  private BiPredicate<NodeId, NodeId> direction(String fromSite, String toSite) {
    return (from, to) -> from.site() == wan.site(fromSite) && to.site() == wan.site(toSite);
  }

  void blockUdp() {
    world.wires().blockUdp();
  }

  /**
   * For so long only beacons get between sites. What is sent on a connection meanwhile is on its
   * way, but arrives no sooner than if it were sent at the end, as after a lost packet.
   */
  void stall(long millis) {
    long endNanos = world.nanos() + millis * 1_000_000;
    Wires wires = world.wires();
    Wires.Fault stall =
        wires.filter(
            (from, to, channel, _) -> {
              if (from.site() != to.site() && channel == Channel.SITES) {
                BiPredicate<NodeId, NodeId> connection = (a, b) -> a.equals(from) && b.equals(to);
                world.schedule(0, wires.degrade(connection, endNanos - world.nanos(), 0)::heal);
              }
              return channel == Channel.EXPRESS;
            });
    world.schedule(millis * 1_000_000, stall::heal);
  }

  /** Unlike a cut, which TCP may make up for, this loses all that the site sends meanwhile. */
  void losePackets(String site, long millis) {
    int sender = wan.site(site);
    Wires.Fault loss =
        world.wires().filter((from, to, _, _) -> from.site() == sender && to.site() != sender);
    world.schedule(millis * 1_000_000, loss::heal);
  }

  /** From now on only beacons get from one site to the other, as in a long stall. */
  void stallConnections(String fromSite, String toSite) {
    world
        .wires()
        .filter(
            (from, to, channel, _) ->
                from.site() == wan.site(fromSite)
                    && to.site() == wan.site(toSite)
                    && channel != Channel.BEACON);
  }

  private static Wan readNetwork() {
    try {
      return WorkloadFile.readWan(Path.of("../../workloads/wan-12.json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
