package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Translator;
import dev.escrow.simulator.SimulatedNode.Running;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A random cluster under crashes and cuts. One founder is doomed, and one more site may join. */
abstract class StormyCluster {
  static final int NODES = 3;
  final SplittableRandom random;
  final World world;
  final Wan wan;
  final int founders;
  final int doomed;
  final List<Integer> stewards;
  final Histories histories;
  final Translator translator;
  final List<SimulatedNode> nodes = new ArrayList<>();
  int startedSites;
  boolean stormy;
  private final long retentionSeconds;

  StormyCluster(long seed, long retentionSeconds) {
    this.retentionSeconds = retentionSeconds;
    random = new SplittableRandom(seed);
    world = new World(seed);
    var dice = new Dice(random.split());
    founders = dice.between(2, 4);
    wan = Story.NETWORK.only(dice.someOf(Story.NETWORK.sites(), founders + 1));
    doomed = random.nextInt(founders);
    stewards = IntStream.range(0, dice.between(1, founders)).boxed().toList();
    histories = new Histories(wan.size());
    translator = new Translator(clusterOf(founders));
    world.wires().setDelays((from, to) -> wan.oneWayNanos(from.site(), to.site()));
    Node.Settings settings = Scenario.crampedSettings(dice, new Layered());
    for (int node = 0; node < wan.size() * NODES; node++) {
      var id = new NodeId(node / NODES, node % NODES);
      nodes.add(
          new SimulatedNode(
              world, id, clusterOf(Math.max(founders, id.site() + 1)), settings, histories));
    }
  }

  Cluster clusterOf(int sites) {
    Wan part = wan.only(wan.sites().subList(0, sites));
    var topology = new Topology(part.sites(), stewards, Scenario.rttMillis(part), retentionSeconds);
    return Cluster.of(topology.foundedBy(founders), "secret", Collections.nCopies(sites, NODES));
  }

  void startSitesUpTo(int end) {
    List<SimulatedNode> fresh = nodes.subList(startedSites * NODES, end * NODES);
    fresh.forEach(node -> node.machine().start());
    await("the sites start", () -> fresh.stream().allMatch(SimulatedNode::isReady));
    startedSites = end;
  }

  void storm() {
    if (!stormy) return;
    world.schedule(random.nextLong(1_500_000_000), this::storm);
    int site = random.nextInt(startedSites);
    if (random.nextInt(4) == 0) {
      Wires.Fault cut = world.wires().unplug(node -> node.site() == site);
      world.schedule(random.nextLong(2_000_000_000), cut::heal);
      return;
    }
    boolean all = random.nextInt(6) == 0;
    for (SimulatedNode node : nodes.subList(site * NODES, (site + 1) * NODES)) {
      if (node.running() != null && (all || node.termLed() >= 0)) {
        restart(node, random.nextInt(1000));
      }
    }
  }

  void restart(SimulatedNode node, long afterMillis) {
    node.stop(true);
    world.schedule(afterMillis * 1_000_000, node.machine()::start);
  }

  Reply call(int site, Call call) {
    for (int attempt = 0; ; attempt++) {
      Reply reply = ask(site, (at, done) -> submit(at, call, done));
      if (attempt == 10
          || !(reply instanceof Reply.Problem problem && problem.code().unresolved())) {
        return reply;
      }
      pass(100);
    }
  }

  Reply ask(int site, BiConsumer<Running, Consumer<Reply>> question) {
    List<Reply> replies = new ArrayList<>();
    send(site, question, replies::add);
    world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(3));
    return replies.isEmpty() ? new Reply.Problem(Code.UNAVAILABLE, "no reply") : replies.getFirst();
  }

  void send(int site, BiConsumer<Running, Consumer<Reply>> question, Consumer<Reply> done) {
    var running = nodes.get(site * NODES + random.nextInt(NODES)).running();
    if (running != null) {
      running.loop().execute(() -> question.accept(running, done));
    }
  }

  static void submit(Running at, Call call, Consumer<Reply> done) {
    Caller caller =
        new Caller() {
          @Override
          public void reply(long tag, Reply reply) {
            done.accept(reply);
          }

          @Override
          public void flush() {}
        };
    at.node().submit(at.node().prepare(call), at.loop().nanos() + 1_000_000_000, caller, 0);
  }

  IntStream survivors() {
    return IntStream.range(0, startedSites).filter(site -> site != doomed);
  }

  Ledger ledger(int site) {
    return requireNonNull(histories.latest(site));
  }

  static String name(int account) {
    return "account-" + account;
  }

  void await(String what, BooleanSupplier done) {
    long limitNanos = world.nanos() + Duration.ofSeconds(40).toNanos();
    while (!done.getAsBoolean()) {
      assertThat(world.nanos()).as("by when %s", what).isLessThan(limitNanos);
      pass(50);
    }
  }

  void pass(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
