package dev.escrow.local;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Three distant sites of real nodes, in one thread and in virtual time. They touch no file or
 * socket, so a production node can run them without any effect on its own state.
 */
final class InMemoryCluster implements Caller {
  static final List<String> SITES = List.of("a", "b", "c");

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** More parts would run the same code, and only cost more. */
  private static final int MOST_PARTS = 2;

  private final World world = new World(1);
  private final RandomGenerator random = world.splitRandom();
  private final Map<NodeId, SiteMember> members = new HashMap<>();
  private final List<Integer> nodeCounts;
  private final Consumer<Reply> onReply;

  /**
   * Starts the nodes, and gives them time to elect their leaders.
   *
   * @param parts those of the cluster that this one stands for
   */
  InMemoryCluster(
      List<Integer> nodeCounts,
      int parts,
      int[][] rttMillis,
      Node.Settings settings,
      Consumer<Reply> onReply) {
    this.nodeCounts = nodeCounts;
    this.onReply = onReply;
    var topology =
        new Topology(SITES, List.of(0, 1), rttMillis, Topology.DEFAULT_RETENTION_SECONDS);
    var cluster =
        Cluster.of(topology, "rehearsal", nodeCounts).withParts(Math.min(parts, MOST_PARTS));
    world
        .wires()
        .setDelays(
            (from, to) -> Duration.ofMillis(rttMillis[from.site()][to.site()] / 2).toNanos());
    for (int site = 0; site < SITES.size(); site++) {
      for (int number : cluster.members().get(site)) {
        world.addMachine(new NodeId(site, number), host -> boot(cluster, host, settings)).start();
      }
    }
    world.runFor(Duration.ofSeconds(1));
  }

  private void boot(Cluster cluster, Host host, Node.Settings settings) {
    var member = new SiteMember(cluster, host, settings, new SiteMember.Shell() {});
    member.allowFounding();
    members.put(host.self(), member);
    host.loop().execute(member::start);
  }

  RandomGenerator random() {
    return random;
  }

  String mintId(int site) {
    return MintedId.mint(SITES.get(site), world.wallMillis(), random);
  }

  /** Sends the calls as one batch for each part, to any node of the site. */
  void send(int site, List<Call> calls) {
    var id = new NodeId(site, random.nextInt(nodeCounts.get(site)));
    SiteMember member = requireNonNull(members.get(id));
    long nowNanos = member.loop(0).nanos();
    Map<Integer, Intake> intakes = new TreeMap<>();
    for (Call call : calls) {
      intakes
          .computeIfAbsent(Parts.of(call.account(), member.parts()), it -> member.intake(it, this))
          .addDated(call, nowNanos, nowNanos + TIMEOUT.toNanos(), 0);
    }
    intakes.forEach((part, intake) -> member.loop(part).execute(intake::submit));
  }

  void runFor(Duration time) {
    world.runFor(time);
  }

  Wires.Fault cutOff(int site) {
    return world.wires().unplug(node -> node.site() == site);
  }

  @Override
  public void reply(long tag, Reply reply) {
    onReply.accept(reply);
  }

  @Override
  public void flush() {}
}
